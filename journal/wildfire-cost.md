# The wildfire keeps its state with its tiles, and paints smoke when it is read

**The problem.** At 897f3e2 a fire of two billion cells cost 4.3 processor seconds a tick, and 12.6 after a change of weather. Mail took a third to a half of the time:
every waiting path went to four tiles in every tick, and a node of air took 20 to 59 messages. A tile of smoke took 54 KB for what a few numbers said.

## What was built

| change | why this form |
| --- | --- |
| A tile may keep a **memo** of any size, and holds only the planes that are not blank | The record stays one run of bytes, so moves, checkpoints and digests needed little. A whole tile still comes from a slab, and any other from the heap: slabs for each size would each take 2 MiB for each thread. A tile that lacks planes is stepped in spare ones, so a model still sees a plain struct |
| It is **opt-in**, by `tile_size` | A varying tile's size is known only after its step, so the memory limit is applied then. Other models keep the check before the step, and their digests |
| `pm25` is **derived** from the memo, and keeps its place in `Cells` | A tile of storage version 9 has no memo, so it shows its plane, and its first step converts it. Burnt tiles pay 8 KB of zeros for that. A painter is told which rows and columns are wanted, or a sampled view would paint every tile whole |
| One **keeper** holds the air of up to 8 x 8 tiles | An earlier trial showed smoke a tick late. But the next state is the keeper's diffusion plus the fires' fresh smoke, so each tells the painting tiles its own part. Thin smoke is told of only in districts that have just had fresh smoke. The reach at 1 m grows from about 700 cells to 1,100 or less |
| **Waiting paths stay** in the memos of their tile and of its neighbours | Sending a halo only the paths that are due next is wrong for live inputs, which give no notice. So a copy stays until something happens to the path. Every holder sees that at the same tick, and the owner then sends the result |
| Tiles **remember their halo's burnt cells**, and report only changes | A sleeping scar no longer looks unburnt |
| A copy goes only **as deep as the top speed can come** in any weather that the run allows | It helps where ticks are short, or `strongest_wind_m_s` is low |
| An **agenda** with a plain queue for the steps to neighbours, and the first firm path to each cell | Beaten paths never enter the heap |
| Cells that are **alight are a list** in the memo | Their smoke is vectorised, and a step that changes no phase does not hash the planes |
| An **ellipse** is 64 bytes with its key and inverse, and a ray is checked only where it bends | The only change that moves arrivals, by rounding |
| Export sends GDAL **squares of values**, from every core | It sent rows of 21 bytes, which Python sorted back into squares |

The time of a tile's digest used to measure its core's speed. With tiles of many sizes it says nothing, so such workers time a fixed 16 KiB every 100 µs.

Before each line of the forecast, a tile at the front tells the balancer what it expects to cost. Counted in timings of a new path, a tile is taken as 12, settling a path as 4, and a waiting
path as 0.02, or 1 when the weather changes. Those weights are read off profiles. **What this gains on a cluster has not been measured.**

## What each step gained

Processor seconds of `reference`, one run each on a very busy machine, so a gain of under 15% shows nothing. Each row includes those above it.
The changes within a row were not timed apart. [The earlier runs](earlier-runs.md#the-wildfire-before-bf123c2f) have the whole gain, from a quiet machine.

| | `ordinary-bare-300s` | `ordinary` | Santa Ana, 300 ticks | `gusty` |
| --- | --- | --- | --- | --- |
| with the [top speed](top-speed.md), before this work | 7.3 | 28.3 | | 97.6 |
| memos, keepers, waiting paths, the agenda and the list of cells alight | 5.5 | 13.2 | | |
| ellipses, tables and rays | 4.2 | | 12.0 | |
| shallower copies, and painting in runs of 16 cells | 4.2 | | 10.3 | 27.1 |

After the second row five fires had exactly as many burnt cells as before, and the same smoke within 0.001%. After the last, the largest difference in these fires is 0.07% of the area and 0.1% of the smoke. `fire-2b` was not compared.
39 random fires, with embers, irregular weather and live inputs, had the same arrivals at the longest tick and at a half to a tenth of it, both before and after.

## A stall that only the full size showed

The dearest tick of `fire-2b` hardly fell at first, and was no change of weather. In some ticks the drift leaves one row of a tile's nodes unused. Leaving that row out took every tile
of smoke below a size of slot, so half a million moved under the arena's lock, and moved back in the next tick. With the same nodes in every tick, the dearest tick on 12 threads fell from 9.1 s to 2.3 s,
and is now the last change of weather. Another model whose memos all change size at once would meet that lock too.

## The floor, and what is left

A burnt cell needs about nine paths timed, at 50 ns each, and a place in a heap: about 1 µs in steady weather, and 3 to 5 µs at 30 m, where a trail crosses many plots and hours.
We take about 5 and 21. A tile of smoke must be read and hashed: 14 cache lines, or about 0.2 µs. So Santa Ana's floor is about 20 s.

- The halo about doubles the front's work at 1 m, since the top speed is that of the worst ground anywhere. A top speed for each neighbourhood would change the rule for holds.
- Walks and rays are nearly half of `ordinary-bare-300s`, and waiting for an ellipse to come from memory is 13%.
- **The offers of a cell do not share one walk along their trail.** Their lines cross different plots, so sharing would change which path wins. It was not tried.
- Inlining the routing of paths gained nothing that could be measured.

## A second reader's verdict on a changed test

The reader is a model that did not write the change. `AFireThatStandsStillNeverReadsTheOldWindsAgain` gives the night a false record of the day's winds, from 100 ticks after dusk.
With memos its two digests differed, and it was changed to compare cells.

**That hid no digest that depends on history or on the partition, but it checked less than it could.** Waiting paths were messages, which a tile's digest never covered, and now they are in the memo.
In wet fuel a leap of 12 cells is held for up to 135 of that test's ticks, and is then timed, once, through the day's winds. So the false winds did reach some paths, and the states truly differed.
The digests differ when the false record starts 100 ticks after dusk, and agree from 135 on. They also agree when a fresh model with the true winds takes over at dusk.
The test now asserts those two digests as well as the cells.

On real processes, two fires of about 330 ticks had `reference`'s digest in every tick, through forced moves, two threads, kills, and live and planned inputs. One had slices and one replica, the other pauses and two.
41 of the windows that were read meanwhile were compared with exports from one process, and were the same.
