# Trials of the endings, the upgrades and the long periods

This is model-written, by a tester that did not write the code. Each machine was a real `node` with TLS, in a network namespace and on a disk of its own.
All shared four cores of a host whose load was 100 to 300, so the times are rough. A client followed all three gateways, and compared each record with `reference` on the logged inputs.

## Santa Ana

`examples/santa-ana.toml` ran on seven machines, with `init`'s defaults and `--snapshots`. One client sent a wind, an ignition or a firebreak every 3 s, and two asked for windows.

| at tick | what happened | result |
| --- | --- | --- |
| 151 | The leader's machine, which had etcd and a gateway, lost its power and its disk. | No rollback. The longest gap was 1.5 s. |
| 261 | It came back empty. | Its member of etcd was back by tick 401. |
| 401 | One machine got SIGTERM. | It drained in 6.9 s. |
| 521 | All got SIGTERM. | All exited with 0 in 7.9 s. `final` had tick 532, the last published, and all 17 inputs. |
| 532 | `init --from final`, on empty disks. Four machines came 15 s after the others had a leader. | It said what it waited for, and went on. Old keys kept their ticks. |
| 899 | The end, with 316 million cells. | All exited with 0. |

**All 900 ticks equal `reference`**, at each gateway, in order and once. All 28 acknowledged inputs are logged once, with their ticks.
Of 461 windows, 447 were answered, 4 got 503 and 10 got no answer. None went back, and two of one tick never differed. Their cells were not compared with `reference`.
An earlier run on five machines gave the same verdict, but its branch did not have to wait, as three machines were a majority.

## What else held

| trial | result |
| --- | --- |
| Periods of 10 ms, 1 s, 8 s and 60 s: SIGTERM, `stop` after a takeover, a lost worker, a pause, drains and queries. At 8 s, each came just before or just after a tick. | Every tick was right. SIGTERM took 6 to 7 s, and `final` had the last published tick. |
| 7 s, with two replicas and `--checkpoint-every 0` | The same. |
| SIGTERM to all, with a machine or the leader dead, or one cut off or joining | `final` within 16 s. Only the machine that was cut off exited with 1. |
| Both coordinators killed while two of five machines drain, eight times | Both drained, and the run stayed. |
| `stop` with a model that crashes, at 100 ms and 6 s | It ended on the last published tick, in about 2 s. |
| A branch that d4218dbd had halted for good | It went on after `upgrade`. |
| A branch that got SIGTERM before its first tick; three moves through one folder of snapshots | No `begun-` file barred one. New disks under the same cluster file were barred. |
| `upgrade --replay` from d4218dbd: stopped, or paused and then killed | It passed the unchanged model, with inputs beyond the last tick too. |
| The same with a changed model, a killed run of 1e806276, or the old run's own data as the replay | Each was refused. `--force` named every replaced tick. |
| Retries of large observations, at three gateways at once, and in a branch | One tick for each key. |
| Each member of etcd replaced in turn, and then a power cut | No input was lost. The logs were too short for a member to be lent terms, so that was not tried. |

## What broke

- [A refused observation left its parts in the log](bugs/bug-refused-observation-keeps-its-parts.md) if its key had been used or refused before. That is fixed.
- At 30 s a tick, a worker that could not reach the stores held up the saving until the next tick, in which it handed over its tiles. A `save` took 37 s, and the status named the worker.
  It is left so, since to save sooner takes a rollback.
- Once, at 1 s a tick, an input took 8 s while two machines drained and the coordinators restarted. It was logged once. Five more tries at that period did not repeat it.
- A run that is started again steps its next tick at once, however long its period.

**Wrong guesses.** Twice the last ticks seemed wrong, since the client went on recording beyond the end of its `reference`. With that mended, both trials were run again, and were right.
A crashing model seemed to seal four slow ticks ahead, but that program had been built before the fix.
