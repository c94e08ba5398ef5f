# An amendment cut off an upgraded run's past

A model that tested upgrading found it. After a forced upgrade and one amendment, `export --tick` and `amend` refused ticks that they had taken before.

**Cause.** The earlier checkpoints were files that only the last step of an amendment read.

**Fix.** The new run [is founded with them](../inheritance.md#records-and-checkpoints) as kept ones.

**Cost.** The founding copies up to 1 GiB more to the stores.

**Tests.** `test_the_past_since_a_forced_upgrade_can_be_amended_twice`.
