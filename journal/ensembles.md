# Ensembles

**Problem.** One run says nothing of how much a fire depends on its forecast's errors, and a script of exports would import, step and write each member by itself.

| how a member differs | for | against |
| --- | --- | --- |
| a rewritten weather file | no change to the model | misses rasters and forecasts that came as inputs; a snapshot's past would change |
| a live input | works from any tick | every cluster would have to vet and replay it |
| **a table `variation` in the scenario** | the model's checks of `tick_s` see the member's weather; a member can be run alone | chosen |

The first two were not built. Members run side by side, each on one thread unless cores are left over, since a 30 m fire has too few tiles to share out.
They are a Latin hypercube over even ranges. The ranges are round numbers, fitted to nothing.

**Cost.** Twelve hours of Tubbs with crown fire and no smoke took 2.5 s of processor time as one `reference`, and 30 s as 12 members with their rasters,
in one run of each on a busy machine. The members burnt from 6,169 to 9,631 ha. Wall time on all the cores was not measured.

**Wrong guesses.**

- The member's seed could hold from tick 0, since a snapshot's past is stored anyway. Then a member that was run alone differed from the same member in the ensemble. The seed now changes at `from_tick`, and the two agree to the bit.
- A test compared a member with a raster of its own wind, which the import rounds to a tenth of a degree. A difference of 0.03° changed a fire of 50 ha by 3%. The test now turns by whole degrees, with the same limits.

**Not done.** An error is the same everywhere and at all times. Members run on one machine. Named places, with their history of smoke, need a record for each tick that a model cannot give yet: its totals are fixed when it is compiled.
