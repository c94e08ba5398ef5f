# Trials of the kept rebuild

[The crew now keeps what it rebuilds](the-crew-keeps-it.md). These trials looked for a wrong answer, a loss or a halt in that. Their author wrote none of the code.
They found no wrong tick, window or save. They found one broken promise of time, which is mended.

Most used a build from about dff9dd08. A few were repeated on d706d986. The host was badly overloaded, so a time here shows only that a tick was late.

## What is promised

| guarantee | what was demanded | result |
| --- | --- | --- |
| 1 to 4 | Each tick has the digest of `reference`. Each message is applied once, and each epoch has one table. | held |
| 6, 7 | A window is of one published tick, and answers never go back. | held |
| 8, 13 | The run resumes from its saved tick. A snapshot goes on as the run did. | held |
| 10, 11 | An acknowledged input keeps its tick, and a refused one never acts. | held |
| 23 | A stall under a second costs no rollback. | held |
| 24 | A lost worker costs no rollback. | held, but for [an exception that the manual lacked](#survivors-that-have-only-just-joined) |
| 26 | A stall that is shorter than the reserve delays no tick. | [broken, and mended](#a-forwarder-that-stalled-lost-its-place) |
| 28 | A worker stays within `--worker-memory`. | 42 MiB of 48 at most, in two short runs |

## The method

Each run was an `up --recovery rebuild` of 2 to 10 workers. The clients of `tests/faults/faultlab/recorder.py` loaded it with streams, windows and live inputs, and `checker.py` judged their record.

A worker was killed or frozen, again and again. A second blow came just before that, or up to 0.7 s after `rebuild_begun`, `replay_loaded`, `replayed`, `shard_rebuilt` or `inherited`. It was one of these:

- another worker was killed, frozen or stalled, or the leader was;
- the gateway or a store was lost;
- a pause, a save, a repartition, or a drain of either worker was ordered;
- the frozen worker came back;
- the run was stopped, or all its processes were killed, and it was started again.

The options included forced moves, `--cutover pause`, `--as-large`, `--lead 0`, `--tick-ms 0` and 48 MiB for each worker.
The models were `hotspot` and `wildfire`, the latter with embers and smoke, in made-up valleys and in the Santa Ana Mountains.

| trial | first build | d706d986 |
| --- | --- | --- |
| losses, most with a second blow | 254 in 10 runs | 14 in 3 runs |
| stalls of 0.3 to 0.9 s, of up to two workers and the leader together | 337 in 4 runs, with no rollback | not repeated |
| rebuilds that were completed in all those | 243 | 10 |
| fresh seeds of `simulate --rebuilds`; some with `--indirect`, `--lead-ms 0` or `--tick-ms 500` | 1,650, none failed | 150, none failed |

These passed too, on the first build only:

- Eleven snapshots, taken in a pause that came beside a loss, gave the run's next tick. An export of one had the pixels and perimeters of a single process's.
- Single losses with periods of 1 to 8 s, with `--checkpoint-every 0`, and 20 ticks before the run's end.
- Two folders of d4218dbd, each with two heirs' rebuilds behind it. One was stopped. The other was killed, and so needed `--force-upgrade`. Each then lost two more workers without a rollback, and had every tick right.

## What was found

### A forwarder that stalled lost its place

With `--as-large --lead 5`, each of four workers in turn was frozen while the reserve was over 4 s. The crew stepped the sealed ticks at once, which passed the worker over.
It came back seconds before it was needed, but counted as lost. Nothing more was sealed until the reserve was spent, and the next ticks were late.

| build | stall | period | stalls that made a tick late |
| --- | --- | --- | --- |
| with heirs, and no spare | 0.9 s; 2 s | 100 ms; 50 | 0 of 8 |
| first | 0.9 s | 100 ms | 1 of 4 |
| first | 2 s | 100 ms; 50 | 8 of 8, by 21 to 846 ms |
| first, without forwarders | 0.9 s; 2 s | 100 ms; 50 | 0 of 8 |
| d706d986 | 2 s | 100 ms | 0 of 4 |

Since 8cfebf28, the crew waits for a suspect until 0.2 s of the reserve is left. By the code, a stall that ends in those 0.2 s can still cost the worker its place. That was not tried.
Every rebuild that is completed still ends with no reserve, whatever the lead.

### A query waits for the whole lead

With `--lead 5`, the crew was done after 1.4 s, but got its ranges only after 5.2 s. A query for the lost shard got 503 meanwhile, though ticks were being published.
With heirs, the same query waited 5.0 s. This is open.

### Survivors that have only just joined

A worker that joined after the saved tick cannot be in a crew. If all the survivors did, one loss costs a rollback, with "too few workers are left that can replay".
This happened three times. With two workers: lose one, let it join again, and lose the other before the next save.
The rule is older than this change. The manual's list of rollbacks lacked it, and now has it.

The same words came for single losses among five workers of 48 MiB, whose every cell sent a message. The kept messages probably did not fit, which the manual lists. That was not confirmed.

## What these trials do not show

- Four runs were starved, at load averages over 300 on 32 cores. They were those with ten workers and those near the memory limit, on both builds. etcd timed out for a minute or more.
  Two made no progress for 90 s, one could not be paused at its end, and rebuilds that made no progress ended in rollbacks. Their ticks and windows were right, but they say nothing of progress.
- No run was seen to overflow its memory during a rebuild.
- All processes were on one machine, with one gateway. No link was cut or slowed, and no disk was lost, except in the simulator.
- In the Santa Ana run, the checker objected to three refused ignitions. It assumes fuel everywhere. The refusal that was read named ground that does not burn.
