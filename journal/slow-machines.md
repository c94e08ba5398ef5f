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

Stolen time is what `TileTimer` already filtered out of the tiles' costs as preemption. That covers other processes, the hypervisor
and a control group's quota alike, which the kernel counts in three different places.

## What to do about it

One ladder serves every cause: out of the copysets, a smaller share, eviction, and the same steps back. [operating.md](../docs/operating.md#slow-machines)
has the rules. It replaces the special case for a worker that cannot reach the stores.

The hard part is the arithmetic of a saturated link. At 200 Mbit/s, 200 MB of tiles take 8 s, and each tick's messages take more than
the period. So the machine ships eight periods' worth of tiles in each tick until it has a quarter, and the rest only as fast as leaves the
ticks on time.

## Wrong guesses

- **"The checkpoint under way can finish."** It took half of the link or more. In the simulator the hand-over then took 34 s, and the
  saved tick grew 42 s old. The leader now withdraws the checkpoint, once, and orders the next when the tiles have left.
- **"A quarter of the share is enough for a capped link."** The messages fell only to about half, since a smaller region sends more of its
  embers away, and each checkpoint still had to leave by that link. A link that stays slow throughout the hand-over now leads to eviction.
- **"Windows of four ticks."** With real processes and ticks of half a second, the verdict took 10 s. A window now needs two ticks, and one
  that lasts two seconds counts twice.
- **"Three times the median is always an outlier."** With every link saturated, one machine was, and was made to ship tiles over
  them. No link is blamed now while the median one is too slow as well.

## What it did

In the simulator, ten machines hold 32 MB each, and one link is capped so that its machine's tiles take 8 s.

| seconds after the cap | |
| --- | --- |
| 4.4 | the machine is named, and its share is cut; gaps then reach 1.1 s |
| 14 | it has a quarter; gaps are under 200 ms, and the lag, 11 s, shrinks |
| 15 | it is evicted |
| 21 | it has no tiles left |

The target is 15 s, so the margin is thin: on a neighbouring commit the same run still had a gap of 1.1 s after that. Four seconds go to the
verdict, over one to ticks that are sealed already, and eight to shipping.

`tests/simulation/scenarios` has that run, and others with a stolen processor and packet loss, a slow disk, and unequal machines with stalls.
With real processes in network namespaces, a capped machine was named, relieved and evicted without a rollback. That host was
too busy for its times to mean anything. **None of this has been measured on 80 machines.**

## What is left

- **The target for a capped link is not met.** Gaps must stay under 200 ms from 15 s after the cap. The enabled test watches only the
  12 s that follow. Watched for 35 s, the worst gap is 261 ms with 32 MB a machine, and 1,515 ms with 8 MB. The cause has not been found.
  The two `DISABLED_` tests in `slow_machine_test.cpp` show it; the system must be mended until they pass, and they must then be enabled.
- A new leader knows nothing of the quarantine, so it takes an evicted machine back and has to find it out again.
- Two slow machines that are both neighbours of most others raise the median, and neither is blamed.
- The time for relief grows with the machine's state over its link's speed. Only a replica could avoid that.
