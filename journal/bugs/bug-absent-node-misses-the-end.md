# A node that is away until the others have gone never exits

**How it shows.** A machine is frozen or cut off, the run ends, and the other nodes exit. When the machine is back, its `node` waits for them for ever.
Nothing is lost, and SIGTERM ends it. Found by a developer, while fixing [another](bug-nodes-never-exit.md).

**Fix, where the cluster's folder is shared.** A `node` that exits for the last tick, or for a stop that can no longer be lifted, leaves that word in the file `ended` there. Each `node` removes the file as it starts.
It is written only if that folder's `begun` names the machine's own run. A tester had woken a suspended machine into the next run's folder, and ended one of its nodes.
One that hears no leader reads it, and ends as if its roles had heard it. It costs a look at that folder every 2 s, on machines that poll no gateway or find no leader.
`test_a_node_that_was_frozen_until_the_others_had_gone_exits` in `tests/cluster/test_endings.py` shows it.

**Why it cannot be fixed otherwise.** Take two runs that are the same until the machine loses touch. In the first, the others reach the last tick and exit. In the second,
they are killed a tick before that, and will be started again. The machine has the same disk in both, has heard the same, and now finds the same ports closed.
In the first it should exit with 0. In the second it must stay, since the run may need its store or its member of etcd, and nothing starts a node again that has
exited with 0. A timeout does not tell them apart either, because an outage can be of any length. Nothing else can carry the word, if the machine has its own copy of the cluster's folder.

**Why the others do not wait longer.** They stay for 5 s, which serves a machine that is back by then. They cannot tell one that will be back from one that is dead.
So any longer wait would be paid in full, by every machine, at the end of each run that has lost one, and a machine that is away for longer still would wait for ever as before.

**A second reader's check.** The argument stands, since the two machines have the same disk and hear the same. Three ways round it were considered.
A machine that has heard of a stop or of the last tick cannot exit on that, since the others may have crashed before the save. A `final` snapshot would tell, but only where its folder is shared.
An exit with a failure after some time would be undone by systemd, and under Slurm would turn a long outage into a lost machine.
So after 30 s without word of a leader, a `node` that polls the gateways says that the run may have ended, and what to do (`LoneNode.SaysOnceThatTheRunMayHaveEndedWithoutIt`).

**Test.** `test_a_node_with_a_folder_of_its_own_exits_though_it_was_frozen_at_the_end` in `tests/known_issues/test_nodes.py`, which is expected to fail.
