# `verify` called runs sound that could not resume

**How it showed.** It said "sound" when etcd was from before the last save, when etcd's folders or the imported pages were gone,
and on each machine of a cluster that had lost every chunk. It called a healthy, stopped cluster "NOT SOUND". Found by the review of b246a04.

**Cause.** It never read the stores' witnesses, started etcd in the run's own folder (founding a new one if need be), and took
copies that it could not see for sound.

**Fix.** `verify` and `export --dir` compare the log with the witnesses. For a stopped run they start etcd on a copy, and only if
most members have data. They take no lock on the run, so that several can read it at once. The last line says when something was
out of sight, and there is a third verdict, `UNKNOWN`, with exit status 3.

**Test.** `tests/cluster/test_verify_verdicts.py`, and the missing pages in `test_imports.py`.

**Cost.** The copy takes 200 MB or more in `TMPDIR`, and stays there if the command is killed. One machine alone still cannot tell
whether a chunk that belongs only on others is lost; it says that it has not read them.
