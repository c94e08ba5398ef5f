# A damaged `begun` made a `node` exit

**Found by** a model that tested the stores, by reading.

**How it showed.** Beside an empty store, a mark with one wrong digit named another run. The `node` exited, and said that the cluster had begun again at tick 0.

**Cause.** The mark was the run's bare id.

**Fix.** It has a checksum. A damaged one still keeps a new run from beginning, names no run, and is written anew once the run is seen.

**Test.** `test_a_damaged_begun_mark_is_written_anew`.

**Cost.** The file has a new format. A bare id of an earlier release is still believed.
