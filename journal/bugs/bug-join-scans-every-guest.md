# A join asks etcd once for each earlier guest

**Found by** a model that tested runs at their limits.

**How it shows.** Sixty machines had come and gone, and etcd's first machine was off. A new `node` printed nothing and ignored SIGTERM for two minutes.

**Cause.** `MachineRoles::number` tries each number from the first unlisted one, and none is freed. For each, `EtcdAdmin::claim` dials the members anew and in order, and waits 2 s for the first.

**Fix.** `claim_guest_number` asks all members at once whether they answer, and puts those first that do. It reads all claims in one call, and claims the first number that is not plainly another's.
If another machine is quicker, it reads them again. After 2 s of that it returns, so that the `node` looks for signals.

Numbers are still never freed, since a guest that returns must find the one that its store's folder names. A claim is under 100 bytes.

**Cost.** None. A silent member costs 0.3 s, once.

**Test.** `test_a_join_does_not_wait_for_a_silent_member_once_for_each_guest` in `tests/cluster/test_old_runs.py`. It was K105.
