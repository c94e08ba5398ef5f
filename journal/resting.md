# Queries and checkpoints are served while a worker rests

## The problem

Workers overwrite tick t when they step t+1, and a tick is not published until all have finished it. Queries and
checkpoints both need one whole tick, and tiles may be between owners.

## Options

1. **Capture while stepping**, as first planned: each tile is copied just after it is stepped. It is in cache then, but the
   copy is on the tick's path, the step must know about windows and chunks, a finished or paused run needs a second way to
   answer, and a checkpoint must collect the tick's messages from their senders.
2. **Keep recent ticks**: a second copy of all state, which the memory limit cannot spare beside a checkpoint's.
3. **Capture at rest.** Once a worker has every marker of t, it holds exactly the state after t, and all messages for t+1, of
   its ranges in t+1. It stays so until t+1 is due.

We took the third without building the others. In a paced run the rest is most of each period, so neither queries nor the
copy for a checkpoint are on any tick's path; a paused run is the same state for longer; and the step knows nothing of
either. The price is a second pass over memory for each checkpoint, which an unpaced run does pay for, once in five seconds.

Queries cannot hold up a tick that is due for more than 15 ms: those still waiting are told to try a later tick.

**Since then.** The copy for a checkpoint did make ticks late, and is now copy-on-write: see [threads.md](threads.md).
