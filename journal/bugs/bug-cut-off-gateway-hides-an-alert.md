# A gateway that was cut off kept the alert Unprotected from firing

**Found by** a model that tested the clients and users' own models.

**How it showed.** A machine with a gateway and a replica was cut off from the others, but not from Prometheus. The
gateways counted 1, 1 and 0 unprotected shards, and the rule takes the least.

**Cause.** A gateway that heard no leader went on exporting its last values. A rule that takes the greatest would have
kept firing instead.

**Fix.** Such a gateway leaves out the gauges of the run's present condition. It keeps its state, the period, the
numbers that only rise, and what a coordinator without etcd says of damage.

**Test.** `GatewayMetrics.AGatewayThatHearsNoLeaderSaysNothingOfTheRunsCondition`.
