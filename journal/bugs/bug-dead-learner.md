# A machine that died as a learner kept every other member out

**Found by** a model that tested the operator's tools.

**How it showed.** Of five members, one died while it rejoined. Another got a new disk, and repeated "too many learner members".

**Cause.** etcd takes one learner, and only its own supervisor removed it.

**Fix.** A member that must rejoin first removes a learner whose supervisor answers neither it nor the leader's. A damaged member that still serves keeps its vote while any seat lacks one, as before.

**Tests.** `tests/cluster/test_dead_learner.py`.

**Cost.** A learner that was only cut off begins again.
