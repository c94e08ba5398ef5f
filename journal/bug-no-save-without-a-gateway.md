# SIGTERM to every node saved nothing if the gateway's machine was gone

**How it showed.** The machine with the only gateway was removed, and the run went on. SIGTERM to all the other nodes was then the only way to stop it. Each exited with 1 after
10 s, and the run resumed from tick 18, though a client had seen tick 129. No saved tick was lost. Found by a tester of the operator's tools.

**Cause.** A `node` saved only by asking a gateway, and took 10 s without an answer to mean that there was nothing to wait for.

**Fix.** The leader saves by itself once every worker is leaving. The word that a machine's roles already fetch from it, [to learn of the end](bug-nodes-never-exit.md), now also says
whether some or all workers are leaving, and when that save is done. A `node` without a gateway waits on that word for as long as its `--grace`.

At first a `node` ignored that word if a gateway answered, even one that heard no leader. It then waited out its grace and exited with 1, though the run was saved. Found by a tester of this fix.

**Tests.** `test_a_signal_to_every_node_saves_without_a_gateway`, and the one after it.

**What is left.** The leader saves when the last worker begins to leave. If that was long before the signal, as when the worker's own process was sent SIGTERM, nothing tells the leader of the signal.
The run then resumes from its last checkpoint, which each `node` names as it exits. And if the stores freeze for 14 s at the signal, some nodes hear nothing
and give up before the save. A tester of the fix found both, we tried to mend neither, and `tests/known_issues/test_nodes.py` shows them.

**Cost.** `Ending` has a new field, so the wire version is 13. If the leader dies during such a drain and none follows, a `node` without a gateway waits out its grace, and not 10 s.
