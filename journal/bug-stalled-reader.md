# `up --json` waited for ever for a reader that had stalled

**How it showed.** With a pipe that nobody read, a finished run kept its whole cluster up. After SIGTERM the cluster went, but `up` stayed.
Found by a developer, while fixing [another](bugs/bug-stalled-terminal.md).

**Cause.** The thread that prints the records was stuck in a write, and was joined.

**Fix.** Records are never dropped silently, so a slow reader gets them all. Once the run is over, `up` gives up on one that takes
none for a minute, or at a signal. It then says so, and where the records are, and its exit status is not 0.
The same holds if a write fails, as on a full disk or when the reader has gone. A run that had finished used to exit 0 then, in silence.

**Test.** `tests/cluster/test_stalled_reader.py` covers the signal and the failed write. The minute was tried by hand.

**Cost.** A pager that is left alone for a minute after the end misses the rest.
