# Draining a worker of a paused run begins a new generation (open)

**How it shows.** `generation` rises, and queries wait while every worker loads the saved tick again. No tick is replayed or lost. `tests/known_issues/test_paused_drain.py` shows it.
Found by the outside audit.

**Cause.** Tiles move while a tick is stepped, and a paused run steps none. The owners of the next tick are sealed already, and only a new generation can void a seal.

**What a fix needs.** Stepping on would break the pause, and waiting for the resume would keep the worker from leaving. What is left is an epoch that begins at rest, in which
only the new owners load the leaver's chunks. That changes the rule that a sealed tick has one table, on which the gateways' routing, the checkers and the spin model rest. It has not been built.
