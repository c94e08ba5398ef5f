# A takeover costs no tick

## The problem

Workers step only sealed ticks, and only the leader seals. The run was sealed 500 ms ahead, but a standby waited 700 ms and five
polls of 125 ms before it claimed the head. So a leader that died silently always made ticks late. If etcd's leader died with it, the
standby began to count only after an election of 300 to 600 ms.

The lookahead cannot simply grow, because a live input is bound to the tick after the horizon. It shows after the lookahead and one to two
ticks more. That must be within 1 s with one replica and 1.5 s with two, which allows 700 ms and 1,200 ms. The horizon is one tick
further than that, so the next seal is needed within the lookahead and 100 ms, less the time that a tick takes to step.

## What we do

`src/protocol/timing.hpp` has the values, and asserts their order.

| step | before | one replica | two replicas, or unpaced |
| --- | --- | --- | --- |
| lookahead of a paced run | 500 ms | 700 | 1,200 |
| the standby sees the last write | 0 to 125 | 0 to 100 | 0 to 100 |
| it suspects the leader | 700, and five polls | 300 | 500 |
| four polls confirm that | | 200 | 300 |
| etcd's election, which now runs during the suspicion | 300 to 600 | 150 to 300 | 150 to 300 |
| a request that was lost in it is repeated | 100 | 50 | 50 |
| the claim | reads the whole log | reads nothing | reads nothing |

**Suspicion has two stages.** The first is a timeout. It is counted from when the poll that showed the last change was *sent*, so it runs
during an election. The second is a count of answered polls, which cannot begin until etcd answers again. A live leader writes before
they end, so an election alone deposes nobody. With the change dated from the poll's answer, losing both leaders took 882 ms in the simulator.

**A standby follows the log.** Each poll also reads the entries after the last that it has. The claim is a compare-and-swap on the head that it has
followed to, so there is nothing left to read. With only 500 small entries, reading the log had taken 28 to 52 ms, and the log may hold
2 MiB besides its base image. The whole read also told the leader which members of etcd are damaged, so it makes one after its first seals.

**Coordinators keep a link to each process that talks to them**, with a ping every 20 s. Links are dialled by their sender, so a new
leader used to begin with a handshake for each worker. The links to etcd were warm already, since every member is asked each second.

**"Hears more" has a margin** in a large cluster: see [control-plane.md](control-plane.md).

**An input that just misses a seal** was vetted again for two ticks later than necessary, since that was taken as a sign of a slow model.
With the longer lookahead it would have shown after 1.1 s. Now one such tick is not a sign, and two are.

**The lookahead is a time, not a number of ticks.** A capped link makes ticks take 270 ms, and seven of those delayed its draining by half a second
more than five had. The scenario `GapsStayShortLongAfterALinkIsCappedWithFewTiles` then failed in 16 seeds of 24, against 1 before. So fewer ticks are
sealed ahead while they take more than one and a half periods, and it fails in 3. That scenario has little margin: draining takes about 12 s of its 15.

## Options that we did not take

| option | why not |
| --- | --- |
| Heartbeats from the leader to the standbys | A standby that is cut off from the leader alone must still confirm by the head, or the two would depose each other in turn. So it would save no time. It does [save writes](etcd-cost.md). |
| Shorter timeouts for requests to etcd | We expected the 2 s and 5 s timeouts to matter. They do not: a silent member's request is only abandoned then, and the others are asked after one retry interval. |
| Read the log during the confirming polls | It hides only one interval of 50 ms, and adds a large read just when etcd may be slow. |
| Keep the model's inputs replayed in the standby | From leading to the first seal takes 14 to 18 ms with twelve inputs, first plan and write included. A run with megabytes of inputs, or a model that is slow to take them, will still make ticks late. |

## Measurements

The time from the last seal before the fault to the first after it, in ms. The simulator's figure is the worst of 14 strikes. The real
processes are those of `up` with six workers, frozen with SIGSTOP, five strikes each. That machine had a load average of 20 to 45 on 32 cores.
At a load of 90, a slightly earlier version took up to 762 and 1,132 ms.

| frozen | simulator, one replica | real | simulator, two replicas | real |
| --- | --- | --- | --- | --- |
| the leader | 609 | 542 to 620 | 911 | 852 to 912 |
| etcd's leader | 398 | 200 to 353 | 401 | 150 to 353 |
| both | 611 | 550 to 621 | 977 | 874 to 933 |
| a live input shows after | | 810 to 900 | | 1,311 to 1,399 |

No election in etcd deposed the leader. A cluster that shared two cores with two busy loops for 90 s had no takeover and no election.

## What it costs

With one replica, a leader that stalls for 400 to 500 ms is replaced, where it took 600 to 700. That is safe, but a new leader binds no
input below the seal limit that it finds, so inputs then take up to 4 s. etcd's members hold an election after a stall of 150 ms, and
on slow disks [must lengthen that](bugs/bug-endless-elections.md) to finish one. The balancer's measurements are 200 or 700 ms older when its moves
take effect. The simulator's `balance` checker and scenario tests pass unchanged.
