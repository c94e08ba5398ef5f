# No tick waits for a link to be dialled

## The problem

The table changes in almost every tick, so among 300 workers some pair of neighbours is nearly always new. Its link was dialled by its first
frame, on the tick's path. A TLS handshake costs each end about a millisecond, and a worker that starts afresh somewhere gains a hundred
neighbours at once. On the cloud machines that we use, the first packet between two machines can also take over a second.

## Options

All on 300 one-core machines with TLS and checkpoints, `storm-600m` to tick 400, paced. Each row is one run, and all had the first, too eager,
version of the sender's relays ([stalls.md](stalls.md)).

| | gap p99, ms | gaps over 200 ms | worst lag, s | connections of a worker |
| --- | --- | --- | --- | --- |
| dial new neighbours when their epoch is sealed | 602 | 30 | 9.5 | 530 |
| that, and keep a link to every worker in the roster | 215 | 6 | 2.4 | 620 |
| default options, so with spares, dialling only at the seal | 401 | 15 | 2.7 | 362 |
| default options, with links to the spares too (later relays; to tick 280) | 167 | 1 | 0.1 | about 617 |

We did not build a third option, in which a move waits until its links are up. It would delay the relief of a growing fire by a round trip through the
leader and a dial, which here can be seconds.

## What we chose

A worker keeps a link to **one worker on every other machine**, and dials its other neighbours when their epoch is sealed. The spares are listed in
the log for this purpose, and a spare is not called until it reports that it has dialled everybody.

We had wanted a worker's connections to stay within three times its neighbours. With about 80 neighbours it now has 610, which is over seven
times. The first row shows why we accept that: a growing fire makes most pairs neighbours within a minute, so dialling on demand ends with 530
connections anyway. The rule is for each machine, and not for each worker, so four workers on each of 1,000 machines do not need 8,000 connections each.

On 80 five-core machines the mechanism makes no difference that we can measure. Without it, `storm-2b` to tick 450 had a p99 of 164 ms and no late gap. It did no harm there.

## Wrong guesses

- **"Half a second of lookahead is enough to dial."** It is for a handshake, but not for these machines' first packet.
- **"A new worker can join at once."** In the simulator, 340 markers then waited for its links.

## Their memory

A TLS connection took about 34 KB on the real machines, and about 21 KB on loopback. Most of that is OpenSSL's own state, since an idle link keeps no buffers.
A plain one takes about 2 KB. The memory budget allows 38 and 6 KiB, which includes the kernel's socket, for two connections to each peer that the worker keeps warm.
The headroom covers 4 MiB of that, and the rest comes out of the room for tiles. [control-plane.md](control-plane.md#a-workers-connections) has the totals.

A worker learns of the other machines from the schedule, so a run's first table is cut before this is set aside.
