# A machine that had been replaced got in the way of its replacement

**How it showed.** A machine was replaced by another of the same name, and later booted again. The new gateway then said "hears from no leader" for up to 12 s at a time, and refused
most queries. The old worker, which nobody could reach, took the new one's place, at the cost of a rollback. Nothing was lost or wrong, and nothing said that two machines had one name.
Found by a tester of the operator's tools.

**Cause.** The leader knows a gateway by its address and a worker by its id, and takes the later process for the one that has been started again.

**Fix.** Before it starts any role, a `node` calls a port of its own under its own name. Nothing listens there yet, so a role that answers with that name in its hello is on another machine. The `node`
then says so, and waits until that one has been silent for 10 s. Only that proof holds it back: an address that is not the machine's own may be a translated one, a lookup may fail, and a stale name may lead to any member.

**Test.** `test_a_replaced_machine_starts_no_role_until_it_has_its_name_back`, in `tests/faults/test_fault_namesakes.py`.

**What is left.** The old machine is not held back if its name still leads to itself, as Debian's `/etc/hosts` has it; if its replacement does not answer when it starts; or if it was only cut off or frozen.
One that waits also starts its roles 10 s after the run has been stopped, and is then there at the next launch. Found by a tester of the fix.
`tests/known_issues/test_unseen_namesake.py` shows the first. For these the leader would have to prefer the process that shows that it hears the leader. We did not try that, since it
changes how every restart is noticed. Switching the old machine off ends the trouble.

**Cost.** A `node` starts up to 2 s later if its own name is slow to resolve, or its call is dropped. A new machine that is started while its name still leads to the running old one waits until 10 s after that has ended.
The role that is called logs and counts a refused connection, as if from another cluster.
A `node` whose credentials are damaged now exits 2 and names the file, where one without a member of etcd used to start its roles again and again.
