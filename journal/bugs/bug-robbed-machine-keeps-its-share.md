# A machine whose host takes its cores keeps its share

**Found by** the runs on 50 machines of 8 cores. The machine with a tick's longest step had as much work as the others, and took over twice as long, for many seconds.

**Cause.** `TileTimer` averaged stalls over 48 ticks. The balancer added them to the worker's time as a constant, and forgot them as fast as it learnt them.

**Fix.** Time that is lost in two ticks of three counts at once, as a factor that is forgotten slowly. [shared-hosts.md](../shared-hosts.md) has the options and their numbers.

**Tests.** `Balancer.TakesWorkAtOnceFromAMachineWhoseHostTakesItsCoresAndGivesItBackSlowly` and `TileTimerTest.AHostThatBeginsToTakeTheCoresShowsInTheSecondTick`.

**Cost.** A machine that has recovered gets its share back only over about a hundred ticks. Simulated one-core machines with brief stalls have ticks that are 4% longer.
