# Amendments put off every automatic snapshot

A model that tested amending found it. With an amendment every 8 s and a snapshot due every 20, `latest` stayed on the first run.

**Cause.** The wait began anew with each launch.

**Fix.** It counts from the run's last snapshot, and an amended run writes one at once. That may be of its origin's tick, but has every input.

**Cost.** One snapshot for each amendment.

**Tests.** `test_an_amended_run_leaves_a_snapshot_at_once`.
