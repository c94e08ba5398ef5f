# Weather that runs out

**Problem.** Three lines of a calm night served a run of 24 hours, which burnt 2,841 cells for 14,400. Three separate checks looked only at the run's start,
with limits of six hours and a day, and none looked at a raster of one band.

**One rule.** Each forecast has a time at which it runs out. It is a step after its last line, and as long again up to two hours, so that a line may come late.
Those margins are a judgement. The three checks are gone.

**Who refuses.** Refusing in the model's constructor was the first idea. But that cannot see a forecast in `--inputs`, or `--ticks`, and it would refuse a live run
that awaits forecasts. So the model only reports, and the commands that no forecast can reach any more refuse. A run's own copy of its scenario is never refused.

**Who reports.** The map used to work the wind out from the input log, and gave up after a live forecast. Now the gateway keeps a copy of the model,
gives it each input that changes the weather, once, and asks it. Exports ask in the same way. A total in each tick's record was the other option, but totals are sums over
tiles, and a run with no fire has none.
