# A moved copy of a run wrote its snapshots into the original

**Found by** a model that tested the fixes to nodes and snapshots.

**How it showed.** `init --moved-from A --snapshots B` kept the folder of A, whose `final` then led to the copy.

**Cause.** Every setting came from the earlier file.

**A partial fix.** Only a given `--snapshots` won, and others, such as `--replicas`, were still dropped in silence.

**Fix.** The earlier file gives the defaults, and every option that is given overrules them. The Slurm job no longer repeats the options that `cluster.toml` holds, so edits of that file still outlive a move.

**Tests.** `test_a_moved_copy_of_a_cluster_leaves_its_snapshots_where_it_is_told_to`, and `test_a_moved_cluster_takes_the_settings_that_are_given_and_keeps_the_rest`.
