# A running fire takes the day's news

**The problem.** A run could not take a new forecast or lift a wind, and an observed perimeter could only add fire.

**A forecast** replaces the periods from its tick on, so paths are timed again as at any change of weather. Tiles send copies of paths only as deep as the fire can come in a tick, and cannot send
deeper ones afterwards. So that depth now allows for very dry fuel, and a forecast that would need more is refused.

**An observation** could have only dropped the paths beyond the perimeter. The false scar would then have stayed, as a firebreak. So every tile erases what lies outside, drops all paths and
what it has heard of its halo, and reports its cells anew. The perimeter is then lit like any other, and the test requires the fire to be that of the perimeter alone.
The model does not know which tiles sleep on a scar. At first it ignited the whole landscape for a tick, which the leader refused wherever that would not fit the workers.
Now it wakes the tiles that exist, through `Waking`, and only the perimeter is charged. The records are the same.

| way to ask for that | verdict |
| --- | --- |
| a fifth optional function | Every model would have to list it in `omits` |
| a flag in `IgnitionSite` | The runtime would have to keep a list of such ticks in each copy of the model |
| a class to derive from | Chosen. A wrong name does not compile. It stands beside `Kernel`, not in it, to spare 227 files a new build; so a kernel that wraps another must remember to pass it on |

## A perimeter of 100,000 corners

One of 2.3 MB, around 2.6 million cells of 5 m, was given in each way. Twenty ticks took 0.9 s of processor time with it, and 0.5 s with 2,500 corners.

| given as | result |
| --- | --- |
| the scenario's ignitions | Taken. Three workers that moved tiles every 0.2 s ended with the digest of `reference` |
| `observed`, in `reference --inputs` | Taken, with the same records before and after `Waking` |
| `observed`, to a cluster | **Refused**, by the 64 KiB of `kMaxInputBytes` alone, since inputs lie whole in etcd's log and in every schedule |

## Larger inputs: not built

An input has 64 KiB, and 100,000 corners take about 2.5 MB. Storing them as chunks needs:

- The gateway writes the body to the stores as a chunk, and proposes only its hash and size once it has as many copies as a checkpoint's.
- The leader fetches it to vet it, and binds it to a tick only when every worker has it. Otherwise the fetch would hold up that tick.
- A worker that joins or rolls back fetches it before that tick. The stores keep and repair it for as long as the log, which no checkpoint supersedes.
- Snapshots, `GET /v1/inputs`, `verify` and the salvage of a log carry it. One that is written but never logged is deleted in time.
- The workers' room for inputs counts its size, and the simulator loses it at each of these steps.

The model needs nothing more: its shapes are indexed, and shared between its copies. Weather rasters could arrive in the same way, but only as imported pages.
