# A machine that had been replaced got in the way of its replacement

**How it showed.** A machine was replaced by another of the same name, and later booted again. The new gateway then said "hears from no leader" for up to 12 s at a time, and refused
most queries. The old worker, which nobody could reach, took the new one's place, at the cost of a rollback. Nothing was lost or wrong, and nothing said that two machines had one name.
Found by a tester of the operator's tools.

**Cause.** The leader knows a gateway by its address and a worker by its id, and takes the later process for the one that has been started again.

**Fix.** Before it starts any role, a `node` calls a port of its own under its own name. Nothing listens there yet, so a role that answers with that name in its hello is on another machine. The `node`
then says so, and waits until that one has been silent for 10 s. Only that proof holds it back: an address that is not the machine's own may be a translated one, a lookup may fail, and a stale name may lead to any member.

**Test.** `test_a_replaced_machine_starts_no_role_until_it_has_its_name_back`, in `tests/faults/test_fault_namesakes.py`.

**What that left.** The old machine was not held back if its name still led to itself, as Debian's `/etc/hosts` has it; if its replacement did not answer when it started; or if it was only cut off or frozen.
Found by a tester of the fix.

**Second fix.** A hello names its process by a random number, and only one process at a time is heard under an address. When a second claims it, the receiver calls that address, and hears whichever answers.
The other's links end, in both directions, with a warning. If nobody answers, the last claim wins. A coordinator remembers an owner whose links have closed, since it may hear that one through an aggregator.
We did not put this in the protocol, where workers, stores, gateways and aggregators would each need it.

The tests are `AnAddressBelongsToTheProcessThatItLeadsTo`, `ACoordinatorKeepsAnAddressForAProcessWithNoLinkToIt` and `test_a_replaced_machine_with_its_name_in_its_own_hosts_file_does_no_harm`.
A coordinator now hears a restarted process one handshake later, or 1.2 s later if its call is dropped.

By reading, a cluster with aggregators has two gaps, in which no one process is dialled by both: the old machine was cut off and has kept another aggregator than the new one's,
or a coordinator has restarted and has heard the new one only through its aggregator. So the manual still says to switch the old machine off.

**Cost.** A `node` starts up to 2 s later if its own name is slow to resolve, or its call is dropped. A new machine that is started while its name still leads to the running old one waits until 10 s after that has ended.
The role that is called logs and counts a refused connection, as if from another cluster.
A `node` whose credentials are damaged now exits 2 and names the file, where one without a member of etcd used to start its roles again and again.

**Expected failure.** `KnownIssue.AReplacedMachineBehindAnotherAggregatorDisplacesNoWorker` shows the first gap: the old worker's heartbeats, handed to another aggregator, cost a rollback. It has not been shown on real processes.
