# A machine that lost half its processor kept making ticks late

**How it showed.** In the simulator, a machine with half its processor time and 1% packet loss was named, and kept its tiles for good. Every few seconds
a tick took 150 ms or more, and in 9 of 60 seeds the run missed its targets. A slow machine that delays ticks is promised to be evicted.
Found by the review of b246a04.

**Cause.** A slow processor counted as delaying ticks only if its mean step took 1.5 budgets. The balancer soon brings the mean below that. But time is
stolen in lumps, so single steps go on overrunning the tick however little the machine has to do.

**Fix.** A machine is evicted when its symptom is confirmed, if one of its steps has taken longer than the budget meanwhile.
Counting four such steps was tried first, and came too late: 6 of 60 seeds still failed. Now 2 do, each after the machine has been let back on trial.

**Test.** `SlowMachine.AProcessorThatMakesATickLateNowAndThenIsEvicted` fails with 10 of 10 seeds without the fix, and passes with 30 of 30 with it.

**Cost.** A machine that the balancer alone would have relieved is now left idle for 20 s, or keeps an eighth of its share in a cluster of fewer than ten machines.

**A fault in the first fix.** A slow disk confirmed the symptom too. So a machine with one was evicted for a moment's loss of its processor, and stayed out for as long as its
disk was slow. Such windows no longer count towards eviction. `SlowMachine.AMomentsLossOfItsProcessorDoesNotEvictAMachineWithASlowDisk` shows it.
