# Five seeds of 50,000 made no progress (one is open)

At 8d7ff957, five of 50,000 fresh seeds failed `progress`. None gave a wrong answer or lost an input, and none used `--recovery rebuild`.
We replayed each in a build that waits 900 s rather than 60 s for a new tick. Times below are simulated seconds from the start of the run.

| seed | the simulator gave up at | given longer | what it is |
| --- | --- | --- | --- |
| 3113966 | 85 s | passes at 116 s | a wait that ends only by chance |
| 3129171 | 85 s | passes at 111 s | the same |
| 3125524 | 80 s | passes at 102 s | a needless rollback, and the halt of 60 s that follows it |
| 3146921 | 108 s | still stands at 948 s | a documented wait for the operator, with a misleading status |
| 3115212 | 77 s | passes at 84 s | a slow repair of third copies |

The first four [are mended](#the-fixes). The last is an expected failure in `tests/known_issues/test_simulated.py`.

## A late heartbeat restarts the wait for a lost store

In 3113966 and 3129171, one store of three is gone for good, another has an empty disk or a damaged `witness`, and the leader is new.
That is beyond what the run gets over by itself. It should give up on the lost store after 20 s, and ask for `tickgrid trust-log`.
Instead it says "too few stores are up and able to write", and would refuse that command.

For a store that a coordinator has never heard, the 20 s count from `FailureDetector::began_`. That moves to the present whenever fewer than two stores have been heard
within 750 ms. With only two alive, one late heartbeat is enough. In both seeds one of the two has a slow link, and the heartbeats pass through
aggregators, so 500 ms are spent before the link adds any. A trace showed the count restart after 7, 10, 8, 10 and 14 s in the first seed. In the second, the
status asked for the operator's word at about 42 s, withdrew that within half a second, and restarted the count after 16, 14, 1 and 13 s.

By default only clusters of over 128 workers and stores use aggregators. Without them a heartbeat must be 500 ms late. We have not measured how often that happens.
By the code, `tickgrid forget --trust-log` does not need the 20 s; we did not try it in these seeds.

## A thawed aggregator brings back a dead worker

In 3125524 the injector kills workers until five rollbacks in a row halt the run. It then freezes three stores for 30 s, one of them worker 0's aggregator.
Meanwhile worker 0 dies, and the process that replaces it is dismissed. At 38.8 s the aggregator thaws, reads the first process's heartbeats from its socket, and passes them on
with an age of 0. No other process has that id now, so the leader believes them, and starts a generation with a worker that has been dead for 27 s.
That costs 2.5 s and a rollback. Here it is the sixth in a row, so the run halts for 60 s. It takes aggregators, so by default a large cluster.

Our first guess was that the heartbeats were the dismissed process's, and our first fix remembered only one process for each id. The incarnation in the transcript showed that to be wrong.

## The status blames the seal while a chunk is missing

In 3146921, with two replicas and scarce memory, store 1 is destroyed, and then every other copy of a chunk of the saved tick.
The run must wait for store 1, as [the guarantees say](../../docs/guarantees.md#etcd-and-the-stores). But the grid has also outgrown its worker, so the next tick is not sealed, and `explain_missing_seal` does not look for
a worker that is loading. The cause is `stalled`, and the text begins "the workers are waiting for coordinator 0 to seal tick 16". It does go on to name the chunk's store.
The simulated operator goes by the cause, and never acts. When we made it replace the store, the run went back to tick 0 and passed.

## A repair stays with a slow source

In 3115212, the only worker shares a slow link with store 0. The last checkpoint, of 18 MB, is saved at 50.5 s with two copies of each chunk.
Stores 2 and 4 then fetch three missing copies from store 0, though each could have had them from the other. All 479 requests up to the limit went through the slow link, beside the worker's own uploads.
`Fetcher::choose_source` picks by a hash, and leaves a store only if it is silent or the leader has named its machine as slow. The leader had not. The third copies took 33 s.
No option plays a part in that choice. This is one more way in which [a slow link outlasts the simulator](bug-slow-links-outlast-the-simulator.md).
A repair now [leaves a store that is far slower than another has been](../younger-saves.md#the-end-of-a-save-on-a-slow-link). It still stays if it has never had a chunk from the other.

## The fixes

| commit | change | result |
| --- | --- | --- |
| eff7f144 | The 20 s restart only when fewer than two stores are alive. | The status asks for the word by 34 s in 3113966, and by 35 s in 3129171. Both pass. |
| eff7f144 | A process that has gone comes back only with a heartbeat no older than its last. | 3125524 saves its last tick at 39 s, not 102 s. |
| 61bea583 | A missing seal is put down to a loading worker, if there is one. | 3146921 passes. |

Each transcript is unchanged up to the step that was mended, so these are the same stories. `failure_detector_test.cpp` has a test for each of the first two.
