# Patient saves and computing ahead, on real machines

## The questions, written before the runs

The rigs on one machine have no tunnels, no cold links and no hosts that stall, and hold a sixteenth of the full size.

1. Does `storm-2b` keep within 0.6 s of its schedule on the target's 400 cores, with a saved tick under 20 s old? Is every gap under 110 ms? This needs 50 machines of 8 cores.
2. The same on 25 of them, where d4218dbd fell 43 s behind, and with two replicas on 80.
3. Is every gap of `fire-2b` under 110 ms on 8 of them?
4. What does the lead gain by itself? `--lead 0` answers that.
5. On 300 one-core machines, what do a tick's loop, packets and other work cost now, and how far behind does `storm-600m` fall? Links go cold only above 256 machines.

d4218dbd and the bare lockstep take turns with the new build on each set.

The first runs showed a regression, and raised these, again written before the machines were borrowed:

6. Which change makes a late tick of `storm-2b` 20 ms longer than in d4218dbd? The suspects are tightening on the loop's thread, the allowance for queues, the smaller frames, the later poll of links, the lead and the saves' floor. No rig on one machine shows it.
7. Is it gone once those are mended?

## The answers

1. **Not reliably.** On 45 machines, `storm-2b` was 1.8 and 0.44 s behind at worst, where d4218dbd was 8.0. Its worst gaps were 343 and 274 ms, and **the saved tick was 42 s old**.
2. Not run. Finding the regression took the time.
3. **In one run of two.** The worst gaps were 419 and 104 ms.
4. With a lead the queries' median was 12 and 19 ms, against 50, and 3 and 5 gaps were over 200 ms, against 12. Its gain in lag is within the hosts' noise.
5. **No gain shows.** The loop takes 13 ms against 14, and the run was 21 s behind twice, against 24 and 13. Its worst gaps and its saved tick were worse than d4218dbd's.
6. Tightening on the loop's thread, and the smaller frames. Two costs of memory, which we had hardly suspected, made runs late too.
7. On machines of 8 cores, probably. Only two runs show it, in a quiet spell.

Every tick of every run was right, and nothing rolled back. The machines share their hosts, their tunnels use their cores, and their processors differ by up to a factor of two.
**One program's lag varies more than any change gains**: d4218dbd's was 3 to 17 s on one set within half an hour. Runs of `storm-2b` and `fire-2b` had the forecasters, a live input each second and a forced move every 30 s.

## The regression

These are all the runs of `storm-2b` on the first set, in order. "Hasty" has no allowance for queues. The best 43 leave out five machines whose hosts took 1.3 to 2.6 cores, and two more.

| | gap p99; worst, ms | worst lag, s | oldest saved, s |
| --- | --- | --- | --- |
| 50 machines: c9fab6a1, to tick 450, to warm up | 334; 367 | 7.4 | 39 |
| c9fab6a1 | 291; 418 | **23** | 51 |
| d4218dbd | 417; 2,330 | 26 | 54 |
| c9fab6a1, `--lead 0` | 326; 832 | 11 | 41 |
| the best 43: c9fab6a1 | 303; 382 | **20** | 51 |
| d4218dbd | 208; 325 | 5.1 | 59 |
| hasty; it was ahead for over half of the run, until one machine went bad | worst 6,400 | 25 | 40 to 60 |
| c9fab6a1 | | **16** | 40 to 60 |
| hasty, `--lead 0` | | 9.7 | 40 to 60 |
| d4218dbd | | 2.6 | 40 to 60 |
| the bare lockstep on 36: 33 ms a tick | 71; 112 | | |

The last four runs lack figures, since we gave the machines back before we saw that the timing client's files had not been fetched.
A late tick took 65 to 80 ms beyond its busiest step, against 45 to 50. There were 260,000 messages on a worker's tick lane, against 170,000.

## Racing the suspects inside one run

Whole runs could not tell six suspects apart in that noise. So all workers drew each switch anew for every ten ticks, from the tick's number. A period of 70 ms kept the run behind, so that a gap was a tick's cost.
We fitted the mean gap of each ten, from tick 300 on, to the switches, with a level for each hundred ticks. Each race is two runs on a second set, of 48 machines and then 45. The switches are on the branches `real-exp` and `real-exp2`.

| by itself | a late tick, ms, with its standard error | |
| --- | --- | --- |
| **tightening on the stepping threads**, not on the loop's | **−21 ± 6** | kept |
| no tightening, against the loop's | −11 ± 5 | |
| no tightening, against the stepping threads' (second race) | +7 ± 4 | so tight frames do gain |
| **messages leave from 640 KiB**, not 320 | **−6 ± 4**, and −6 ± 4 in the second race | kept. The busiest step is 4 to 5 ms shorter |
| from 1,280 KiB, not 320 | 0 ± 4 | |
| no allowance for queues, which by then spared silent paths | +2 ± 4 | |
| links are polled after 5 ms, not 15 | +1 ± 4 | |
| no pinning for queries while a worker waits | +6 ± 4 | |
| no floor for saves | −8 ± 4 | too high, since the other ticks make up for it |
| no uploads during the step; only during it | +9 ± 5; +3 ± 5 | |

The loop has one thread, and a tick's frames all pass it in a burst. The sent log keeps the tight copy, so the loop also took that memory's first touch. It had over 200,000 page faults in a run in which it tightened a third of the ticks, against 25,000.

## Two costs of memory

These are all the other runs of `storm-2b` on the second set, in order. "Half mended" has the two changes above. The first three are on 48 machines. The rest leave out the three whose hosts had taken most, but others then went bad.

| | gap p99; worst, ms | gaps over 200 ms | worst lag, s | oldest saved, s | queries' p50; p99, ms |
| --- | --- | --- | --- | --- | --- |
| not mended, to tick 500, to warm up | 201; 235 | 6 | 2.4 | 26 | 20; 377 |
| d4218dbd | 256; 691 | 28 | 9.7 | 68 | 82; 652 |
| no tightening, 640 KiB, hasty, and links polled and read as before | 299; 499 | 23 | 6.1 | 41 | 23; 561 |
| half mended | 266; 363 | 28 | 5.3 | 42 | 30; 426 |
| d4218dbd, which evicted a machine | 270; 490 | 48 | 17 | 81 | 102; 706 |
| half mended, `--lead 0` | 256; **1,565** | 14 | 2.5 | 41 | 77; 1,548 |
| half mended, with half the saves' floor | 258; 527 | 23 | 6.0 | 65 | 63; 411 |
| half mended | 250; 407 | 31 | **10.0** | 51 | 41; 473 |
| d4218dbd | 257; 367 | 24 | 7.1 | 66 | 78; 498 |
| half mended, `--lead 0` | 245; **1,540** | 15 | 11.1 | 52 | 76; 1,118 |
| half mended | 292; 403 | 30 | **8.3** | 53 | 22; 658 |
| d4218dbd | 293; 397 | 26 | 3.0 | 54 | 65; 462 |
| half mended, `--lead 0` | 218; **1,474** | 11 | 1.8 | 40 | 55; 1,158 |

After the first pair we thought that the regression was gone. The next two pairs showed that it was not.

- **Pages that went back at once.** In every half-mended run with a lead, TCP's retransmissions rose five- to tenfold for about 10 s, and in three of the four, ticks then took 140 to 200 ms. That began about 12 s after the run had lost its lead.
  It is when the pages of the versions, which are up to seven copies of 400 MB, count as idle and are returned. These guests report free pages to their hosts. We inferred the cause from the timing, and did not trace the hosts.
  Now 128 MiB or a sixteenth goes back every 12 s, whichever is more. A worker that catches up also finds its pages still warm. Near its memory limit, all go at once as before.
- **A step beside a snapshot, on cold pages.** Without a lead, each run had a gap of 1.5 s. In the two that we looked into, it was the step after a save's tick, which copies all 400 MB of tiles. The rule against cold copies had covered only early steps.
  Now such a worker packs its chunks first. No test covers this, since the simulator has no cold pages.

## After the mends

These are all the runs of c476ac7a on the same 45 machines, in order.

| | gap p99; worst, ms | gaps over 200 ms | worst lag, s | oldest saved, s | queries' p50; p99, ms | a machine's retransmissions | most cores that a host took |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c476ac7a | 187; 343 | 5 | 1.8 | 43 | 19; 357 | 259 | 0.7 |
| again | 163; 274 | 3 | 0.44 | 42 | 12; 196 | 271 | 0.5 |
| d4218dbd | 314; 390 | 43 | 8.0 | 53 | 70; 567 | 526 | 1.4 |
| c476ac7a, `--lead 0` | 216; 348 | 12 | 5.2 | 55 | 50; 303 | 324 | 1.3 |
| the bare lockstep on 36: 26 ms a tick | 55; 69 | | | | | | |

- **The hosts were quieter in the first two.** In the half-mended runs with a lead they took up to 1.1 to 2.5 cores, and a machine retransmitted 590 to 670 times. So not all of the gain is the change's. The long burst of retransmissions is gone, though both runs lost their lead.
- While a worker is ahead, its mean step is 42 to 52 ms, against 33 to 38. Versions cost it about a third, where [one machine showed 13%](versions-of-tiles.md#making-them-cheap).
- The saved tick is old because each save takes its whole floor, about 20 s, and the one before stays the saved tick meanwhile. Half the floor made it 65 s, and no run visibly faster.
- The loop still takes 28 to 30 s of a run, against 25 to 27. No function has over an eighth. Walking the batches' headers is about a tenth, of which the walk in `Inbox::weight()` holds up each tick.

### The fire on 8 machines

| `fire-2b` | gap p99; worst, ms | worst lag, s | least; median reserve, ms | oldest saved, s | queries' p50; p99, ms | what the hosts took |
| --- | --- | --- | --- | --- | --- | --- |
| c9fab6a1, on the first set | worst 365 | 0.4 | median 624 | 22 | | 3 cores of one head |
| c476ac7a | 205; **419** | 2.0 | −2,029; 628 | 28 | 24; 518 | 2.1 and 1.1 cores of two workers |
| again | 102; 104 | 0.005 | 194; 634 | 13 | 36; **5,571** | 0.9 and 0.8 of two workers, and 1.3 of a client's 4 |

In the last, the workers once took 247 ms over a tick, and the client saw nothing of it. Its slow queries were probably that client's own, since no phase at the gateways had a p99 over 500 ms.

## On 300 one-core machines

These are all the runs of `storm-600m`, in order, with default options and no queries. Three machines of 4 cores were the heads. "No dozing" is `real-exp2`, which also lacks the two changes for memory and a few others' later fixes.

| | gap p99; worst, ms | worst lag, s | oldest saved, s | evicted | the loop, ms | packets | MiB sent | busy outside the step, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 248da3e5, to tick 330, to warm up | 264; 549 | 2.2 | 15 | 0 | | | | |
| 248da3e5 | **495**; 971 | **21** | 39 | 4 | 13.2 | 124 | 0.96 | 46 |
| d4218dbd | 372; 488 | 24 | 26 | 7 | 14.9 | 122 | 1.12 | 48 |
| no dozing | 506; 2,053 | 29 | 42 | 6 | 13.5 | 121 | 0.99 | 47 |
| 248da3e5 | **357**; 967 | **21** | 36 | 7 | 12.6 | 108 | 0.92 | 42 |
| d4218dbd | 280; 488 | 13 | 25 | 3 | 13.9 | 111 | 1.05 | 43 |
| no dozing | 237; 424 | 4.6 | 36 | 2 | 11.4 | 105 | 0.91 | 39 |
| the bare lockstep on 256: 44 ms a tick | 127; 261 | | | | | | | |
| the targets | 170 | 1 | | | 4 | 55 | | 14 |

The last four columns are for one machine and tick, from tick 350 on. The last is the whole machine's busy time, with its tunnel and our meters, less the 10 to 11 ms of the worker's other threads.
The earlier figures of 10 ms, 94 packets and 28 ms are from another set, so compare only these rows with each other.

- **All three targets are missed by far.** The loop takes a tenth less than d4218dbd's, where [the rig](frame-cost.md) had shown a quarter. The bytes are 13% fewer, and the packets the same.
- **The new source is no better here, and may be worse.** Its worst gaps were twice as long, and its saved tick 11 s older. We did not look for the cause. The race inside one run is how we would.
- **Dozing shows no gain**, in the loop's time or in the lag. By the rule in [its journal](frame-cost.md#the-rig), `SocketSet` has since been deleted.

## Wrong guesses

- **"It is the allowance for queues."** Relays had fallen from 7,056 to 2,146, and single paths stalled for 250 to 390 ms. But a build without it was as late.
- **"The loop's seconds will show it."** Processor time less stepping put the loop at 24 to 29 s against 18 to 20. Read from its own thread, it was 29 against 25 to 27, and hardly changed with the mend. What counted was when it worked.
- **"Uploads should keep out of the step."** That made ticks longer, if anything.
- **"Leaving out the bad machines makes a quiet set."** Others took their place within two runs.
