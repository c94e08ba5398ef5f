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

[operating.md](../docs/operating.md#slow-machines) has the rules. There were four steps at commit c836766, with shares of a half, a quarter and a
sixteenth, and every cut of a share shipped eight periods' worth of tiles in each tick. A wrong verdict thus made ticks of a second. There are now two steps.

1. A slow machine's stores get no checkpoints. That costs nothing if the verdict is wrong.
2. If it also delays ticks, it is drained by ordinary slices. It ships faster only if its link already makes most ticks late.

The list is in the log, so a new leader and a rollback keep it. A machine whose link was slow must pass probes before it gets tiles again, so a
link that is still slow delays no tick.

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
  The hand-over now [has a deadline](bug-slow-link-stops-saving.md).
