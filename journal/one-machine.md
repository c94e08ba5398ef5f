# Flat out on one machine

**The problem.** Unpaced on 24 workers, we took 1.56, 1.49 and 1.84 times the limit on valleys-120m, flash-100m and light-120m,
and the MPI peer finished first even when it saved. [earlier-runs.md](earlier-runs.md) has the figures after all that follows.

**How we looked.** Each worker logged when it began and finished each tick, and we followed the one that finished last. The
machines are 32 virtual AMD cores, on which `ceiling` itself takes from 12.8 to 16.6 s over valleys-120m from one minute to the next.
**Each figure here is one run unless several are given**, so believe only the large differences.

| valleys-120m, seconds | before | now |
| --- | --- | --- |
| the mean worker's stepping | 15.4 | 11.3 |
| the last worker's, beyond that | 2.4 | 3.2 |
| its sockets, meanwhile | 2.3 | 0.9 |
| from the last worker's end to the next tick's start, and taking in mail | 1.4 | 0.4 |
| copying checkpoints | 0.6 | 0.1 |
| in all | 22.1 | 15.9 |

No one thing was the bottleneck, so we took them in turn.

## Mail missed the cache

Posting a letter took 32 ns, a tenth of light-120m. A tile throws 80 embers into 80 of some 400 buckets, and stepping the next
tile drives them all out of the cache. Letters now wait in one list and are sorted 16,000 at a time: 17 ns.

Strips were of two sizes, so walking a parcel of them was a chain of loads from cold memory, done three times. Sides and corners
now have separate parcels. Seven in eight face a tile of the same block, and those are written once, as a finished parcel. The next
tile's strips, letters and mask are prefetched. Blocks are stepped forwards and backwards in turn, so that a tick begins with what is
still in the cache: light-120m took 13.2 and 12.1 s with that and 14.6 without, and valleys-120m showed no difference.

Together with [the kernel's changes](hotspot-kernel.md), one Xeon thread's first 12 ticks of light-120m went from 3.5 to 2.7 s.
**On the 24 AMD cores that gained light-120m nothing we could see** (19.8 and 17.6 s, against 21.2 and 19.7): it is bound by memory
there, and the wait only moved into the kernel.

## A frame cost 30 microseconds at each end

Even when the fire is tiny, a tick lost 1.3 ms to 23 frames each way: TCP on loopback, and waking a core that had halted.

| seconds | valleys-120m | light-120m |
| --- | --- | --- |
| chutes, and staying awake | 17.3, 16.3 | 13.2, 12.1 |
| chutes alone | 18.5 | 16.5 |
| staying awake alone | 18.7 | 14.2 |

A **chute** is a ring of shared memory beside a link (`src/io/links/chute.hpp`). Frames are numbered and are kept for resending, so
it need promise nothing: what does not fit takes the socket, and if the link breaks the chute goes with it. The protocol does not know of it.

**Staying awake** gained more than the waking costs: the mean worker's own stepping got about a tenth faster. We suppose that a
busy virtual core stays where its cache is. A worker spins only while it waits for neighbours in an unpaced run, for 30 ms at most, and only
if the machine has more cores than workers. The yardsticks spin too.

Chutes are counted in both ends' resident memory. With them a paced valleys-120m held 3,564 MiB of the 3,440 allowed, and a
worker passed a limit of 64 MiB. They now come out of `--worker-memory`, and a paced run, which has time to spare, does not use them.

## Checkpoints held up the busiest worker

With no period there was no curfew, so chunks left while a worker stepped: its sockets took 2.0 to 2.3 s with checkpoints and 1.2
without. Now they leave while it waits, and during a step only if they have fallen behind. Fresh pages are touched while it waits too.

At first "behind" meant only that a second chunk was due. With `--checkpoint-every 60` that is over 5 s, after which a worker calls its
stores silent. So a lone worker, which never waits, gave up eight checkpoints in a row and saved none. A chunk now waits a second at most.

## Half the cores are slow, and it is a different half each second

A core is 1.7 times slower while its other hardware thread works. [We had learnt](balancer-noise.md) not to chase that, since a
spell was over before a move could answer it. Cores that never sleep keep their spells for longer: a worker's speed correlates 0.55 to 0.75
with its speed 8 ticks before, where it was 0.11.

| a tile is charged at its worker's speed in | valleys-120m, seconds | moved, GB |
| --- | --- | --- |
| the slow end of the last 160 ticks | 18.4, 17.7; 17.6, 17.3, 18.1 | 1.2 to 1.6 |
| the slow end of the last 1,000 | 16.8, 16.8 | 1.3 to 1.4 |
| **the last 4 to 8** | 17.4, 17.4; 16.6, 16.2, 16.7, 15.8 | 1.5 to 2.4 |

A semicolon parts two machines. So an unpaced run on one machine follows the last 5 ticks. Across machines a move costs more and comes later.
Pinning workers to cores changed nothing (18.3 and 17.3 s), nor did a shorter lead with a tighter tolerance (17.4 and 17.5).

## What it broke

The paced gap's p99 rose from 110 to 128 ms, and one gap reached 201. The late worker had stood still for 35 to 58 ms outside its
step, and it was a different worker each time. Linux doubles a process's table of descriptors at 64, 128, 256 and so on, and if the process has
threads it waits for every core to pass through the scheduler. The chutes' descriptors had pushed workers over a boundary in
mid-run. Each process now sizes its table at the start, and the p99 was 119, 111 and 114 ms. The same stall awaited any worker that met
enough new neighbours, with or without chutes.

## What is left

The last worker still steps for 1.3 times as long as the mean, and only sharing tiles within a tick could mend that. We did not build it.
Copying a tile out and back would cost its owner an estimated 10 microseconds, and most tiles take 15 to step. Stepping it in place
needs every worker to map the others' memory, after which one worker's fault is no longer its own. The digest is 5% of a worker's time,
and a hash of our own might halve that; we kept XXH3.
