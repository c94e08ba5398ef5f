# `/openapi.json` lacked two members of the status

**Found by** a model that checked clients' records.

**How it showed.** `save_pending` and `ticks_needed` were not described. Nor were `holder`, the stream's 204, or `Tickgrid-Run`.

**Cause.** Nothing compared the two.

**Fix.** They are described.

**Test.** `tests/cluster/test_http.py` demands that every member, query parameter and `Tickgrid-` header is described.
