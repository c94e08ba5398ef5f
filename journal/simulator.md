# What the simulator found

## The problem

The faults that matter fall between two steps of a protocol, and a test on real processes meets each such moment once in
a long while and cannot repeat it. Every role is a state machine without I/O, so a simulator can run the production code
under one seed (`tests/simulation/`). A seed costs 0.09 s of one core, and 2,000 are part of `make test`.

Each seed draws its own subset of the faults, since a rare path often needs a common fault to be absent. A third of the
seeds with faults also strike a process at the very moment that it notes a step. Each seed runs in a process of its own,
so a crash is reported like any other failure.

## Bugs in the product

None of them gave a wrong answer. They cost progress, or a needless rollback.

| what happened | why | the mend |
| --- | --- | --- |
| A worker waited for ever to load the saved tick. It was most of the 33 stuck runs in 3,000. | Its load order named a store's address, and the store came back at another. | A worker that has tried all of a chunk's stores asks for a fresh order. |
| Short of memory, a run rolled back 2,497 times and never halted. | Overflows alternated between two ticks, and each reset the count of attempts that should have ended in "add workers". | Attempts are counted by the tick that they restart from. |
| A healthy run was rolled back onto one new worker. 2 seeds in 8,000. | The leader was cut off from everybody but etcd and a machine that had just joined, and took the rest for dead. | Nobody's silence counts while no quorum of stores is heard. |
| A paced run stopped for good after its first tick. 1 in 8,000. | The leader that published it died before telling anybody the pace, and its successor set the pace only on publishing a tick. | A leader that finds workers waiting for a pace sets one. |
| Stopping a worker that had just started cost a rollback. 1 in 8,000. | A worker that knows no leader exits at once, but the leader had heard it and given it tiles. | A generation starts only on workers that have heard a leader. Our first mend had the worker wait half a second, and another seed got round that. |
| An input to a finished run was never answered. 2 in 8,000. | Inputs were refused only while an entry was drafted, and none was. | A finished run refuses at once. |

After these, 15,000 fresh seeds passed. In them the rarest steps were rehoming a lost store's chunks (68 seeds), a
worker's overflow (129), a halt for memory (200) and a damaged witness (420). The one step that no seed reaches is the
refusal of an upload that arrives damaged, since simulated links do not flip bits; a unit test covers it.

## What it showed to be beyond the design

etcd going back was noticed only if somebody remembered, and in five of 2,000 seeds nobody did: four answered a query from
an older tick, and one published a tick differently. Runs also stayed halted with half of their stores gone, or waited for a
lost store that might have had a chunk. We first narrowed the faults to avoid all three, which was the wrong thing to do.
They are as wide as they were again, and [witness.md](witness.md) has the mend.

## Where the simulator was wrong

Most of the first failures were the checkers' own. They demanded copies of empty chunks, which are not stored; called it
a rollback when a resting run starts a generation that replays nothing; refused an answer from the tick just loaded that
names the new generation's first epoch; forgot that the host syncs a store's folder when it starts; and destroyed the
last listed copy of an archive because a deposed leader had left another where nobody would look. A later
check of these changes ([replaced-tests.md](replaced-tests.md)) found that the answer's epoch was the product's fault after all.

## Planted bugs

`tests/simulation/planted/run.py --table` plants each in a copy of the tree. `alarm` is the product's own halt; the last column is
with the leader's checks taken out too, where what is left of `alarm` is the workers' own invariants.

| bug | caught by, in so many of 500 seeds | without the leader's alarms |
| --- | --- | --- |
| A store says "synced" when it has only begun to write. | saved 42 |  |
| A leader never compares its log with what others have seen. | progress 9, in-order 4, amnesia 4, replay 1, inputs 1 |  |
| After a rollback, queries do not wait for the replay. | in-order 183 |  |
| A frame that is sent again after a broken link is applied again. | alarm 17 | alarm 14, replay 2, exactly-once 1 |
| A worker drops a frame that arrives a tick early, all but its marker. | alarm 186 | exactly-once 92, replay 76, state 10, whole-answer 4, alarm 3 |
| A worker is taken for dead after 0.8 s of silence. | no-rollback 2 |  |
| An input is acknowledged when the leader accepts it, before etcd has it. | inputs 105 |  |
| After a rollback, an input may be bound to a tick that has been published. | alarm 54, replay 1 | replay 55 |
| A checkpoint leaves out the last parcel of the messages that are on their way. | alarm 485 | replay 109, exactly-once 39 |
| A chunk counts once one store has synced it. | saved 290 |  |
| A leader whose write is refused compares with the new head and writes anyway. | fencing 65, progress 1 |  |
| Frames are not sent again after a broken link. | healthy, since the worker that waits is now evicted |  |
| A worker answers a query that comes late from the tick that it holds. | whole-answer 186, in-order 2 |  |
| An input is acknowledged before the stores have witnessed it. | inputs 327 |  |
| A new gateway's status names the highest tick that it happens to know of. | in-order 26 |  |
| A worker that cannot reach the stores keeps its tiles. | progress 8 |  |

This found a gap in the product's defences. In its first run, the dropped frame gave **wrong ticks with no alarm** in 9
seeds. The ledger counts messages, so a frame of nothing but shipped tiles could vanish unseen. Reports now carry the
digest of the tiles that a tick began with, which must be the digest that the tick before ended with. It costs nothing,
as the sum was already kept, and the table above, made afterwards, has no such seed.

Three bugs were added once single members of etcd could [rot](etcd-rot.md):

| bug | caught by, in so many of 500 seeds | without the leader's alarms |
| --- | --- | --- |
| The log's base image is read from etcd without checking its hash. | inputs 6, invariant 4, alarm 3 | inputs 6, invariant 4, replay 2 |
| A coordinator believes the first member of etcd that answers with a sound head. | alarm 38, whole-answer 1 | alarm 38, whole-answer 1 |
| A damaged member of etcd gives up its vote while another is away. | rot 16 |  |

The bugs were patches at first, and nothing ran them, so one had stopped compiling unnoticed. Each is now a piece of code and its
replacement, with no file name or line number, and `make test` fails if the code is no longer there. CI plants them all. It stops each
sweep at the first seed that the named checker fails, and replays that seed without the bug, to show that the bug is the cause.
That took 2 min 35 s with 16 jobs and a warm ccache, on a machine with a load of 57 on 32 cores.

The hasty death and the missing resend are caught by under 1% of seeds, so 2,000 is not too many.

## The control plane at 2,000 workers

`simulate --workers 100 400 2000`: four workers and a store on each machine, 2 ms round trips, a tile or two for each
worker, 100 ms ticks, a checkpoint every 5 s and a forced move every 3 s. Traffic is that of the control lane, for each
tick. Processes start within 200 ms of each other. Time is simulated, and handling a message takes next to none, so this
counts traffic, not the leader's processor.

| workers | first tick, ms | leader in: messages / KB | leader out: messages / KB | worker out: messages, mean / most | worker out: KB, mean / most | links of a worker, mean / most | etcd: writes / KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 389 | 146 / 19.0 | 49 / 7.0 | 4.3 / 9.2 | 0.55 / 1.3 | 19 / 33 | 1.0 / 0.3 |
| 400 | 388 | 402 / 58.6 | 93 / 22.2 | 4.8 / 21.3 | 0.73 / 3.9 | 22 / 49 | 1.0 / 0.6 |
| 2000 | 435 | 1654 / 262.4 | 270 / 96.5 | 5.0 / 87.0 | 1.10 / 30.5 | 19 / 100 | 1.0 / 2.1 |

etcd's load and a typical worker's hardly grow. What reaches the leader grows in step with the workers, since beats and
profiles go to it directly and not up the tree: 16,500 messages a second at 2,000. That is the first thing to move if
the leader falls behind.

## 100,000 seeds

`simulate --seeds 100000 --first 100001` failed 7 at 0af52e2, after several sweeps of 10,000 had passed.

- Five were one needless rollback: a new leader's first generation took a worker that the old leader had just dismissed. We had
  waived "heard since the trouble began" for a run that had not begun.
- One acknowledged an input on the word of two stores of three, in the very entry that listed a fourth.
- One was the checker's: after etcd went back, a dead leader's delayed write applied again, and was taken for the run resuming.

With those mended, the same seeds all passed at 5f3a34d. How many of them reached each step:

| step | seeds | step | seeds | step | seeds |
| --- | --- | --- | --- | --- | --- |
| `alarm` | 22 | `copy_left_to_repair` | 14,890 | `dismissed` | 61,604 |
| `overflow` | 929 | `chunk_damaged` | 14,953 | `archived` | 63,173 |
| `halted_for_memory` | 1,288 | `deposed` | 15,914 | `input_bound` | 65,709 |
| `witness_damaged` | 2,690 | `disk_recovered` | 16,792 | `generation_over` | 70,585 |
| `outlived_amnesia` | 2,982 | `checkpoint_abandoned` | 16,941 | `tiles_shipped` | 84,029 |
| `worker_sidelined` | 3,314 | `disk_trouble` | 18,552 | `cutover_sealed` | 88,485 |
| `upload_abandoned` | 3,417 | `leaving` | 22,630 | `saved` | 98,124 |
| `halted_for_lost_stores` | 3,422 | `bulletin_missed` | 23,914 | `saving` | 98,183 |
| `rehoming` | 3,497 | `cutover_committing` | 28,427 | `part_stored` | 98,619 |
| `halted_for_amnesia` | 5,208 | `cutover_prepared` | 28,673 | `snapshot_begun` | 98,651 |
| `stale_leader_ignored` | 6,285 | `message_held` | 31,313 | `generation_begun` | 99,907 |
| `upload_resent` | 9,705 | `chunk_repaired` | 34,426 | `stint_begun` | 99,921 |
| `frames_detoured` | 10,709 | `frames_overdue` | 35,150 | `claiming` | 100,000 |
| `fetch_redirected` | 11,757 | `frames_resent` | 47,231 | `leading` | 100,000 |
| `log_in_doubt` | 13,100 | `slow_tick` | 52,956 |  |  |
| `out_of_touch` | 14,073 | `loaded` | 54,393 |  |  |

## The last save behind a capped link

Seeds 320439 and 326545 failed `progress` at f0c058d. In both, workers had a link of 1 MB/s for good, on which a part of 256 KiB took about 2 s.

- **The uploader resent parts that were only queued.** After 1.5 s without an answer it rewound, and the duplicates delayed the next answer in turn. A link
  loses nothing unless it breaks, so the uploader now only asks again, with an empty part. The event `upload_resent` became `upload_probed`.
- **A store discarded a chunk that its sender had interrupted** for another with an earlier turn. It now keeps the chunk while any part of that
  worker's checkpoint arrives.

Seed 326545 passes with these two changes.

### Open defects

- **Third copies compete with the quorum on a full link, and seed 320439 still fails.** All its workers are on the capped machine, with one store, so each checkpoint must
  send 22 MB out. A periodic checkpoint takes 38 s, and the last one begins only after it. Each store has its own queue, which goes on to third copies while other
  queues still hold copies for the quorum. So 28 MB have been sent, beside 5 MB of answers to queries, and there is no quorum yet when 60 s have passed since the last tick.
  A fix would hold back third copies across a machine's workers, or let the last checkpoint replace one that is under way.
- **A replica's machine is evicted for lag that its senders' link has caused.** Seed 322015 fails `healthy` at 11e7838, and passes by chance at f0c058d. Four workers are on a
  machine with a capped link. A fifth, on a healthy machine, joins as the partner of one of them. Its frames and tiles all cross the capped link, which also carries
  answers to queries, while its partner gets the same frames without leaving the machine. So it falls behind, and is rightly dropped. But `ReplicaMonitor` also evicts the
  machine of any laggard that is running, and cannot tell whose end of the link is slow. Forwarding plays no part. The eviction lasts until the machine has passed
  its probes. A fix would probe both ends before it blames one.
