# Unit tests that failed by chance, and simulated ones that had grown weaker

## The power cut that did not happen

`EtcdOnItsOwnDisk.ACopyThatIsSetAsideSurvivesAPowerCut` failed once in CI, and then in 3 of the first 12 runs beside the fault trials.
We first suspected a race for loop devices. But the trials start each machine with `unshare --mount`, which copies every mount. A copy kept the
file system alive through the test's `umount`, so the next `mount` got the one that had been shut down.

Beside a loop of `unshare --mount sleep 1` it failed 9 times in 20. With a mount namespace of its own, it failed in none.

## Found by reading

Three more tests counted on a sync within 2 s, a thread starting within 100 ms, and a file being touched within 500 ms. None was seen to fail. Their commits say what changed.

Some tests still have to beat a timeout of the product's own. A stall of 1 s fails `StatusPort.AnAnswerIsAwaitedWhileItKeepsArriving`, and the death tests that
await the log's last line. One of 2 s fails `Etcd.AnAnswerThatIsStillArrivingIsWaitedFor`. The two floods at a link's port have 10 s, and took up to 4 s with ten runnable threads for each core.

## Restored in the simulator

[A second reader](replaced-tests.md) had found these weaker.

| what | now |
| --- | --- |
| Rollbacks had half their seeds. | 852 more seeds run with `--rollbacks`. No other seed changed. |
| `new-gateway-answers-early` was caught only through the status. | It leaves the status right, and a query catches it with 8 seeds of 8. Twenty queries in each round of the old scenario caught nothing: a replica must lag, and its partner must not answer first. |
| The frozen machine with routers had no run to compare with. | It must meet the old limits and the new. Of seeds 1 to 8, only 7 fails, as before. |
| `late-worker` did not judge `ReplayPart`, and excused any number of repeats for an heir. | Each part must bring something new, and an heir's frame may be repeated once. |

Its other two excuses stay. The one for reports matters only for a worker without ranges, and the one for second hops is the product's own rule.
