# The fault tests' recorder could hang for ever

**How it showed.** One trial of 120 never ended, on a machine that froze processes at random. Found by the review of b246a04.

**Cause.** If the recorder was stopped when SIGTERM came, another thread took the signal. Python runs the handler only in the main thread, which was
waiting with no limit.

**Fix.** The main thread wakes five times a second. Every Python test now also has a limit of 15 minutes, so no wait anywhere is endless.

**Test.** None shows the race itself, which depends on the kernel's choice of a thread.

**Cost.** None.
