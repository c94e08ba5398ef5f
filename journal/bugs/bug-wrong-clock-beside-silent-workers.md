# One wrong clock of three ran the fire an hour on while the other workers were silent

**Found by** a model that read the fixes to the pace. A developer showed it on the real programs (script 623).

**How it showed.** With `--follow-clock`, the leader's machine was an hour ahead, and was rightly ignored. The other two machines' workers stood still for 10 s. The run then published tick 737 when tick 20 was due.

**Cause.** [The median](bug-one-wrong-clock.md) was of the machines whose workers were heard at that moment.

**Fix.** A silent machine keeps its vote, and its clock is taken to run on. One that is not in the cluster file loses it once another machine is heard, or spot machines that are long gone would outvote the rest.

**Tests.** `SilentMachines.*` in `wall_clock_test.cpp`.

**Cost.** While most of the cluster file's machines have no worker, a true correction of the clocks is not followed, nor is a sleep of the leader's machine made up.

**Machines without workers.** Only workers told their time, so a leader that had heard none on another machine had only its own clock (K82). Stores now tell theirs too, at 10 bytes in a heartbeat.
No tick is sealed before a quorum of them is heard. The tests are `WallClock.CountsMachinesThatHaveOnlyAStore` and `test_machines_without_workers_outvote_a_wrong_clock`.
