# An accepted input halted the run when its embers scattered

**How it showed.** The largest hotspot disc that the workers would accept halted the run within a few ticks, as out of memory, in 6 of 8 settings with embers that fly
far. The disc did not grow. Found by a second reader, who suspected it; it had no test.

**The cause.** There were two.

- Only an input's first tick was tried. Cells that have just appeared have heard nothing, and in hotspot all their embers then fly the same way. From the second tick on, each
  falls in a block of its own, and [weighs 16 times as much](bug-indexes-outside-the-budget.md).
- The room for an input was the capacity less the grid's *tiles*. The messages of earlier inputs counted only until those had ignited. With the first cause mended, a
  series of smaller discs still halted the run in 5 of 5 settings.

**The fix.** The sample is stepped for two ticks, and the heavier one counts. Its reservation lasts until the second has run. From then on each worker's heartbeat says how much of its
capacity its messages take, and that counts with the same margin as an input's own. That alone still halted 4 of the 5, since the balancer counts mail on
empty land in full. So all messages beyond the usual share are now weighed as if they landed there. None of the 5 then halted, though most had a rollback.

A model whose messages rise later still, like a fire that grows, can fill the cluster. No trial of a bounded length can foresee that, and the run then halts and asks for workers.

**The tests.** `Vetting.AnIgnitionNeedsRoomForEmbersThatScatterOnlyInItsSecondTick` and `test_an_ignition_must_fit_with_embers_that_scatter_later`.

**What is left.** `tests/known_issues/test_scattering_inputs.py` sends such a series. It fails without the second part of the fix. With it, it passed 30 times and failed once, on a busy machine.
A tester of the fix saw that once in 61 more runs: the leader halted the run on its forecast alone, four ticks after the last input, though no worker had overflowed.
Embers land where nothing has ignited, so the forecast probably takes their sudden rise for a trend. Such a halt ends by itself after 10 s.

That tester also found that a worker reports no sent messages from when it loads a checkpoint until it has stepped a tick. So a full run that was started again while paused accepted a
disc that it had refused before, and then halted for 10 s.

The second part of the fix also refused the smallest inputs while a fire's own messages were heavy, which failed `test_fault_memory.py` in CI. So the messages now leave room
for an input of up to a sixteenth of the capacity, if the tiles do. A series of such inputs can again fill the cluster, which then halts and asks for workers.

**The cost.** `WorkerBeat` has a new field. The trial takes twice as long. A sample's messages share fewer blocks than the whole input's, so some inputs that would have fitted are refused:
in one setting that had run well, the largest radius fell by half.

**Two later attempts, both undone.**

- A small input was spared only the margin on the grid's messages, and not the messages themselves. A series of discs of radius 150 still halted the run. And all eight cases of
  `test_fault_memory.py` failed, since a full run refused the smallest inputs.
- A worker that had only loaded reported the messages that it had loaded as sent. The room that a paused run offered still grew at a restart, from 2.7 million cells to 3.7,
  against 4.6 without the change. The likely rest is that fresh workers state their capacity for the usual share of messages.

**A halt on the forecast alone** also failed `test_the_sent_log_gives_way_to_tiles` once, two ticks after its fire had stopped growing. The leader extends the trend by the age of its last sample plus 8 ticks.
That fire's forecast came within 4% of the room: with 92 MiB for 96 it halted there at the first try. It grew by nearly 3% a tick, so a sample that was two ticks late would be enough. [That has its own page](bug-halt-on-a-stale-trend.md).

## The trend that was not there

**The wrong guess** was that the exemption of small inputs let the series fill the workers. With that narrowed, it halted just as before, at two thirds of the room.

**The cause.** The leader expected a steady load of 16 MB to grow by 0.9 MB in each tick. The pieces of scattered messages are cut anew in each sample. A piece that seems to lose most of its load
is not believed, while the one that gains it is, so their trends added up to far more than nothing.

**The fix.** The whole grid's trend in bytes is now no more than that of the samples' totals. `Forecaster.ExpectsNoGrowthOfALoadThatOnlyMovesAbout` shows it.

A small input may now have only an eighth of the room that the samples leave, or 512 KiB, and only the latter until the workers have stepped. A worker that has only loaded counts what was sent to it as what it sends.
So a restart gives a paused run no more room. The tests are now in `tests/cluster/test_scattering_inputs.py`.

**Still open.** Inputs of under 512 KiB are taken while their tiles fit, since a full run must not refuse a point ignition, so enough of them can fill it. And an amendment to a stopped cluster cannot know its workers.
