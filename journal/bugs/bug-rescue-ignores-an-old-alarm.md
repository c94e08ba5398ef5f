# `snapshot --stores` handed on a tick that an old alarm doubted

**Found by** a model that tested the operator's tools, by reading.

**How it showed.** In an `up` folder of 3dd28d8b, an alarm doubted all from tick 164. `snapshot --stores` called saved tick 229 complete, which `--dir` left out.

**Cause.** That release kept the doubt in etcd alone. The rescue read its etcd, but only for the refusals and the pause.

**Fix.** Both ways drop the doubted checkpoints.

**Test.** `test_a_rescue_hands_on_no_tick_that_an_old_alarm_doubts`.
