# The audit of the finished source

A model that wrote none of the code recorded what clients sent and got while nodes failed, and checked the record against each promise.
It extended [the last audit](audit-of-the-release.md) to what is new, on 4a507770. Twelve trials of amending had the fix below.

**It found [one wrong answer](bugs/bug-amendment-forgot-published-ticks.md), which is fixed.** After a crash, an amendment could let a client keep a tick that the new run changed.
No trial showed a published tick or window that differs from `reference`, a lost input or saved tick, or a crash.

**The evidence is thin.** The host had a load of 300 to 600 on 32 cores, and lost a third of them to other tenants. Of 61 trials, 22 could not even start in the 40 to 60 s allowed.
Only three of the 90 older cases were completed, all storms. So this says nothing about times, and the whole audit was not repeated.

## The promises

The other 39 trials had about 380 episodes, 57,000 tick records and 34,000 windows. A count is of things looked at. The numbers in brackets are [the guarantees'](../docs/guarantees.md).

| promise | how it was tried | count | result |
| --- | --- | --- | --- |
| Each tick is a single machine's (1) | every trial, against `reference`; hotspots also against a second implementation | 56,097; 30,425 | held |
| A message is applied once (2) | each tick's ledger | 57,484 | held |
| A key has one owner (3) | the tables that gateways give | 4,687 | held |
| A replay is the same, and is marked (4) | | 1,192 | held |
| A query sees one whole tick (6), and answers never go back (7) | | 24,420; 29,292 | held within each run |
| A saved tick is never lost (8) | power cuts that lose unsynced writes, old and empty disks | 19,773 | held |
| An input is kept, and applied once; a refused one never (10, 11) | retries at each gateway | 5,824; 2,439; 149 | held |
| Snapshots are whole, also from the stores alone (12, 13) | 42 snapshots | 209 | held |
| The run goes on once a fault has healed (20) | | 166 | **missed its 60 s in 7 trials** |
| A tick that is computed ahead shows nowhere (6) | 2 trials with a lead of 5 s and lost machines. Clients asked for the reserve's ticks by stream, window, trace, save, snapshot, export and forecast. The stores were read after a power cut | 20,615 | held |
| A rebuild changes no tick (24) | 4 trials with a second blow during a rebuild or just after it, and saves 40 s apart | | held, but few rebuilds ended: 11 of 52 in the logs that were counted |
| Losing a worker of `up` costs no rollback (24) | 3 trials, killing or freezing it | 9 losses | held |
| `up` survives the rest | 3 storms, with power cuts, a lost folder and other numbers of workers | | held |
| Rare saves lose nothing | 4 storms with saves 30 s apart, or none | | held |
| A saved tick outlives two of three stores' disks (8) | 2 trials, with a power cut as a save is announced | 6 losses | held. The run waits for `trust-log`, as [the manual says](../docs/operating/recovering-etcd.md#the-stores-cannot-confirm-the-log) |
| A forecast equals `reference`, has every acknowledged input, and changes nothing (13) | 106 requests, by the command and at gateways, in storms and amendments | 172 | held for those that were answered |
| Parts merge to one process's bytes (13) | 1 trial, with three divisions. Parts and merges were killed, lost power or were damaged | 35 | held |
| An amended run has just the right inputs, and the ticks that follow from them | 14 trials with 56 amendments. Blows fell at failpoints and at random: power cuts, kills, frozen roles and rivals | 13,888; 6,301 | **one wrong answer**, and held after its fix |

Each record is also falsified, to show that the checks can fail. 82 of the 89 kinds of forgery fitted some record and were caught, with all five for the new checks.
Each amended record was falsified by losing an input, doubling one and bringing a dropped one back, and each was caught.

## What else broke

| what | kind | why |
| --- | --- | --- |
| In 7 trials, nothing was saved or `resume` got 503 for 60 s after the faults had healed | time | etcd had no quorum. The recorder itself was not run for 93 to 122 s of each. In the one whose logs we read, elections kept timing out. The load is the likely cause, but they were not repeated on a quiet host. |
| `/readyz` disagreed with the windows in two trials, a query at rest took 1.2 s, and `verify` once could not reach etcd | time | The recorder stalled for 98 to 310 s in those. Not traced. |
| A halted run's status once gave 45,283 `cells` for a tick that had 47,536 | a wrong figure in the status | etcd was out, and a worker had been killed. One gateway of three said so. The tick's record was right. Not traced, and not fixed. |
| After a crash, an amendment's `last_tick` was up to 5 ticks short | left open | See [the bug](bugs/bug-amendment-forgot-published-ticks.md). Clients now forget those ticks. |
| Just after a crash, a forecast started up to 11 ticks before the last that had been shown | left open | A restarted gateway probably knows only the recorded ticks. The forecast names its first tick, and was right from there. |

## Corrected checks

| check | before | now | why |
| --- | --- | --- | --- |
| a place's history | places were points | they have `radius_m = 0`, with the same demands | A point now takes in 500 m, as the changelog says. |
| a good request gets 200 or 503, and Python raises only `Unavailable` | always | but for 400 with "input: starts no fire" | A random ignition may lie on rock. The refusal must still be final. |
| killing a machine | could hang | kills its `node` first | One that had only just started was not yet in its namespace. |
| new: `last_tick` is no lower than any tick shown | a breach | a breach only if `first_changed_tick` lies beyond it too | That is what makes a client wrong. The shortfall is still counted, above. |
| new: a forecast starts after the last tick shown | a breach | it must start after the saved tick, and after an amendment's `last_tick` | The guarantee names the inputs, not the tick. The shortfall is still counted, above. |

Two mistakes were in the new cases themselves. Twice a failpoint froze the start that finished the last amendment; both seeds held once that was mended.
And the client asked a branch of tick 0 for tick 0, which it does not have.

## Not checked

- 87 of the older cases. Among them are eleven kinds of storm, storms at rest, etcd's old and damaged disks, upgrades, full clusters, strangers and floods. So guarantees 5, 9, 14 to 19, 21, 22, 25 to 29 and 31 to 39 were met only by chance, or not at all.
- Every promise of time.
- These new cases, which did not start: two lost disks behind full links, the reserve with two replicas or a long period, crews with a long lead or none, and `up` with rare saves.
- Amending a cluster by its four steps, dropping an input at rest in the final form of the case, and `--follow-clock`.
- Whether the first forecast of a gateway that is cut off is stale, and forecasts with members beside a live run.

## The last build

The audit was repeated on the program of 095ea516, with the machine to itself: 24 trials, with 606 episodes.
They covered 100,835 tick records, 24,810 windows, 7,783 requests for inputs, 171 snapshots, 69 forecasts and 35 amendments. All completed, and none broke a promise of time.
No tick or window was wrong, and no input or saved tick was lost. Two checks objected, and neither was changed:

| objection | verdict |
| --- | --- |
| An observation got 400. | The check is stale. The observation would have erased 57% of the fire, which now needs `erase`. |
| A merge that followed a killed one gave a folder with other contents. | The killed one had left its drafts in `.unfinished-*`. In four repeats that was the only difference. It is K67, and has no test. Exports share a folder without locks, so one cannot tell another's drafts from a dead one's. |

The other 92 cases then ran with one seed, 15 at a time, beside other work: 891 episodes, 360,457 tick records, 73,493 windows and 17,814 requests for inputs.
Again no tick or window was wrong, and nothing was lost. **The crowded host makes these a poor test of time.** One case did not complete, and 24 checks objected:

| objection | verdict |
| --- | --- |
| `reduce=min` was answered | The check is stale: that is now a valid request. |
| A `node` that was frozen through a stop stayed up | K37. |
| A drain of a paused run began a generation | K34. |
| Nine times, a spare was missing or in use | Probably stale, since a rebuild no longer needs one. So **seven cases of single faults and rebuilding objected at their start**, and may have tried little. |
| Two runs on two machines of three stayed halted | The guarantees list both as not promised. |
| After etcd was founded again from one disk, the run waited for over 60 s (two checks) | It waited for `trust-log`, and said so. |
| Eight more of time: gaps of 0.42 and 0.70 s with two replicas, two queries of 1.2 s, an input after 1.9 s, `/readyz` twice at odds with the windows, and no reason in the status after 14.5 s | Not traced. The recorder stalled for 1 to 96 s in those trials. |
| `k27-stop-after-an-alarm` raised no alarm with its altered program, and so did not complete | The case is stale. The run now tells the other build before any replay, and halts. |

Five of the cases that had missed a time ran again on an idle machine, with a new seed. Four held, both with two replicas among them.
**One miss is real, and open:** a gateway that is cut from a worker kept answering 503 to `/readyz`, while a window got 200.
