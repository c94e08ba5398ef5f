# A machine that had been replaced removed its replacement from etcd

**How it showed.** One of etcd's machines was drained, and another was given its name. When the old one booted again, it removed the new member within a second. With a third
machine gone, that took the quorum away for good. With all three up, the two removed each other for as long as both ran. Found by a tester of the operator's tools.

**Cause.** A supervisor whose member has no vote removed whichever member had its seat's name, and took that one for dead. The quorum that it saw could be owed to that very member.

**Fix.** A member rejoins only if the supervisor of Raft's leader has just reached this very machine under the seat's name. Supervisors under `node` already ask each other every
second, and now say whose lot answered. It is not enough to ask under one's own name, which often leads to oneself. The old machine keeps its data, and says that its name leads to another.
A machine that runs on a copy of the other's disk had the same lot, and was not told apart.

**Test.** `test_a_replaced_machine_that_boots_again_leaves_its_replacement_in_etcd`, in `tests/faults/test_fault_names.py`. It fails without the fix.

**Cost.** A member rejoins a second or two later, and only if the leader's machine can reach its port 6. A supervisor's answer has a new format, so those of an earlier build count as
silent: a machine with this build starts its member only once most of etcd's machines have it.

**What that left.** Found by a tester of this fix. If the leader's machine still has the old address, as with an `/etc/hosts` that was not brought up to date, it vouches for the old machine, which
then removes its replacement. The third machine knows that seat by the other address. In two tries of two the seat was then missing, and the loss of the third machine halted the run.

**Second fix.** Nobody rejoins in a seat that any serving member's supervisor sees served by another. Supervisors are told apart by a random number of their process, and not by their disks.
A stale address keeps an honest replacement out only while the old member still serves, and etcd then lacks nothing. The answer's format has changed again.
The test is `test_a_replaced_machine_stays_out_of_etcd_though_the_leader_has_its_old_address`.

**What that left.** That test failed once in CI. The rule took silence for consent: one unanswered call between the third machine and either namesake, or a restart of its
member or the replacement's, lifted the veto. CI kept no logs, so which of these happened is unknown.

**Third fix.** A member rejoins only if a majority of the voters reaches this very supervisor under its name. That replaces the veto. The test now also cuts the third machine off from the replacement.
It hands the lead over, where it used to freeze each leader in turn: at a load of 600, the two that were left, of which only one can dial the other, once elected nobody in 90 s.

**Its cost.** Of three members, both others must reach a machine before it rejoins. Until then it waits, and says why.

While the replacement itself leads, the old machine finds no leader to ask. It starts its member again and again, which the others refuse, and it does not give the true reason.
