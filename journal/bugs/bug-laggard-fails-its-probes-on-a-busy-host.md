# A sound machine that had lagged stayed out for as long as its host was busy

**How it showed.** `test_a_random_mixture_that_spares_one_replica_of_each_shard` failed once, on a host that had lost a third of its cores.
A machine that was evicted for lag stayed out for over 90 s. No log was kept, so the cause below is that of a reproduction with the same symptom.

**Reproduction.** Eight workers ran in pairs with ticks of 50 ms, at the lowest priority, on 32 cores with a load average of 300.
One machine was deaf to the other workers until it was evicted. The wait is 20 s. The first victim returned after 52 s, and the second had not after 100 s.
No leader changed, and neither machine had been evicted before.

**Cause.** The machine had to pass ten probes in a row, each within a tick's budget, and one late probe cost another 10 s.
We logged 216 probes of 4 KiB over the sound link, and 31% took over 50 ms. From each place in that series, the old test passed 10% of the time.

**Wrong guess.** We suspected the last two changes to `link_probe.cpp`. Both concern only links that are presumed sound, and a laggard's was presumed slow.

**Fix.** A slow link makes every full probe late, and a busy host only some. So a laggard's test passes with ten in time, and fails once more have been late than in time.
It also waits up to a second for each echo, so one stall costs one probe.

| option | verdict |
| --- | --- |
| a late probe cancels one that was in time | It passes from 49% of the places in the series. A test that may fall one behind passes from 64% |
| try again after 1 s, not 10 | It sends ten times as much into a link that really is slow |
| presume the link sound | One full probe passes that test, and the burst of a capped link can carry one |
| the new rule for every evicted link | A link that loses packets would return, and with one replica it delays ticks. A laggard's partner covers for it |

**Gain.** We ran the reproduction once with each build, each on two cores that it shared with 24 busy loops.
The new build had the machine back 22 s after its eviction. The old one had not after about 90 s, when we stopped it.

**Cost.** A laggard behind a slow link gets three probes in each test, not two. One behind a lossy link may return, and be dropped again.

**Tests.** `QuarantineTest.ALaggardReturnsThoughItsBusyHostMakesEveryThirdProbeLate` fails without the fix. Two tests beside it hold the rule's limits.

**Other ways to stay out that long**, which we read in the code, never saw, and left:

- The wait doubles with each relapse, and being only named counts too. A machine's third wait is 80 s.
- A new leader begins the 20 s again.
- A machine that was evicted for its link must still pass ten probes in a row.
