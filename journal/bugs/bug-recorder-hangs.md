# The fault tests' recorder could hang for ever

**How it showed.** One trial of 120 never ended, on a machine that froze processes at random. Found by the review of b246a04. After a first fix,
`test_spares_join_across_cut_paths` hung in the same way in a run of CI, while its cluster went on ticking.

**Cause.** If the recorder was stopped when SIGTERM came, another thread took the signal. Python runs the handler only in the main thread, which was
waiting with no limit. The first fix woke that thread five times a second. But the handler could then run while the thread held the lock of the very event that it had to set,
and all fourteen threads waited for that lock.

**Fix.** There is no handler. The signal is blocked in every thread, and the main thread waits for it. Every Python test also has a limit of 15 minutes, so no wait anywhere is endless.
The clients, their load and the checks are as they were.

**Test.** `test_the_recorder_closes_its_record_whenever_the_signal_comes`.

**Cost.** Ctrl-C no longer ends a recorder that was started by hand, until it has had its SIGTERM. A trial kills its own, and is not affected.
