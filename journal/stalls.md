# Relaying round stalled links

## The problem

On cloud machines, one path between two machines often stalls for 250 to 350 ms while their other paths are well. We count about 160
such stalls in a 90 s run on 80 machines. Lockstep spreads each wait to everybody. Without relays, `storm-2b` to tick 450 has 53 gaps over
200 ms there.

A frame has an identity, and a repeated one is dropped, so it may safely come by any route. The question is who decides to send a copy.

## The first design: the receiver asks

Up to commit c836766, a worker whose frames were overdue sent a resend request through two neighbours, every 20 ms. Reports always took
two ways, and took three more when they were late. That worked on 80 large machines. It collapsed on 300 one-core machines, which were
34 s behind at tick 140 with 68 late gaps. A receiver cannot tell a stalled path from a sender that is late, and in lockstep most waits are
for a late sender. So the worker that held everybody up was also asked by 80 neighbours for frames that it had not yet made.

## The design that we chose: the sender decides

The sender's kernel knows whether the path is at fault. A peer's kernel acknowledges bytes whether or not its process is busy, so
unacknowledged bytes (`SIOCOUTQ`) mean a bad path and never a late peer. A worker that is still stepping has finished no tick, and so
has nothing to relay. There are no requests, and reports take a second way only by the same rule.

| rule | why |
| --- | --- |
| a link is stalled once it has owed acknowledgements for 40 ms | delayed acknowledgements and a busy core explain shorter waits |
| the first copy waits until 60 ms after the step, or until 15 ms before the next tick is due | most slow peers catch up by themselves |
| no stall is reported while several links are queueing | the worker's own link is then the bottleneck, and copies would add to it |
| a relay drops a copy unless its own link to the target is clear | otherwise the fault is at the target, and copies would add to its backlog |
| copies may add an eighth to the frames' bytes, with five seconds of savings | behind a capped link every path looks stalled |

We did not build a third design, in which the relay decides. It needs every frame, or a notice of it, to be sent twice in healthy ticks too.

## What we measured

Each row is one paced run with TLS and checkpoints, and every tick was right. Differences of one or two late gaps are noise.

| 300 one-core machines, `storm-600m` | ticks | gap p99 or worst, ms | over 200 ms | worst lag, s |
| --- | --- | --- | --- | --- |
| the receiver asks (c836766) | 140 | p99 785 | 68 | 34 |
| the sender relays after 20 ms of silence; 143,000 relays | 400 | p99 215 | 6 | 2.4 |
| no relays | 400 | p99 296 | 9 | 0.4 |
| after 20 ms, and only if the peer's marker is missing too | 280 | 232 | 4 | 1.35 |
| after 35 ms, adapting to the link, with the same condition | 280 | 181 | 2 | |
| after 60 ms; 14,000 relays | 280 | 177 | 1 | 0.3 |
| no relays | 280 | 217 | 4 | |
| **the rules above (038d566)**, three times, on another set of machines | 900 | p99 186, 189, 199 | 1, 6, 7 | 1.5, 0.3, 1.2 |

| 80 five-core machines, `storm-2b`, forced moves and queries | ticks | over 200 ms | p99, ms | worst, ms |
| --- | --- | --- | --- | --- |
| the receiver asks (c836766) | 560 | 0 | 134 | 182 |
| no relays | 450 | 53 | 400 | 415 |
| after 60 ms of silence | 560 | 1 | 156 | 204 |
| after 25 ms | 560 | 1 | 142 | 225 |
| after 40 ms | 900 | 1 | 137 | 213 |
| after 50 ms, twice | 900 | 4, 2 | 167, 155 | 227, 220 |
| also while links are queueing; it fell 5 s behind | 900 | 5 | 182 | 286 |
| with 8 MiB of savings, three times | 900 | 7, 4, 8 | 193, 159, 193 | 2,305, 246, 466 |
| that, and for links that lag as well as silent ones | 900 | 3 | 143 | 260 |
| the same without a limit on copies | 900 | 1 | 132 | 288 |
| with 16 MiB of savings and the later first copy, three times | 900 | 2, 5, 0 | 140, 148, 129 | 1,077, 802, 155 |
| with 64 MiB of savings, and repeats spaced by their size, three times | 900 | 0, 1, 0 | 127, 129, 128 | 161, 207, 158 |
| **with five seconds of savings (14ffe71)** | 900 | 0 | 133 | 186 |

**On 80 large machines the new design is about as good as the old one.** Its gain is that one build also keeps the tick on 300 small ones.

The gaps of 600 to 1,077 ms with 16 MiB of savings all involved two machines, which stopped answering altogether a few minutes later. We
suspected the small savings as well, and raised them. The runs cannot separate the two causes, since those machines were then replaced.

## Wrong guesses

- **"A kernel acknowledges at once, so 20 ms of silence is a stall."** On a one-core machine whose tunnel shares that core, it is common. The
  143,000 copies made the run later than no relays did.
- **"The sender's rule needs no limit."** With one machine capped at 200 Mbit/s, the copies for it filled its link. The run fell 57 s behind, with a gap of 5.7 s.
- **"A fixed amount of savings fits all."** A busy worker spends 8 MiB on one stall, and a 4 Mbit/s link needs 16 s to carry it. The savings now follow the worker's traffic.
- **"A lower priority for the workers lets the tunnel acknowledge sooner."** It made no clear difference at either size.
- **"Two workers always have a neighbour in common."** A spare that has just joined may have none that both can reach, and a black-box trial with several cut paths halted.
  Any worker is now tried after two seconds. Trying them after 250 ms sent a frozen machine twice as many needless copies as its test allows.
- **"Credit may be owed without limit."** A copy of 2 MB of tiles put a quiet worker 8 s in debt, and each relay that failed cost that again. The same trial still halted for
  up to a minute, in one run of six on a busy host. A silent path now waits at most two seconds for credit.
- From the first design: neither pinning the workers nor CUBIC in place of BBR helped.

## What is left

Most of the remaining late gaps are one receiver that waits 110 to 190 ms for one sender, at the end of a long step. Relays cannot hide a machine
whose every path stalls, or a stall between the leader, a gateway and its client. The same goes for a machine that is itself slow for a moment. Those need replicas.
