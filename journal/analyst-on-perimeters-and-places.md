# An independent trial of units, large perimeters, named places and the supervisors

A model that wrote none of them read the changes from 7f33610e to e5eac340, and tried that build on real processes of one machine. Those of the parts, the feeds to `node`s, and the places under replicas passed again at 3a65ff80.
[Its reading of the changed tests](replaced-tests.md#from-7f33610e-to-3a65ff80) is with the others.

## Mended

- **The size of the pixels passed for the elevations' unit.** Worcester's elevations in feet, as `dem_30_m.tif` or `county_one_meter_dem.tif`, were read as metres in silence. Such a name now settles nothing.
  It can still contradict another sign, as in `LC22_CH_230_m.tif`.
- **Three assumptions had become silent:** a plane's metres, and the decimetres of trees and of crowns' bases. The import prints them again.

## The three exceptions

| exception | verdict |
| --- | --- |
| one perfect plane is in metres | A special case, for one made-up landscape of an older test. No survey can meet it |
| a band `CH` with one or two classes from 150 up is in decimetres | A special case, for another. Three classes or more are a sound sign |
| fractions under `hour` are hours if they end with the run | A special case, for `valleys-weather.csv`. The same file is refused with a tick more or less |

They stay, because files that followed 897f3e2's manual need them. Two more rules can misread: days under `hour` that average 1 or more apart, and densities in pounds beside metric bases, which took the crown fire
from Worcester. All five are known issues, with tests.

## Left open

- **After an alarm, `stop` gets 200, but no `node` had exited 100 s later.** They wait for the last tick to be saved. That rule is as it was, and the 503 used to hide it. After SIGTERM they took 65 s.
- **A lone worker that gets SIGTERM goes on ticking, but every input gets 503** until another worker comes. The leader takes it for the run's end. `drain` refuses the last worker, so this takes a signal to the worker itself. Fixed since: a store must be leaving too.
- **A place's query moves its whole tile's diary.** With 1,000 places in one tile and 4,000 ticks, workers of 96 MiB finished the run, but answered 503 for those places from then on. Its advice to narrow the window cannot be followed. 256 MiB were enough.
- **A refused observation keeps the room of its parts.** With workers of 96 MiB, the fourth of 14 inputs each was refused after 9. A wind still fitted.
- A large body with no token has its connection closed before Python can read the 401.

## What held

| trial | result |
| --- | --- |
| Worcester, Santa Ana and Camp in 56 forms: feet, metres, tags, names and layers of slopes | Right or refused with the cause, but for the above |
| 87 forms of a file of hours and one of places | The same |
| Every wildfire scenario of the examples, the benchmarks and the real fires | Starts unchanged |
| A run that 7f33610e began with assumed units, fractional hours and an observation | Verifies and exports. It resumes and branches with that build's digests |
| Tubbs's hull, roughened to 100,000 corners with 3,000 spot fires, under one key through two gateways over TLS | Logged once, in five inputs. So it was when both gateways or all coordinators were killed between the parts, or the run paused or stopped. All 65 digests were those of the whole GeoJSON |
| Branches from between the parts, with and without the observation | The digests of `reference` |
| 17 oversized or malformed inputs | Refused within 0.3 s, and nothing logged |
| 1,002 places for 4,000 ticks, with three deaths, a crash and an observation, under replicas, rebuilds and rollbacks | All 712 histories were beginnings of the last ones, which agreed with exports and a branch. Names with markup, NUL and 5,000 letters came back as given |
| Feeds through three gateways during six ends of four `node`s, by `stop` or SIGTERM, two with the coordinators killed; three Ctrl-C on `up` | Each left a sound `final` with every acknowledged input, 1,023 in all. Inputs were taken again after each resume and restart |
| Three gateways after their own alarms | Took pauses, resumes and a stop, and published no further tick, also under a new leader |
| Twelve inputs to a run that is paused at a large ignition | The five smallest were taken, and the run went on without a halt |

## The supervisors, line by line

No lock is held across a call that waits, the two locks have one order, and no data race was found by reading. These differences seem harmless:

- A member that has taken over a tail asks the others again before it starts.
- One that is forked asks for the quorum before it withdraws its clearance, and no longer after.
- One that was restored says so once, and not at each attempt.
- A `node` repeats its signal to a draining store at every step, and reads its marks after its roles have started.
