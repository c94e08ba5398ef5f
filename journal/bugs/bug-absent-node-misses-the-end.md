# A node that is away until the others have gone never exits

**How it shows.** A machine is frozen or cut off, the run ends, and the other nodes exit. When the machine is back, its `node` waits for them for ever.
Nothing is lost, and SIGTERM ends it. Found by a developer, while fixing [another](bug-nodes-never-exit.md).

**Why it cannot be fixed.** Take two runs that are the same until the machine loses touch. In the first, the others reach the last tick and exit. In the second,
they are killed a tick before that, and will be started again. The machine has the same disk in both, has heard the same, and now finds the same ports closed.
In the first it should exit with 0. In the second it must stay, since the run may need its store or its member of etcd, and nothing starts a node again that has
exited with 0. A timeout does not tell them apart either, because an outage can be of any length. The cluster's folder cannot carry the word, as each machine may have a copy of its own.

**Why the others do not wait longer.** They stay for 5 s, which serves a machine that is back by then. They cannot tell one that will be back from one that is dead.
So any longer wait would be paid in full, by every machine, at the end of each run that has lost one, and a machine that is away for longer still would wait for ever as before.

**A second reader's check.** The argument stands, since the two machines have the same disk and hear the same. Three ways round it were considered.
A machine that has heard of a stop or of the last tick cannot exit on that, since the others may have crashed before the save. A `final` snapshot would tell, but only where its folder is shared.
An exit with a failure after some time would be undone by systemd, and under Slurm would turn a long outage into a lost machine.
So after 30 s without word of a leader, a `node` that polls the gateways says that the run may have ended, and what to do (`LoneNode.SaysOnceThatTheRunMayHaveEndedWithoutIt`).

**Test.** `test_a_node_whose_machine_was_frozen_at_the_end_exits` in `tests/known_issues/test_nodes.py`, which is expected to fail.
