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

As GeoJSON it takes 2.5 MB, and an input has 64 KiB, since inputs lie whole in etcd's log and in every schedule.

| option | verdict |
| --- | --- |
| raise the limit | Six would fill a run's 16 MiB, each would take 25 MB in every worker, and a seal would wait for etcd to write it |
| chunks in the stores, logged by their hash | Changes what is stored. Vetting, joining, rollbacks, repair, snapshots, `verify` and salvage must each learn to fetch and keep them |
| round the corners and send their differences | Reckoned at 4 letters a corner, 400 KB whatever the grid. It changes a few cells, and every worker still tests every edge within the tick |
| the cells that it covers, in one input | Exact, but two of the eight below do not fit |
| **those cells, in as many ordinary inputs as they need** | Chosen. The protocol sees nothing new, so each part is as safe as any input |

The gateway has the model trace each polygon row by row, with the arithmetic of `Shape::cover`, and tell each row from the one before, as a fax does. The parts are logged one after another, under keys that follow from the client's.
The last input names them by their checksums, and only it acts. `--inputs` does the same for `up` and `init`. `reference` takes the GeoJSON whole, so it checks the tracing: the digests are equal.

Each of these has 100,000 corners. They are generated, since no mapped perimeter of that size was at hand: a rough one is a random fractal loop. Three workers of one thread ran each once, at a load of 70 on 32 cores.

| perimeter | outline, km | cell, m | million cells | logged, KiB | inputs | gateway's processor, s | longest wait for a tick, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| rough | 489 | 30 | 0.8 | 7 | 1 | 0.25 | 367 |
| rough | 489 | 10 | 6.8 | 28 | 1 | 0.27 | 284 |
| rough | 489 | 3 | 75 | 109 | 2 | 0.32 | 763 |
| rough, with 2,000 spot fires | 928 | 10 | 7.2 | 245 | 4 | 0.28 | 947 |
| rough | 147 | 5 | 2.4 | 15 | 1 | 0.27 | 192 |
| a circle | 28 | 5 | 2.5 | 5 | 1 | 0.21 | 165 |
| a circle | 94 | 3 | 78 | 29 | 1 | 0.27 | 475 |
| random spikes | 7,486 | 5 | 2.8 | 17 | 1 | 0.42 | 204 |

The gateway never passed 59 MB. The wait is the step of the observation's own tick, in which every tile is woken and the whole rim is lit: 40 to 851 ms of work. So that one tick is late.

**A wrong guess:** that 80 letters for each polygon would cover its memory. Workers set aside 6 bytes for each letter, a stencil takes 4, and its shape about 470 besides. Short ones are now padded by that sum.

A trial killed a gateway, worker, coordinator, member of etcd or store every 3 s, 43 in all, with a rollback, with two replicas and with a rebuild. Each of 41 such observations, with 70 parts, was logged once, and every digest was that of the whole GeoJSON.
