# Seeing a slow machine, and doing without it

## The problem

With one of 80 machines capped at 200 Mbit/s for 30 s, the run had gaps of up to 1.9 s and fell 25 s behind (063af41). The
balancer knew how long each worker stepped, and nothing of links or disks. Only a worker that could not reach the stores at all
was left out. Healthy machines must be left alone, although they differ twofold in speed and their links stall for up to a second.

## What to measure

| option | verdict |
| --- | --- |
| how late each worker is, or whose marker came last | In lockstep one slow machine makes all of them late, and a marker is also last if its sender was waiting |
| a marker's one-way delay above its lowest | It needs a baseline for each pair, which a new neighbour of a slow machine lacks |
| probes beside the frames | TCP shares a link fairly, so a small probe passes while the frames queue |
| **round trips from echoed marker timestamps** | No clocks are compared, no message is added, and no step or wait is included |

A worker reports only its two longest round trips. The longest points at a culprit. The median of the second longest shows what is
usual, even where one slow machine is everybody's neighbour. A slow round trip is blamed on the end that has them with more
machines, and on nobody if only one path is slow. A machine that is merely sending much is excused, because its time for each byte
is no worse than the others'. A round trip does not say which direction is slow, and the remedy does not depend on that.

Stolen time comes from the kernel: the time that passes while a thread steps tiles, less that thread's processor time. We had inferred it from tiles that took
longer than before, and so a cost that really rose was taken for theft. Healthy machines were then blamed, and spares stayed idle.

## What to do about it

[troubleshooting.md](../docs/operating/troubleshooting.md#slow-machines) has the rules. There were four steps at commit c836766, with shares of a half, a quarter and a
sixteenth, and every cut of a share shipped eight periods' worth of tiles in each tick. A wrong verdict thus made ticks of a second. There are now two steps.

1. A slow machine's stores get no checkpoints. That costs nothing if the verdict is wrong.
2. If it also delays ticks, it is drained by ordinary slices. It ships faster only if its link already makes most ticks late.

The list is in the log, so a new leader and a rollback keep it. A machine whose link was slow must pass probes before it gets tiles again, so a
link that is still slow delays no tick.

## The rules in full

This is the manual's text at 06e14771. Eviction has since got [a stricter rule](who-holds-the-run-up.md).

Markers carry timestamps, from which each worker gets round trips without a common clock (`src/protocol/worker/frames/link_meter.hpp`).
Its report has the two longest, and the time for which the kernel did not run its threads. A store's heartbeat has its disk's backlog.
`HealthMonitor` compares machines by these, and never by lateness, which lockstep spreads to all. `Quarantine` takes a slow machine
out of the copysets, drains it if it delays ticks, and later tries it again ([troubleshooting.md](../docs/operating/troubleshooting.md#slow-machines)).

Every tick waits for the slowest machine, so the leader compares each machine with the median, about once a second. A symptom
that lasts for three seconds puts the machine in quarantine. The status says so in `reason` and `slow_machines`, the map marks its
workers, and the metric is `tickgrid_run_slow_machine_share`. You need do nothing but repair the machine.

| `cause` | how it is seen | what the leader does |
| --- | --- | --- |
| `disk` | its store's oldest request has waited for half a second or more | sends checkpoints to other stores, if there are three |
| `processor` | the kernel does not run its threads for a quarter of the time that they have work | the same. The balancer gives it less to do, and if a step of its has made a tick late meanwhile it is evicted |
| `link` | its end-of-tick markers are in transit for half a tick or more | the same, and if it delays ticks it is evicted |
| `stores_unreachable` | one worker gets no answer from the stores, while they take a chunk from the leader, or send it one | evicts that worker. If it was loading the saved tick, the run rolls back after 25 s, without its machine |
| `workers_unreachable` | a tick's messages to or from a worker have not arrived for 25 s, even through relays | rolls back without its machine. If the fault could lie at either end of a path, both are left out |
| `leader_unheard` | for 25 s a worker has not heard of the log's next entry or of what to load, or no coordinator has answered its requests for imported pages | rolls back, without its machine |
| `reports_lost` | for 25 s a worker's report of a tick has not reached the leader, though its heartbeats do | rolls back, without its machine |
| `silences` | one worker was taken for dead twice, and came back, with no tick saved in between | evicts that worker |
| `lag` | with two replicas, one of its workers is alive, but falls behind the other replica of its shard | drops that replica, and evicts the machine without waiting for three seconds |
| `etcd` | its member of etcd takes 50 ms or more to answer, and three times as long as a majority, because of its disk or its link | asks the other members first. This is no quarantine, and a new leader finds it afresh |

Every write waits for the disk and the link of the member that leads etcd. If its syncs take 30 ms or more for three seconds, and three times as long as another
member's, its `node` passes that lead on. If it leads, and for four seconds commits nothing or cannot reach a majority, as when its large packets are lost, its `node` stops it
for two seconds, so that the others elect another. That patience doubles each time within ten minutes. With an etcd that you run yourself, that is for you to do (`etcdctl move-leader`), and the alert EtcdSlow is the only sign. That alert and DiskErrors need `init --open-metrics`.

A link on which a large message is still arriving works, so these 25 s become 250 if the rest could do without it only with the help of another slow machine.
They also do for news of the log, such as a burst of large inputs. Such a link is judged by how late it makes the saving, as below.

If most workers cannot load the saved tick, or none can, the stores may be at fault. Then nobody is evicted, but other workers are tried after 25 s, and for twice as long in each further round.

An evicted machine hands over its tiles, with no rollback, and waits as a spare. At most a tenth of the machines are evicted for
being slow, and only if the rest have the cores and the memory. Otherwise the machine keeps an eighth of its share of the work.
After 20 s an evicted machine returns with an eighth, which doubles with each 10 s without the symptom. If its link was the cause, that
link must first pass a series of probes from the leader. No link is tried with more while the saving is 15 s late. Each relapse doubles the wait, up to 320 s. The list of slow machines is in
the log, so it outlasts a change of leader and a rollback. With `--balance off`, a slow machine keeps its tiles.

Tiles normally leave in slices that fit in a tick. If a machine's link is already making most ticks late, they leave as fast as the
link allows, and ticks take some seconds until the machine is empty: about nine times as long as the link needs for a tick's
own messages. That machine's part of a checkpoint makes way for the hand-over, so saving is delayed.

That delay has a limit. Once the saving is 15 s late, the leader looks for the machines that it has waited for, four times as long as for any
other. It evicts them for their `link`, even with `--balance off` or beyond the tenth, provided that the rest have the memory. If they still hold tiles
when the saving is 36 s late, and have had 10 s to hand them over, the run rolls back without them. With checkpoints far apart, it first waits for as
long as the rollback would set it back. Each rollback that leads to no save doubles the 10 s. If all links are full, nobody is evicted. An overdue
checkpoint then takes a growing share of each link, and ticks are late by up to 2 s more until it is stored. If all workers share one slow link, a
checkpoint takes as long as that link needs for its copies.

Up to 100 machines, each worker keeps a connection to and from one worker on every other machine, spares included, and joins the run only after it has dialled them.
A larger cluster [routes its messages](router.md#the-design) over fewer links. `tickgrid_router_missing_links` counts those that are down.

## What we measured

One of 80 five-core machines was capped at 200 Mbit/s, at 1.7 billion cells of `storm-2b`. Each row is one run, and none had a rollback.

| | worst gap, s | last late gap, s after the cap | oldest saved tick, s |
| --- | --- | --- | --- |
| target | 2 | 20 | 40 |
| relays without a limit; the run fell 57 s behind | 5.7 | never recovered | |
| limited relays | 2.9 | 22.5 | 50.7 |
| f9d1dc1; two gaps of about 210 ms came later, from other machines | 2.4 | 15 | 36.5 |
| 16 MiB of savings for relays | 2.5 | 12.8 | 25.5 |
| 64 MiB of savings, and repeats spaced by their size | 1.98 | 17.7 | 30.0 |
| **no quarantine**, on an earlier build; the run was 29 s behind when we stopped it, 32 s after the cap | 4.8 | never recovered | 36.6 |

A machine with half its processor time and 1% packet loss was not named at all. The balancer gave it less to do, the worst gap was 242 ms, and the
last late gap came after 19 s. In the last runs without a fault, one machine was sometimes named, and none was evicted.

The two tests in `slow_machine_test.cpp` that were disabled now pass as they were written. Their margin is thin: at f9d1dc1 the same scenarios passed with 21 and 23 of 24 other seeds.

## Wrong guesses

- **"The checkpoint under way can finish."** It took half of the link or more. In the simulator the hand-over then took 34 s, and the
  saved tick grew 42 s old. The leader then learnt to withdraw the checkpoint. That rule is gone again, and a worker's uploads
  make way for its moves instead ([bulk-bytes.md](bulk-bytes.md)).
- **"A quarter of the share is enough for a capped link."** The messages fell only to about half, since a smaller region sends more of its
  embers away, and each checkpoint still had to leave by that link.
- **"Windows of four ticks."** With real processes and ticks of half a second, the verdict took 10 s. A window now needs two ticks, and one
  in which the machine makes most ticks late counts twice.
- **"Three times the median is always an outlier."** With every link saturated, one machine was, and was made to ship tiles over
  them. No link is blamed now while the median one is too slow as well.
- **"A slow link in a late run is the cause of the lateness."** On 80 machines a healthy but busy machine was drained at full speed, which made a gap of 1.7 s.
  Its link must now make most ticks late by itself.

## What is left

- Two slow machines that are both neighbours of most others raise the median, and neither is blamed.
- If the median machine loses over a third of its processor time, no machine can lose three times as much, and none is named. With five workers on four busy cores,
  the healthy ones lost 55 to 70%, and one that was stopped for three quarters of the time lost 75%. It was named once the others were no longer preempted.
- The time for relief grows with the machine's state over its link's speed. Only a replica could avoid that.
- A link that is far too slow for a tick's own messages makes longer gaps. At f9d1dc1, a worker that sent 13 Mbit/s and was capped at 4 took 50 s to hand over, with ticks of up to 14 s.
  The hand-over now [has a deadline](bugs/bug-slow-link-stops-saving.md).
