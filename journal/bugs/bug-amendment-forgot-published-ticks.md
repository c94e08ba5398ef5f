# After a crash, an amendment let clients keep ticks that the new run changed

**Found by** [the audit of the finished source](../audit-of-the-finished-source.md), in its first trial that cut the power before `amend --dir`. The old run had shown tick 68, and its mark said that it had ended on 66.

**Cause.** A tick is published before it is recorded, and the stores know only of saved ticks. An amendment takes the last tick that it knows of for `last_tick`,
which is exact only for a run that has been stopped. The new run may bind a live input to any later tick.
That did no harm if the amended input was in the past, since clients forget all from there on. But if it was planned for later, `first_changed_tick` said so.

With an input added at tick 5000, the Python client had tick 69 of the old run, the mark said 68, and a live input then got tick 69. The client kept the old tick, and said nothing.
`amend --stores` after a crash can miss all the ticks since the last save.

| option | |
| --- | --- |
| Take the highest tick that the log has sealed, as a rollback does | not built. It mends only `amend --dir` at rest. The stores' folders and a gateway's excerpt do not have that number, and adding it changes a stored format and a message |
| Refuse to amend a run that has not been stopped | not built. A run that has halted may be just the one that needs amending |
| **`first_changed_tick` is at most `last_tick` + 1** | one rule for every way to amend. The new run binds no input up to `last_tick`, so the ticks before are the same, whatever else was published |

**What is left.** After a crash, the new run's first answers may be of a tick just below the old run's last, and the ticks between are not marked `replay`. It is another run, and clients have been told to forget those ticks.
An amendment of a planned input is now reported as from the present on.

**Test.** `test_amend_after_crash.py`. Without the fix, it is told to keep every tick, also the one that its input then changes.
