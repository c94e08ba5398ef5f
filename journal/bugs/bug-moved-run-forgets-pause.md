# A moved run forgot its pause

Found by a model that tested the operator's tools. A paused run went on by itself when Slurm requeued it on other nodes.

**Cause.** Neither a snapshot nor a beginning held the pause.

**Fix.** Both do. The job asks for it with `--keep-pause`, since other branches of a paused run are meant to go on.

**Test.** `test_a_moved_run_keeps_its_pause_and_the_answers_to_its_keys`.
