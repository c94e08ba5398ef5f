# A join asks etcd once for each earlier guest (open)

**Found by** a model that tested runs at their limits.

**How it shows.** Sixty machines had come and gone, and etcd's first machine was off. A new `node` printed nothing and ignored SIGTERM for two minutes.

**Cause.** `MachineRoles::number` tries each number from the first unlisted one, and none is freed. For each, `EtcdAdmin::claim` dials the members anew and in order, and waits 2 s for the first.

**An untried fix.** Read all the claims at once, and claim the first free one. Ask the members together, and heed signals between calls.

**Test.** `test_a_join_does_not_wait_for_a_silent_member_once_for_each_guest` in `tests/known_issues/test_growth.py`.
