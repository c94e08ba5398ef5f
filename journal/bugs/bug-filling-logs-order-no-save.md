# Kept messages that fill their room order no save (open)

**Found by** a model that tested the reserve, and by another that tested the saves.

**How it shows.** With `--checkpoint-every 60`, the kept messages fill their room in 13 s, and the status shows nothing. One lost worker then costs a rollback, whose logged reason is that too few workers can replay.

**Cause.** `Checkpoints::order` lets `workers_need_save()` hurry an order, but leaves it out of `due`.

**An untried fix.** Add it, unless the interval is 0, and name the missing messages in the reason.

**Test.** `test_a_loss_costs_no_rollback_however_long_the_interval_between_saves` in `tests/known_issues/test_rebuilds.py`.
