# Real fires outran the model

**The problem.** The manual scored Tubbs at 0.53, but after 12 hours, against a satellite's pass at 5.5. At that pass it scored 0.27 from the reported ignition, and ELMFIRE 0.42 with the same inputs.
A score is the Jaccard index against a concave hull of VIIRS detections. The data are those of ELMFIRE's validation cases, at 30 m, with the crown layers and the weather's rasters.

**The causes.** No arithmetic was wrong.

- Finney's method scales the crowns' speed by a share that comes from the *surface* speed. Under trees that is 2 m/min, so a gale left the fire crawling. FlamMap does the same.
- A spot fire stood still for 20 minutes. A point fire needs that long to reach 90% of its speed, but moves meanwhile.
- Embers scattered by 100 m however short their flight, so slow flanks leapt sideways.

## The equations

No constant was fitted. Each was checked against another program's source or an agency's table, as the papers could not be opened.

| what | source | read in |
| --- | --- | --- |
| an active crown fire makes 11.02 U^0.9 CBD^0.19 exp(-0.17 M) m/min, with U in km/h at 10 m | Cruz, Alexander and Wakimoto (2005) | Pyretechnics' `crown_fire.py` |
| it is active if that is over 3 / CBD, and else makes that times exp(-their ratio) | the same | the same |
| its length over its breadth is 1 + 8.729 (1 - exp(-0.03 U))^2.155 | Forestry Canada (1992), equation 79 | cffdrs' `LengthToBreadthRatio` |
| a point fire runs R (t + exp(-at) / a - 1 / a), so it lags by 1 / a, which is 522 s at 0.115 a minute | the same, 71 and 72 | cffdrs' `DistanceAtTime` |
| a neutral wind's direction has a deviation of 10 degrees | Pasquill's class D | NOAA's READY table |

**Where we differ from those programs.** Pyretechnics lights no crowns under 40% of cover, and takes Rothermel's shape. Forestry Canada accelerates a fire more slowly when part of a closed canopy burns. Neither was tried.
The fine fuel's moisture stands for Cruz's estimate of it, as in Pyretechnics. The shape stops at 8, as the surface's does.

## Each change by itself

Tubbs has seeds 1 to 3. Camp's rows for single changes are from the prototype, with one seed.

| | Tubbs, 5.5 h | Camp, 5.8 h | Camp, 31.2 h | its km², of 383 |
| --- | --- | --- | --- | --- |
| d4218dbd, seed 1 | 0.27 | 0.11 | 0.50 | 283 |
| Cruz's crown fire | 0.49 to 0.53 | 0.26 | 0.35 | 658 |
| a delay of 522 s | 0.48 to 0.51 | 0.19 | 0.45 | 390 |
| a scatter of 10 degrees | 0.21 to 0.28 | 0.10 | 0.49 | 231 |
| **all three** | **0.56 to 0.61** | **0.27** | 0.33 to 0.35 | 644 to 664 |

The scatter gains nothing by itself. **The price is too much fire later**, and the combination was chosen on these two fires.
Camp's given winds point 23 degrees away from where it ran, and its moisture never changes, so a part of that miss is the data's.

**A fault that the shorter delay showed.** The variance of an ember's flight went with its mean, so a wind of 1 mm/s threw a few for tens of metres, and burnt 10% more than a calm. Under 1 m/s the whole shower now shrinks with the wind.

## Long ticks

An ember had to take two ticks, so the new delay would have refused ticks of over 261 s in a wind, where 600 had been allowed.

| option | verdict |
| --- | --- |
| stretch the delay to fit the tick | Arrivals would depend on the tick. Kept only for runs that have begun |
| **one tick** | Chosen |

The second tick had brought the reports of what had burnt around the landing. But tiles have since come to remember their halos, so nothing needed it any more. 150 eventful fires with a delay of 60 s had the same
arrivals at ticks of 60 and 4 s. Ticks from 523 to 600 s are still newly refused.

Cruz's fire is also faster than Finney's, so the top speed refuses some ticks in forest that it allowed. The import now lists the densest crowns for that. An older import is taken to have 2.55 kg/m³.

## The checks, before and after

| against | d4218dbd | now |
| --- | --- | --- |
| Behave's 273 cases | within 0.1% | the same |
| FlamMap's surface fire | within 1% | the same |
| FlamMap's crown fire | the same types; within 1% | the same with `crown_fire = "finney"`. The default is not FlamMap's |

## The cost

Processor seconds of `reference` or `export` on one thread, one run each on a machine with three times as much work as cores. Differences of a fifth are noise. These include [the new smoke](bugs/bug-smoke-depends-on-the-tick.md).

| fire | d4218dbd | now | burnt cells | cells, before and after |
| --- | --- | --- | --- | --- |
| `ordinary` | 10.9 | 12.8 | 186,408 | 804,964, 805,798 |
| `ordinary-bare-300s` | 3.1 | 3.3 | 186,344 | the same |
| `gusty` | 30.1 | 25.1 | 1,570,312 | 35.5, 36.0 million |
| `crowning`, which now names the old settings | 17.8 | 21.8 | 846,702 | 7.57, 7.58 million |
| `fire-125m` | 73.6 | 59.8 | 6,540,443 | 119.7, 119.8 million |
| Tubbs | 5.4 | 7.8 | 29,000, then 78,000 | |
| Camp | 44 | 65 to 78 | 315,000, then 715,000 | |

Each benchmark burns exactly the cells that it did.

Again on a quiet machine, three times in turn, with all the changes to the readers and the weather. These are processor seconds of `reference`.

| fire | d4218dbd | now | for each burnt cell |
| --- | --- | --- | --- |
| `gusty` | 26.8, 27.9, 30.6 | 27.4, 28.0, 26.5 | the same |
| `fire-125m` | 54.1, 56.2, 56.8 | 57.2, 58.2, 56.8 | 2% more, so the gain above was noise |
| Tubbs | 0.85, 0.70, 0.88 | 1.90, 1.97, 1.81 | 29 µs, and now 24 |
| Camp | 10.5, 10.0, 11.7 | 24.6, 24.1, 23.2 | 33 µs, and now 34 |

`ordinary` and `crowning` did not run there, for want of their rasters.
