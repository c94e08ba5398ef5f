# A node is slow to exit while another member of etcd is cut off

**How it showed.** With one member of three cut off, the `node` of another took 13 s to exit after SIGTERM, where it took 6 s at 2abd1d4. On a busy host we have since measured 48 s.
Found by a tester of the fixes to etcd's members.

**Cause.** At 2abd1d4 it said `drained` without asking whether etcd could do without it. Now it keeps its member running while it waits for the others to have a sound majority: for 10 s,
and within its grace for at least ten looks, because on slow disks each look takes seconds. So does each look at a member that is cut off. Then it exits 1, and says why.

**Fix.** A look first asks each member for its status, which needs no disk. Only if a majority answers does the `node` go on looking after its 10 s.

We first gave the status 500 ms, which made all ten looks short. But a machine whose every call to etcd takes over a second could then not drain. It now has 2.5 s.

**Tests.** `LoneNode.GivesUpOnASilentMemberOfEtcdAfterTenSeconds` counts the looks, and `tests/cluster/test_slow_exit.py` shows that a frozen member is taken for silent.

The 10 s now count from the signal, with two looks at least, since a silent member has had the time of the drain to come back too. The fixed waits are then 10.5 s in all, where they were 14 s.

The first test allowed 18 s from the signal to the exit, and failed at a load of 400 on 32 cores. The fixed waits alone take 14 s: 2 s for other machines' signals, 10 s, and the last look.
That left 4 s for the drain, which is real work, and includes an election if the frozen member led. The test now counts from the end of the drain.
