# A node that met a full disk was never started again

**How it showed.** A new `node` on a full disk exited 2, "a mistake in what you asked for", after which its systemd unit does not try again.
Found by the review of b246a04.

**Cause.** Every failure to write a file or to make a folder was a `UserError`.

**Fix.** A full or failing disk gives a `DiskError`, for which the command exits 1.

**Test.** `tests/cluster/test_shortages.py`.

**Cost.** None that was seen.
