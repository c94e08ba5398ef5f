# Smoke depends on the tick

**How it showed.** The test of a fire of two minutes allowed 30% at ticks of 10 s. Found by a model that listed the known bugs.

**The causes.** Most of that was the test's: a tick shows the smoke of its start, so it compared 110 s with 120 s. At the same moment, against ticks of 0.025 s:

| `tick_s` | 1 | 10 | 30 | 60 |
| --- | --- | --- | --- | --- |
| area | 0.99 | 0.94 | 0.77 | 1.65 |
| peak | 1.00 | 1.05 | 1.16 | 0.42 |

The mass is within 0.5%. Fresh smoke does not diffuse in its first tick. And smoke diffuses by at most one node in a tick, so at 60 s the nodes are twice as far apart.

**The tests.** `FireAndSmokeConvergeAsTheTickShrinks`, and `smoke_test.cpp`.

**An attempt, which is not merged.** Each fresh puff was made as wide as its age, and a tick got up to four steps of diffusion before its grid was made coarser.
At ticks of 60 s, against 1 s, that took the peak from 0.44 to 0.75 after two minutes, and from 0.82 to 0.98 after ten. So it still misses 10% for a young fire, and it changes every wildfire's digests.
Allowing for a fire's growth within the tick gave 0.86, but made a plume depend on the wind's angle by 8%, where `SmokeDoesNotDependOnTheWindsAngleToTheGrid` allows 5%.

## The fix

The cells alone space the nodes, and a tick has up to eight steps of diffusion, with a rim of copies that wide. Fires give off smoke in slices of 10 s. Each puff is laid
where the wind has carried it since, even if that turned, as wide as its age makes it, and less what has settled.

The worst cell's difference from ticks of 1 s, over the peak, for a fire of two minutes in chaparral:

| change | worst of 5 to 120 s |
| --- | --- |
| d4218dbd, in 5 m/s | 0.58 |
| steps, slices and spreading puffs, in 5 m/s at 10 m | about 0.03 |
| the same **in a calm** | 0.14 |
| fresh puffs spread as very short steps would spread them, and steps of 0.45 nodes² at most | 0.125 |
| steps of 0.25 at most, for up to four of them | 0.092 |

**A wrong guess:** that the first design would do, since it met 10% in a wind. One long step of diffusion has the right variance but too flat a top. Many short ones tend to
exp(-v) I(n, v), whose peak is higher than a Gaussian's. In a calm the youngest smoke lies on the peak, so the difference shows.

Then 993 random fires were compared with ticks of 1 s. They had cells of 1 to 30 m, ticks of 2 to 120 s, winds up to 8 m/s, and one to six ticks. 13 differed by over 10%, and one by 22%.
All were under 40 s old, when smoke grows too fast for a slice to count as steady. A tile whose fire is under 45 s old now quarters its slices, and the worst of the 993 is 9.0%.

On the axis of a steady plume, the model over Q / (H √(4πKux)) is 0.96, 0.95, 0.94 and 0.93 at 1 km, for ticks of 1, 10, 60 and 120 s. At 1.5 km it is 0.97 to 0.95.
Laying and painting add a variance of half a node squared, which is the rest of the error, and a third of the peak at 100 m.

Fresh smoke is gathered in doubles and rounded down once for each node. What is lost to that counts as settled, so the account is still exact.
[The cost](../real-fires.md#the-cost) is in the table of the other changes of results.

## Old checkpoints

A checkpoint has smoke in three places: keepers' arrays, masses on their way to keepers, and levels on their way to painters. None says which grid it is of.

| option | verdict |
| --- | --- |
| drop it at the upgrade | A town's smoke would vanish for an hour |
| keep an old run on its old grid | Keeps the bug, and two models for ever |
| **new kinds of message, and `FormerAir`** | Chosen |

The old grid follows from the scenario. An array is told by its size, which differs whenever the grids do, and a message by its kind. The first tick paints from the old nodes, and
lays each old node as a puff of a whole tick's age. Where the grids are alike nothing is converted. `test_frozen_runs.py` balances the account across the upgrade of each frozen run.
Five of those have another grid or version 9's puffs. The price is a reach that is wider by half an old district, where the grids differ.
