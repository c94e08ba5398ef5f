# A node that ran nothing but etcd did not exit

**How it showed.** No gateway was up when the run ended. Every `node` exited but one, whose machine had only a member of etcd. Found by a developer, while fixing [another](bug-nodes-never-exit.md), and again by the outside audit.

**Cause.** Without a gateway, a node learns of the end from its roles, which ask the leader. That machine had none. Nor has one whose only roles were workers that have been drained.

**Fix.** A node with no store, coordinator or gateway asks the leader itself, with an `EndingWatcher`. It is answered at the port of the store that it does not have.

**Test.** `test_a_node_that_runs_only_etcd_exits_without_a_gateway` in `tests/cluster/test_endings.py`, which fails without the fix.

**Cost.** Such a node listens on one more port, and sends each coordinator a message a second. If a firewall closes that port, it needs a gateway as before.
