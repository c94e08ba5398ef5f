# A running fire takes the day's news

**The problem.** A run could not take a new forecast or lift a wind, and an observed perimeter could only add fire.

**A forecast** replaces the periods from its tick on, so paths are timed again as at any change of weather. Tiles send copies of paths only as deep as the fire can come in a tick, and cannot send
deeper ones afterwards. So that depth now allows for very dry fuel, and a forecast that would need more is refused.

**An observation** could have only dropped the paths beyond the perimeter. The false scar would then have stayed, as a firebreak. So every tile erases what lies outside, drops all paths and
what it has heard of its halo, and reports its cells anew. The perimeter is then lit like any other, and the test requires the fire to be that of the perimeter alone.
The model does not know which tiles sleep on a scar, so it wakes the whole landscape for a tick. At 1 m that may be refused for want of memory. A way to wake only the tiles that exist would mend that.

## Larger inputs: not built

An input has 64 KiB, and 100,000 corners take about 2.5 MB. Storing them as chunks needs:

- The gateway writes the body to the stores as a chunk, and proposes only its hash and size once it has as many copies as a checkpoint's.
- The leader fetches it to vet it, and binds it to a tick only when every worker has it. Otherwise the fetch would hold up that tick.
- A worker that joins or rolls back fetches it before that tick. The stores keep and repair it for as long as the log, which no checkpoint supersedes.
- Snapshots, `GET /v1/inputs`, `verify` and the salvage of a log carry it. One that is written but never logged is deleted in time.
- The workers' room for inputs counts its size, and the simulator loses it at each of these steps.

The model needs nothing more: its shapes are indexed, and shared between its copies. Weather rasters could arrive in the same way, but only as imported pages.
