# SIGTERM to every node saved nothing if the gateway's machine was gone

**How it showed.** The machine with the only gateway was removed, and the run went on. SIGTERM to all the other nodes was then the only way to stop it. Each exited with 1 after
10 s, and the run resumed from tick 18, though a client had seen tick 129. No saved tick was lost. Found by a tester of the operator's tools.

**Cause.** A `node` saved only by asking a gateway, and took 10 s without an answer to mean that there was nothing to wait for.

**Fix.** The leader saves by itself once every worker is leaving. The word that a machine's roles already fetch from it, [to learn of the end](bug-nodes-never-exit.md), now also says
whether some or all workers are leaving, and when that save is done. A `node` without a gateway waits on that word for as long as its `--grace`.

At first a `node` ignored that word if a gateway answered, even one that heard no leader. It then waited out its grace and exited with 1, though the run was saved. Found by a tester of this fix.

**Tests.** `test_a_signal_to_every_node_saves_without_a_gateway`, and the one after it.

**Two more cases.** A tester of the fix found that nothing was saved if the last worker had been leaving long before the signal, and that nodes gave up if the stores froze for 14 s.
The leader now [brings the run to rest and saves it](bug-final-lacks-the-saved-tick.md) once the stores leave too. Every coordinator answers, even one that does not lead or cannot decide,
and a `node` waits out its `--grace` while any does, or while its own store stands still and cannot ask. `tests/cluster/test_hard_endings.py` has both.

**Cost.** A cluster without a quorum takes its whole grace to stop, and not 10 s. A second signal ends the wait.
