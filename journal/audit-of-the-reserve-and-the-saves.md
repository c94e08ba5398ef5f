# The audit of the reserve and the saves

This is model-written, by a tester that did not write the code. Recorded clients used real clusters, with TLS and a network namespace for each machine, while
processes failed. Each record was then checked against `reference` and the guarantees. The host's load was 50 to 390 on 32 cores, so **no promise of time was judged**.

## What was promised, and what held

| promise | trial | result |
| --- | --- | --- |
| Nothing shows before its tick is due (guarantee 6). | Seven runs, with periods of 10 ms to 3 s and leads of 0.013 to 5 s. Each had kills of a worker, the leader and the gateways, freezes, a pause, a drain, and a stop or SIGTERM. | Broken once; see below. |
| Whole-grid answers are `reference`'s, through moves, drains and freezes (1, 6). | The same, and four storms of random faults. Both models, with one replica and with two. | Held. |
| Pauses, stops and inputs mean what they did (10). | The same, and one run with a period of 60 s. | Held. |
| Each chunk of a saved tick is on three stores (8, 34). | Power cuts at four moments of a save, with 3, 4 and 5 stores, and one replica or two. After each, `snapshot --stores` was run without each pair of stores. Once, a writer or a store also failed as each save began. | Held. With three stores, the lone store's snapshot was checked for missing chunks, but not for its tick. |
| Damage is found and repaired (14). | Two copies of each compressed chunk were damaged or cut short. Then came `verify`, `snapshot --stores`, a restart and exports. | Held, with one replica and with two. |
| Versions stay within `--worker-memory`, and halt nothing (28). | Fires that grow up to ninefold in a tick, some with an ember from each cell, and leads up to 5 s. | Held: the peaks were at most 91% of the limit. Six fires that were too large halted. Three of those were run on the build before, and halted too: at the same tick, five ticks sooner and one later. |
| Old folders go on. | d4218dbd's runs of both models were killed, and resumed with `--force-upgrade`. | Held. |

Not tried: a stall shorter than the reserve (26), replicas that differ (32), a checked upgrade, a lost zone as such, and saves on full links.

## What broke: a new leader published a tick early

With a period of 3 s, the leader was killed, restarted, and led again within 100 ms. It published the next tick 2.3 s early, and began a new pace from there.

Reports [carry the pace](two-cursors.md) to prevent that. But the worker added it in `advance()`, and a real host also sends straight after `handle()`, which is where
most reports are made. The simulator always calls `advance()` first, so its checker saw nothing. The pace is now added in both.
A unit test fails without that. Six kills of all the coordinators did not show the bug again, even on the unmended build: a report must reach the leader before any heartbeat.

## What is as it was, but may surprise

**A rollback makes every tick that may have been published due at once.** With a period of 60 s and a lead of 5, workers that were killed 4 s before a tick
brought it forward by 3.8 s, marked `replay`, and the pace with it. After a power cut, 15 to 19 ticks of 200 ms came at once. d4218dbd has the same rule, but a longer lead makes it larger.

**A large window waits for the next tick once that is sealed**, though the published one is still kept. With a lead of 5 s, one waited 4 s.

## Checks that were wrong

- A reserve may exceed the lead by up to a period, since a `resume` that overtakes its `pause` puts off the pace.
- The pace may gain on the clock across a rollback, as above, so it is compared only within a generation.
- `stop` cancels a pause, as documented, so the trial of damage now ends its run with SIGTERM.
