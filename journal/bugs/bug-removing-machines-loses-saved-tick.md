# Removing machines one at a time lost the saved tick, and `save` still confirmed it

Three machines were removed from a paused run, each after the one before had said "drained". No copy of one chunk was left, `save` and
`stop` confirmed the tick, and the run never resumed. A `node` waited for its workers but not for its store, and a tick that the log
called saved was never looked at again. Found by the outside audit and by the review of b246a04.

- A `node` drains its store after its workers, by SIGUSR1. The store says in its heartbeats that it is leaving, gets no new chunks, and
  is retired once three other machines hold each of its own. It exits when that is witnessed. If only two machines stay, it is retired once
  both hold its chunks; a second one cannot leave.
- A `node` does not begin that while half the workers are leaving, or some are during a recovery, since the whole run may be stopping.
  If every store and worker turns out to be leaving, the nodes exit without saying `drained`.
- `save`, and the exit of `up` and `node` after a `stop` or the last tick, wait until each chunk is known to be on two machines that are up.
  If the tick was saved before the command, the stores first read it again.
- A resting tick that has lost its copies is saved again from the workers, and no generation is ended for a drain meanwhile. The new
  manifest is witnessed like any other before the old one is released.

`test_removal.py` shows it on real processes, and `custody_test.cpp` in the simulator, which also draws `remove a store`. The spin model
has the second save, but no notion of where the copies are.

Removing a machine now takes as long as copying its chunks, and a `node` exits 1 if that outlasts `--grace` or cannot be done. A `save`
of a tick that is saved already takes a few heartbeats and a read of the checkpoint. `StoreBeat`, `Keep`, `Status` and `Witnessed` have new fields.
