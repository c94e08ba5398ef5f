# A tick that stands still is always explained

**The problem.** A worker waited for a page that both coordinators had damaged, and the status said `running`, with no reason, for as
long as we watched. The leader knew three causes of a stall, and took anything else for a worker that was still stepping.

A fourth case for pages would have left the next cause silent. Instead the explanation is total by construction:

- The next tick waits for a worker, for the reports, or for its seal. `find_stall` returns a reason in each case.
- Each heartbeat says what its worker is doing. That is a visit of the worker's phases with no default, so a new phase does not compile
  until it has its words.
- The leader reports the worker that has stepped least. No worker waits for the step of one that is further on, so this finds the end
  of any chain of waits without following it.
- A new leader times the stall afresh, so leaders that keep deposing each other would never report it. The gateway counts those.

**A wrong guess.** We thought that this covered everything, and added the simulator's `explained` checker to keep it so. It failed
on the first seed: a new generation also restarts the leader's timer, and had no reason until its first tick. Now it has one.
