# Draining a worker of a paused run begins a new generation (open)

**How it shows.** `generation` rises, and queries wait while every worker loads the saved tick again. No tick is replayed or lost. `tests/known_issues/test_paused_drain.py` shows it.
Found by the outside audit.

**Cause.** Tiles move while a tick is stepped, and a paused run steps none. The owners of the next tick are sealed already, and only a new generation can void a seal.

**What a fix needs.** Stepping on would break the pause, and waiting for the resume would keep the worker from leaving. What is left is an epoch that begins at rest, in which
only the new owners load the leaver's chunks. That changes the rule that a sealed tick has one table, on which the gateways' routing, the checkers and the spin model rest. It has not been built.

**A rebuild could do part of it.** With no tick to replay, it would put an heir in the leaver's place. That needs `--recovery rebuild` and an idle worker, which the test's run of two lacks.
It was left out, since nothing is rebuilt at rest today: the heir would begin beyond the recorded tick, where a second drain could not replace it, and the simulator has never had one answer queries there.
