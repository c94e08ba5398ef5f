# A machine that had joined idled for good once its address had changed

**Found by** a model that tested the fixes to nodes and snapshots.

**How it showed.** An unlisted machine with Debian's line for its own name got a new address. Its worker stayed a spare, and the status gave no reason.

**Cause.** It [goes by its address](bug-unknown-names-get-shards.md), which `node` looked up only once.

**Fix.** `node` keeps asking the kernel from which address it reaches etcd, which takes no packet and no resolver. If that is another, it starts its roles again. Having no route at all changes nothing.

Going by the name again would have made every query fail where nobody knows it.

**Cost.** The run sees a restart of that machine, even if the old address still works.

**Test.** `test_such_a_machine_is_followed_to_a_new_address_while_it_runs`.
