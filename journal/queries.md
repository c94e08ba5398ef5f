# Queries ride the tick

Workers step in place, so by the time that tick t is published some have overwritten it. A query is therefore bound to
a tick that its owners have not left, captured as they pass it, and released when it is published. Keeping past ticks
in memory was not built: it doubles a worker's state, and memory is the hard limit.

The times below were taken on a 32-core machine with a load average of 65 to 97. Trust only the comparisons.

## Which tick to ask for

Paced, the next one is nearly always right. Unpaced or catching up, workers run ahead of what is published, and say
`late`, with the earliest tick that they still have.

- **A lead shared by all queries**, raised by each `late` and decaying by 0.5% a tick. This was the first design, on the
  guess that a retry is the thing to avoid.
- **No lead.** Every query asks for the next tick. After a `late` it asks for the tick that the owner named, and only if
  it is late again does it add a head start: 1, 3, 7 ticks.

Six clients asked for a sampled window over a whole fire on 4 workers, unpaced, for 5 s; two runs of each, in turn.

| fire | policy | a tick, ms | query p50 / p99, ms | retries for each query |
| --- | --- | --- | --- | --- |
| radius 70 | shared lead | 0.6, 0.6 | 3 / 13, 3 / 11 | 0.08, 0.08 |
| radius 70 | no lead | 0.6, 0.5 | 2 / 10, 2 / 10 | 0.44, 0.42 |
| radius 1,200 | shared lead | 14.5, 13.7 | 28 / 62, 27 / 52 | 0.02, 0.02 |
| radius 1,200 | no lead | 24.7, 14.2 | 23 / 61, 17 / 35 | 0.03, 0.09 |

The guess was wrong. A retry costs a round trip, but a tick of needless lead costs a whole tick, and one owner that is
ahead imposed it on everybody. The second policy is also less code. It has not been compared across a slow network.

A head start is now added only if a tick was published while the late query travelled. Before, a query that two different owners
had passed, or that an owner had no time for, also got one, and in a paced run each tick of it costs 100 ms. The gateway also remembers
which owners are ahead, so that only the first query of a tick is wasted on finding that out.

## Why queries were slow on 80 machines

Under the forecasters' load, p99 was 380 to 1,700 ms there, against about 120 ms on one machine. The gateway could not say where the
time had gone, so it now times [each phase](../docs/operating/monitoring.md#slow-queries). The runs below were on one busy machine, and none has yet been
repeated on real ones.

**The load nearly fills one gateway's link.** It is 171 MB/s of answers, released in one burst after each tick, and those machines send
about 220 MB/s. We capped the link from the gateway to the clients, with 8 workers and light ticks:

| link, MB/s | query p50 / p99, ms | p99 of 256 x 256 windows | p99 of sending |
| --- | --- | --- | --- |
| 660 | 66 / 158, 68 / 160 | 180, 174 | under 25 |
| 220 | 80 / 190, 80 / 187 | 251, 239 | 50 to 100 |
| 200 | 82 / 204 | 291 | 50 to 100 |

The runs at 660 had the noisier ticks, so the table understates the difference. The remedy is more gateways.

**A forecaster's delays add up.** Each sends a query every 200 ms, and not before it has its last answer. A query waits for the next
tick, or for the one after if an owner has passed that. So once ticks take well over 100 ms, or sending takes most of a tick, a query
needs more than 200 ms, and the excess accumulates. With 60 workers on an overloaded machine, 99% of queries waited under 300 ms for their
tick, and the clients' p99 was 2.2 s. With a lag of 1.2 s but no gap over 200 ms, it was 289 ms. Lag does little harm; long ticks do.

**Wrong guess: the limit of 15 ms.** Of about 68,000 queries in each of those runs, owners deferred 3 to 56. A worker that is behind now
captures small windows while it waits for its neighbours, but that is for the tick's sake. Maxima taking turns play no part either,
since the load has none.

**Wrong guess: workers that run far ahead.** A worker may be five ticks ahead of what is published, and its queries wait for all of
them. We had the leader tell the workers how late the last one was, and held them to 50 ms ahead of that. With 60 workers whose steps
were padded to 40 to 65 ms, and one to 85 to 115 ms, p99 was 229 and 308 ms with that limit, and 239 and 262 ms without, in runs side by
side. Neighbours already hold each other back: a worker gains on the slowest only by the difference of their steps for each hop
between them. We removed the limit.

## What "never goes back" means

An answer's tick is at least every tick that was published or answered when its request arrived. Ordering the answers
of overlapping requests too was considered and dropped: holding later answers lets one unreachable worker block every
client, and rebinding the overtaken query lets small queries starve a large one.

## One careless query

An answer holds at most 4 million cells, but if each of 400 owners may send that many before the gateway can add them
up, one request for the whole fire pulls 25 GB. So for a window that could exceed the limit, each owner may at first
send twice its even share. The share is quadrupled only while the total could still fit. That still let owners copy
millions of cells for a refusal, and has been replaced: see [what queries may cost](query-cost.md).

## Thin fronts on a map

Sampling every Nth cell loses a front that is one cell wide, so the map asks for each patch's maxima. Thread CPU time
over 5.0 million hotspot cells, which is one worker's load at full size; the median of 7:

| step | rows | sample, ms | maxima, ms |
| --- | --- | --- | --- |
| 4 | 313,000 | 8.9 | 16.7 |
| 8 | 78,000 | 2.3 | 11.2 |
| 32 | 5,000 | 0.1 | 9.4 |
| 256 | under 100 | 0.02 | 8.0 |

One pass fits in a tick's slack, and ten open maps would not. So the gateway binds only one of any overlapping large
windows to a tick, and more viewers lower the frame rate instead of the tick rate.

## The gateway's threads

Under the forecasters' load on valleys-8m (40,856 queries in 42 s) the gateway used 17.9 CPU s: 2.3 on the machine's
thread, 6.7 on the four that talk to clients, 8.8 on the four that sort and render, and under 0.1 on the one that writes
tick streams and nothing else. All answers of a tick are released at once, so sorting is on their path. Joining 78,000
rows took 2.9 ms with Boost's spreadsort, and takes 1.4 ms with a plain radix sort on dense patch numbers.

Connections first ran as coroutines on strands of one pool. Under ThreadSanitizer, built by clang 16, that crashed: a
coroutine that had moved to another thread went on using the first thread's cache of frames inside Asio, as it would if
the compiler had kept a thread_local's address across the suspension. Each connection now stays on one thread.
