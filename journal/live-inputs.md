# What live inputs cost, and who pays

## The problem

Valid inputs could stop a run with no fault anywhere. The leader vetted each on its own thread, by copying the model and searching
100,000 ticks, so a burst had the coordinators depose each other. A new leader added the log's inputs in quadratic time. Forty
intricate ignitions made one step outlast a worker's heartbeat, in every replay. The inputs were outside `--worker-memory`, and an
ignition was compared with the workers' whole capacity. The simulator saw none of it, because model code took no time there.

## The models

Inputs are kept in a persistent tree (`InputIndex`) that the model's copies share, and edges in a tree of capsules. Seconds for
`reference`, one run each on a busy machine, with the same output:

| inputs | at 063af41 | now |
| --- | --- | --- |
| none, 300 ticks | 0.13 | 0.14 |
| 40 ignitions of 10,800 points within two cells | 10.17 | 0.30 |
| 10 firebreaks of 4,000 long diagonal edges, through the fire | 1.62 | 0.04 |
| 10 firebreaks of 4,000 points within one cell, beside the fire | 5.95 | 0.58 |
| 7,200 winds, 3 ticks | 3.37 | 0.02 |
| a wind in each of 2,000 ticks | 8.32 | 9.83 |

- The last row is the model's definition at work: a path is timed through every period of weather since it set out. Walking a tree
  costs more than walking an array.
- Boxes would have been simpler than capsules, but the box of a long diagonal holds every cell near the fire.
- Through rounding, `Segment::crosses` is sometimes true of two segments that lie apart on one straight line. Digests had to stay
  the same, so the search also visits runs that are in line with a path. A unit test has such cases.
- 300 random scenarios with random input logs gave the same output as 063af41.

## Vetting beside sealing

A job cannot know which tick will be free when it ends.

| option | why not |
| --- | --- |
| hold the horizon until the job ends | a slow input stops the ticks. It is now a planted bug |
| vet for a guessed tick, bind to the real one, add it again | sealing waits for the second job, and the tick that was vetted is not the tick that is run |
| **vet for the tick it will have; if that is sealed meanwhile, vet again for one twice as far ahead** | chosen. A slow input is vetted twice and takes effect later, and nothing else waits |

The same job finds the ignitions of the next 128 ticks. With a separate job, a steady feed could void them before each seal. So a
batch costs as much as what ignites soon, whatever the length of the log. `add_input` returns when and where an input ignites, which
replaces the search of 100,000 ticks. A model that returns nothing is searched in the input's own tick only.

A new leader still cannot seal until its model has the log's inputs. With 7,759 winds, the run went on 1.3 s after the leader's death.

## Memory

An input's cost is a formula of its size, not a measurement, so the leader and the workers agree on it from the log alone. A unit
test holds the bundled models to their share of it, with the densest JSON. The formula is cautious: workers of 64 MiB took 28 of
100 firebreaks of 64 KiB, and peaked at 22 MiB. A bulletin's schedule now travels as a shared body. Before, a worker copied and encoded the
whole log for each of its children at a rollback, and so did the leader.

Room for an acknowledged ignition is a `Reservation` in the log, so a new leader need not count the tiles again.

## The messages of an ignition

An ignition was weighed by its tiles alone. A strip-firing pattern with 54 MiB of tiles sends 126 MiB of messages in its first tick. Two
workers of 256 MiB acknowledged it, and the run halted on that tick.

| option | why not |
| --- | --- |
| assume that the new tiles send as many messages as the grid's do | the capacity allows for that already, and this input sends far more |
| let the model declare the most that a tile can send | every model would need it, and the bound would refuse nearly all large inputs |
| step all the tiles that ignite | a large ignition would take seconds, and a slow input is vetted twice |
| **step a sample of 256 of the tiles on an empty grid, with and without the input** | chosen. It asks nothing new of a model. That input is now refused in 0.4 s |

Counting the messages at their exact size was not enough. An input whose embers scatter over empty land, and which took 77% of the
free capacity, was acknowledged and still halted the run, because the leader learns where messages land only by overflowing. So the load of
the messages counts twice, which is [the margin after an overflow](memory.md#telling-an-operator-once-how-many-workers-are-enough). Eight
such inputs within 15% of the new limit then all ran, after two rollbacks each. The price is that some inputs that would have fitted are refused:
the strip pattern is taken up to about 145 strips, and 200 ran well. A refusal can be mended, and an acknowledgement cannot.

The leader now runs a model's `step`. A step that throws gets its input refused, which is better than an alarm. One that crashes takes the
leader with it, but the input is then not in the log.

## Repeated rollbacks

The first version halted after five failed attempts at one tick until an operator resumed it. Within 2,000 seeds the simulator found
a storm that killed five different workers just so, after which the run never went on. A leader cannot tell that from a model that crashes. So the
halt ends by itself after 30 s, for one more attempt, and the time doubles with each failure. Deaths before that tick
[now count too](recovery.md#every-death-before-a-new-tick-is-counted).

## What the bursts found

Bursts of inputs made one seed's grid so large that two clients' queries took 11.3 MB/s of its workers' link of 12.5. The last
checkpoint, which yields to any queue on the link, was abandoned after 40 s, and the next was no faster. A worker now starts no capture
while the run waits for its checkpoint and more than 1 MiB of answers is unsent. That checkpoint then took 11 s.
