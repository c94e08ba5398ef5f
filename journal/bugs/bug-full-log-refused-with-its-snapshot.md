# `--from` refused a nearly full run's own inputs

**Found by** a model that tested the operator's tools.

**How it showed.** Exit 2, for a log of just under 16 MiB.

**Cause.** Inherited keys grow by their numbers, and were counted although the file added nothing.

**Fix.** Only a file that adds an input is held to the limit.

**Test.** `test_a_branch_takes_the_inputs_of_its_snapshot_though_they_fill_the_log`.
