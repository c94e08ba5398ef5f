# A node is slow to exit while another member of etcd is cut off

**How it showed.** With one member of three cut off, the `node` of another took 13 s to exit after SIGTERM, where it took 6 s at 2abd1d4. On a busy host we have since measured 48 s.
Found by a tester of the fixes to etcd's members.

**Cause.** At 2abd1d4 it said `drained` without asking whether etcd could do without it. Now it keeps its member running while it waits for the others to have a sound majority: for 10 s,
and within its grace for at least ten looks, because on slow disks each look takes seconds. So does each look at a member that is cut off. Then it exits 1, and says why.

**Still open** (`tests/known_issues/test_slow_exit.py`). From where the `node` stands, a silent member cannot be told from a slow one, so to give up sooner would again fail drains on
slow disks. Nothing is lost by the wait, and the run goes on during it. `--grace` or a second signal shortens it. After a second signal the exit took at most 2.4 s with one member cut off,
and 7 s with all three.
