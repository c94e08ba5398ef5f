# What grew on the leader's thread

**Problem.** The leader seals ticks and looks after the stores on one thread. Several of those chores scanned every chunk or every store, up to thousands of times a second.

`leader_bench` times them with 1,000 stores that exist only as heartbeats, and two manifests of 4,700 chunks, as at 2 billion cells. The figures are processor milliseconds,
from three runs of each build in turn on a busy machine.

| work | before | after | change |
| --- | --- | --- | --- |
| the answers to a roll call | 40 to 43 | 1.8 to 2.6 | they are counted once in each review, and not at each answer |
| counting copies with no news, eight times a second | 2.9 to 4.9 | 0.4 to 0.6 | a chunk with all its copies is left alone until one of its stores has news |
| the same while most stores are silent, as in a cold start | 130 to 233 | 0.5 to 1.1 | every chunk kept a set of all the stores to ask; searches now await about 1,024 answers in all |
| an entry that changes no chunk, such as a checkpoint's order | 14 to 26 | 0.1 | chunks are listed anew only when they change |
| taking in a manifest | 11 to 15 | 2.4 to 4.2 | a merge of sorted lists; a store's assignment is made when it asks |
| telling every store its chunks, over 1,000 heartbeats | 5.6 to 7.3 | 7.3 to 14 | the price of that |
| replacing a third of the stores | 2,900 to 4,900, in 337 entries | 13 to 25, in 5 | lost stores are retired together, in under a second in place of 42 |

With 42,000 chunks, as at 20 billion cells, taking in a manifest took 48 ms, and replacing a third of the stores 713 ms over 23 entries.

These were computed from the code, and not timed:

- **Asking whether the run is over** was 2,000 messages a second at each coordinator. A machine's roles now ask only while their `node` has no word from a gateway, or is leaving.
- **Each store that starts** withdrew the leader's trust and changed the roll call's number, so a steady stream of them kept it from sealing. In a large cluster a new process is now left aside
  for up to 500 ms, as if its heartbeat were late, and shares the next call.
- **A manifest** took 5 transactions at 2 billion cells and 44 at 20, with no seal between them. It is now spread over entries of 768 chunks, each of which also seals. Staging it under keys of its own, as a base is,
  would have needed a second kind of value in the hashes, the scrubber and the standby's reads.
- **Blame for a slow upload** scanned all the parts at each heartbeat, and one unproven copyset excused every worker. It now looks at the worker's own copyset.

## What still grows

By reading, none of these delays a seal at 1,000 machines and 2 billion cells: nothing is due while the first is sent, and the last does not arise.
The updates for spares were missing from this list, and [are now shared](one-core-costs.md#what-would-have-shown-only-at-1000).
Each review also passes over all workers and stores several times. With 256 `node`s on a busy host and a tick a second, the leader's loop took 94 to 109 ms a second, and no function over a tenth of that.

- With over about 400 KB of inputs, a restart goes from the leader to each worker: 82 MB for 1,000, once in a rollback.
- A store's heartbeat lists every chunk that it lacks. That is a few dozen, unless a few lasting machines serve very many others.
- From about 7 billion cells every checkpoint also rewrites the log's base, though in parts between the seals.
