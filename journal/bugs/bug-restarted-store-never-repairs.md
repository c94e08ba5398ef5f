# A store that restarted in a resting run never repaired its copies

**How it showed.** In a seed of the simulator, a store with an empty disk was killed before it had fetched its copies, and came back at the same port. The run had
finished, and its last tick had only two copies from then on. Found by a second reader of an earlier fix, in a sweep of the simulator.

**Cause.** Since [the witnesses were tied to their run](bug-old-witnesses.md), a store follows a `Keep` only once the leader has called it as a witness. The leader did not call one
that had witnessed the whole log and knew from its supervisor that its disk was current. In a run that writes nothing more, it never did.

**Fix.** The leader also calls a store that has followed no `Keep` yet.

**Test.** `Custody.AStoreThatRestartsUnderItsSupervisorRepairsItsCopies` fails without the fix.

**Cost.** One more small message when a store starts.
