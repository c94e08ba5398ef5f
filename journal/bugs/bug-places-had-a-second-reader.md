# `--places` took what a scenario refuses

Found by a model that tested an analyst's day. A town whose ring was given twice had odds of 0 while it burnt, and one page of a download passed for all the towns.

**Cause.** `read_places.py` was a second reader, with a shorter list of checks.

**Fix.** It is deleted, and [the scenario's reader](../one-reader-on-every-route.md#places) serves every route.

**Cost.** The places together may cover 500,000 tiles. A scenario's names lose the spaces around them, as those of `--places` did.

**Test.** `test_places_are_read_alike_on_every_route`.
