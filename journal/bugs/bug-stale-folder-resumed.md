# `up --from snapshots/final` resumed a folder whose run had gone on elsewhere

**Found by** a model that tested the stores.

**How it showed.** One command moved a run from machine A to B, which took an input, and back. A went on from its own old tick without the input, and replaced `final`.

**Cause.** Since [an earlier fix](bug-restored-run-does-not-resume.md), a link that the first command had named was never read again, whoever had moved it.

**Fix.** It is passed over only if it is as this folder's run left it: it leads to a snapshot of that run, or is absent together with the run's own link. Otherwise it is read and compared like any `--from`.

**Test.** `test_the_same_command_does_not_resume_a_folder_whose_run_has_gone_on_elsewhere`.

**Cost.** If a branch shares the folder and has set the link last, the command is refused too. Without `--from` it resumes.
