# Trials of rebuilding by default, blame, local links and routing

A model that wrote none of the changes from 7f33610e to bc2b7978 read them, and then tried them on real processes. Most trials used the recorder and checker of `tests/faults`,
so every tick, window and input was judged. The host had 32 cores and a load of 50 to 200, so the gaps are rough. **No answer was wrong, and nothing was lost.**

## Two bugs of the router, both mended

Both are older than those changes. They need a routed machine that has no living hub, such as one with no store whose first worker has left.

| bug | cause | fix |
| --- | --- | --- |
| Draining that worker stopped the ticks for 6.7, 10.3, 4.0 and 2.6 s | Its broken link put every process of the machine in doubt, and only hubs and central ones were greeted again. The rest had to greet first, which they do every 12 s | All are greeted. The same drains then cost at most 0.12 s |
| The run stood still for good, in one of 900 routed seeds | The last resort dialled only machines that have no link by their seats. Two workers of one group, with no hub between them, never met | It dials any process that is out of reach |

Each has a test among `Routers`, which fails without its fix. We could have greeted the rest only on machines with no store, but a store can die together with the first worker.
Seed 510039, which first showed the former, already passed before the fix. So a seed that passes again proves nothing.

## What held

| trial | result |
| --- | --- |
| A second fault as a rebuild begins, 35 times: the heir, a spare, a member of the crew, a store or the leader is killed, frozen, cut off or capped at 0.5 Mbit/s | Three ended in rollbacks, all with the machine of the heir or a spare cut off or capped. Without a cap, the worst gap was 4.7 s |
| One or two workers frozen for 0.15 to 0.6 s, 240 times | 140 rebuilds, no rollback, and no gap over 0.65 s |
| Losses with a pause or a drain | The pause kept its tick. A run that is paused and saved begins a new generation in place of a rebuild |
| Plain `init` on three and four machines | Four keep a spare and rebuild. Three rebuild for a restarted worker, and roll back for a destroyed one |
| Losses in a growing fire, with 64 MiB a worker | The peak that we saw was 48 MiB. A larger fire saved, halted and asked for a seventh worker |
| A cluster file of 115 machines, of which 8 or 11 run, in four groups of seats | Losses, pauses and caps passed. `--as-large` alone does not make the tree follow the seats |
| Two machines capped at 3 and 6 Mbit/s, and the leader killed | Both were relieved, after 12 and 33 s with one replica, and 2 and 5 s with two. No sound machine's share was cut |
| Power cuts, also just after a save to stores of unequal speed | The saved tick and the inputs were kept |
| 2,718 connections between machines, with relays and hubs in use | All that was captured was TLS records. The same check found the unencrypted links on loopback |
| A tunnel from one machine's loopback to another's, with the same addresses and ports at both ends | It stayed encrypted, and each of eight changed bytes broke its link at once |
| 300 random hotspots on AVX-512, AVX2 and SSE2 | Equal to 7f33610e's |
| 2,000 random windows and steps, from workers with mixed instruction sets | Equal to those parts of 7f33610e's whole map |
| Folders of 7f33610e, paused or killed just after a rebuild; `tests/frozen` for 897f3e2 | They went on. A cluster file from 7f33610e's plain `init` still rolls back, and keeps no spare |
| 2,500 fresh seeds with rebuilds, and 1,500 routed ones after the fixes | None failed |

Five of the double faults, the brief freezes, the drains, the two caps and the random hotspots were repeated on bc2b7978.

## What remains

- **An heir behind a hopeless link is chosen again.** Once, at 0.5 Mbit/s, the second attempt made no progress, the rollback used that machine too, and its eviction took 36 s more and a second rollback.
  The gap was 55 s. The same trial on bc2b7978 gave 11 s and no rollback, but the choice of the heir has not changed.
- **A capped worker is suspected again and again.** Up to 119 attempts in one trial were called off because the suspect answered.
- Two of 400 further seeds with `--rebuilds --large-inputs` rolled back, 9300191 and 9300373 at 321a81ea. They look like [the known issue](bugs/bug-large-inputs-on-a-slow-link.md).
- A worker that ran a quarter of the time was not named within 12 s in any of four trials, nor in three with 7f33610e. [That is known on a busy host](bugs/bug-starved-worker-on-a-busy-host.md), so the new rule was not tried on a starved machine.
- The rules of eviction for 32 machines or more were only read.
- By reading: machines that are cloned from one image of a running kernel have the same boot id. A tunnel between their loopbacks that also keeps the source port would not be encrypted.
