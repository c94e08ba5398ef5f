# `amend --stores` took the stores of a live run

**Found by** a model that tested the operator's tools. 3dd28d8b has it too.

**How it showed.** The stores were named as `a/store` or `run/stores/0`. The command exited 0, the old run acknowledged another input, and the amended run lacked it.

**Cause.** It looked for the lock only in the folder that was named. A `node` or an `up` holds it one or two folders above.

**Fix.** `with_holders` gives those folders, both as named and through links. The search for the note `snapshots-folder` uses it too, and had missed a store that is a link to another disk.
The other commands that read stores change nothing, and may read live ones.

**Left.** A store on another disk that is named by its path there shows no way to its run, like any copy.

**Test.** `test_the_stores_of_a_live_run_are_not_amended_by_any_name`.
