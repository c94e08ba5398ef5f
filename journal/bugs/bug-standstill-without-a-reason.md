# A run that stood still was `running`, with no reason

**How it showed.** The tick stood still for 5 to 8 s, and the status gave no reason. Found by the outside audit, in a mixture of faults and on a host that was short of cores.

**Cause.** There were several gaps. The leader allowed a tick twice the recent time between ticks on top of its 3.5 s, so after some slow ticks it said nothing for 7 s or more.
The audit's record of the starved host shows that. And the gateway spoke only for a leader that had changed or been silent for 2.5 s, and looked at its clock only when a leader's word came.
A leader that fell silent 3 s into a stall so left 5.5 s unexplained. It also went by the leader's tick, which a new leader can take from further back than the gateway shows.
The mixture's record was not kept, so it is not known which gap it met.

**Fix.** The gateway times the tick that it shows by its own clock. Once that is 4 s overdue and there is no other reason, it says so, whatever the leader does.
The leader names who is waited for once the tick is 3.5 s overdue, if it has nothing else to report. The recent ticks still decide when the run is called `halted`.
A blockage is named only then: at first a damaged page was given as the reason of a `running` run, and `test_imports.py` failed. Found by a tester of the clients' fixes.

**Test.** Transcripts 180 and 181, which fail without the fix.

**Cost.** A run whose every tick takes over 3.5 s longer than its period has a reason for the rest of each tick.
