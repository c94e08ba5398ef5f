# What a fault costs at two billion cells

## The question

On one machine a lost worker costs no tick. At 3dd28d8b, on 50 machines of 8 cores, one destroyed machine stopped the ticks for up to 4.5 s, and five for 11 s.
What does each kind of fault cost with the faster tick, which step of the recovery takes that time, and how soon is the lag made up?
One machine cannot say: a crew's loads and replays are bound by 50 real links, disks and shared hosts.

## The method

`bench/series.py` ran each fire at 100 ms on 50 workers of 8 cores, with three heads, `init`'s defaults, about 1,000 queries and one input a second, and forced moves.
Four sets of machines were borrowed. Each figure is one fault in one run. Every tick of every run had the right totals.

| set | build | the bare lockstep's mean tick, ms | `storm-2b` unpaced, median gap, ms |
| --- | --- | --- | --- |
| 1 | 5fb53fc4, with crews of 16 | 15 | 33 |
| 2 | [the first changes](rebuilds-at-full-size.md#the-first-race-gained-nothing) | 22 | 48 |
| 3 | [larger crews](rebuilds-at-full-size.md#the-second-race-missed-the-aim-too) | 16 | 65 |
| 4 | 8aeca6b4, in turn with 3dd28d8b | 28, after the runs, and perhaps with other arguments | 36 |

## The race with 3dd28d8b

These are the worst gaps of `ridges-2b` on set 4, in ms. Bold ones miss the aim.

| fault | cells | aim | 3dd28d8b | 8aeca6b4 |
| --- | --- | --- | --- | --- |
| one machine is destroyed | 0.46 billion | 1,000 | **1,385** | 511 |
| | 0.75 | 1,000 | not run | 545 |
| one is frozen for 5 s | 0.86 | 1,000 | **2,639** | 486 |
| | 0.89 | 1,000 | not run | 658 |
| one is capped at 200 Mbit/s for 10 s | 1.66 | 1,000 | **3,953** | **1,936** |
| the leader's is destroyed during a move | 0.51 | 200 | 104 | 108 |
| five are destroyed | 0.85 | 3,000 | **28,588**, with a rollback | **5,364** |
| | 1.85 | 3,000 | not run | **48,334**, with a rollback |
| the lag at the end, in s, after one loss, a freeze and a cap | | 0.7 | **26.3** | **3.9** |
| the same, after the leader and five | | 0.7 | **41.7** | **4.9** |

After one loss or a freeze, the last late tick came within 1.2 s. With 3dd28d8b they were still late at the next fault.
**No single machine was destroyed or frozen above 0.9 billion cells**, so the aim of 1 s is not shown at the full size.

**The two rollbacks had one cause, and do not compare the builds' crews.** The loss came while a new checkpoint awaited its third copies, and took both copies of some chunk. The run went back to the announced one, so nothing that was confirmed was lost.
That happened in two of the eight losses of five. [The new build took 21 s longer to give up](bugs/bug-rebuild-retries-without-its-chunk.md).

## The other sets

| worst gap, ms | set 1 | set 2 | set 3 | `fire-2b`, set 1 |
| --- | --- | --- | --- | --- |
| one is destroyed, at 0.7 billion cells | 255 | 404, 540 | 953 | 103 |
| one is frozen | 459 | 489 | 388 | not run |
| one is capped | not run | **1,921** | not run | 101 |
| the leader's is destroyed | not run | **222** | not run | 125 |
| five are destroyed, at 1.6 to 1.85 billion | **6,834** | **5,946**, **6,994** | **6,004** | 237 |

`fire-2b` met every aim that was tried, and ended 9 ms behind. It was not run with the last build, nor with 3dd28d8b.

## Why the aims are missed

| miss | where the time went |
| --- | --- |
| five, 5.4 s | A crew of 44 loaded for 2.1 s, replayed 42 ticks in 3.4 s, and took 0.5 s for the sealed ones. That is 81 ms for a tick of 563 ms of work, where one shard's takes 8 to 14. Making the uploads wait did not cure it, and the cause is not known. **No gain from the larger crew is shown.** |
| the cap, 1.9 s | The machine was evicted after 2.9 s, and its rebuild began 2 s later and took 2 s more. The ticks crossed its link until then. |
| the lag | From about tick 700 this fire [takes all of its budget](halving-the-tick.md), so nothing is left with which to catch up. |

The borrowed machines cost 191 core-hours.
