# A worker whose reports alone were lost halted the run

**How it showed.** In a simulated run one worker's heartbeats arrived, and its reports did not. The run halted for as long as that lasted, though the rest
could do without it. So did a worker that got no imported pages, and in an unpaced run one that stopped hearing the leader.
Who found it was not recorded.

**Cause.** `Blockage` timed only some of the things that a tick can wait for, and had one clock for each worker, which any arrival set back.

**Fix.** Each need has a clock of its own: the schedule, the order to load, pages, chunks, frames, the reports of a worker's branch, and its own report.
After 25 s without progress the worker is left out. If most workers are stuck on the leader, one that is not stuck shows that the leader can be heard.
A drain that waits for room no longer keeps the run from leaving out a worker that blocks it.

**Tests.** `Stall.AWorkerWhoseReportsAreLostIsLeftOut`, `Stall.AWorkerWhoseReportsMissItsParentIsLeftOut`, `Stall.AWorkerThatGetsNoImportedPagesIsLeftOut`,
and transcripts 140, 141 and 145.

**A fault of the first fix.** The leader threw away the reports of a tick that it refused with an alarm, and 25 s later evicted their senders for having lost them.
It now keeps them, which `Stall.NobodyIsBlamedForTheReportsOfATickThatTheLeaderHasRefused` shows.

**Cost.** A rollback, after 25 s. A heartbeat is two bytes longer, and names the children whose reports are missing. `slow_machines` has the new cause `reports_lost`.
