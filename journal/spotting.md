# Spotting, and two real fires

The delay, the scatter and the crown fire [have changed since](real-fires.md). The scores here are at the ends of the runs, which flatters a slow model.

**The problem.** With 897f3e2's own rule for embers, the model burnt 4% of Tubbs and 11% of Camp (Jaccard 0.03 and 0.11). Since then embers also
[waited for the top speed](top-speed.md), which took up to 27% off a fire that they drive. The aim was 0.6 and 0.5 with one set of defaults, fitting three constants at most.

## The model

| option | verdict |
| --- | --- |
| Albini's torching trees, as in FARSITE | Needs species and diameters that the rasters lack, and throws nothing from chaparral. Not built |
| ELMFIRE's, whose embers light at once | An ember would need a top speed again |
| **GridFire's and Pyretechnics'**: ELMFIRE's lognormal distance, and Perryman's decay, chance and delay | Chosen. Its 20 minutes are longer than two ticks, so no ember is held, and a halo need not throw any |

The equations and constants were read from those programs' sources and manuals, and not from the papers. GridFire throws from a share of the cells above an intensity.
Ours is a number for each hectare above a flame length, which does not depend on the cells' size, and keeps the old settings' meaning.

The price is that a tick of over 600 s is refused in a wind. A delay that grew with the tick would have refused nothing, but arrivals would then depend on the tick.

| constant | published | default |
| --- | --- | --- |
| `per_hectare`, **fitted** | about 0.2 (ELMFIRE's manual; Pyretechnics' 1e-9 for each kJ, at 20 MJ/m²) to 200 (its 1e-6) | 50 |
| `decay_m`, **fitted** | 200 (Perryman) to none (ELMFIRE) | 700 |
| `distance_m`, the two exponents, the variance, `crosswind_m`, `delay_s` | 10, 0.3, 0.55, 425, 100, 1200 in Pyretechnics' examples | the same |
| `least_flame_m` | ELMFIRE's 1,000 or 2,000 kW/m are 1.9 or 2.6 m | 2, as before |
| `farthest_m` | none | 3000. The trials had 5000 |

## Trials

Tubbs / Camp, seed 1, 30 m cells and 60 s ticks. Other seeds differ by up to 0.04. The first three rows and the last are of the final model. The others are from before crowns
[carried a fire a little sooner](crowns-and-local-weather.md).

| per hectare, decay, and what else differs | mean weather, no crowns | with crowns | and the weather's rasters |
| --- | --- | --- | --- |
| no embers | 0.03 / 0.11 | 0.04 / 0.11 | 0.06 / 0.15 |
| published, as ELMFIRE's manual: 0.17, none, flames of 2.55, a delay of 120 | 0.03 / 0.11 | 0.06 / 0.12 | 0.06 / 0.16 |
| published, as Pyretechnics: 200, 200 | 0.14 / 0.43 | 0.45 / 0.49 | 0.48 / 0.46 |
| 2, none | 0.04 / 0.22 | 0.11 / 0.26 | 0.14 / 0.34 |
| 20, none | 0.35 / 0.41 | 0.53 / 0.43 | 0.52 / 0.51 |
| 60, none | 0.43 / 0.41 | 0.41 / 0.44 | 0.43 / 0.44 |
| 100, 500 | 0.29 / 0.49 | 0.54 / 0.43 | 0.56 / 0.46 |
| 70, 500 | | 0.55 / 0.48 | 0.50 / 0.50 |
| 40, 1000 | | 0.53 / 0.48 | 0.53 / 0.52 |
| 20, none, flames of 1.2 | 0.51 / 0.42 | 0.45 / 0.40 | 0.47 / 0.48 |
| 10, none, any flames | 0.48 / 0.39 | 0.46 / 0.39 | 0.51 / 0.51 |
| 100, 300, flames of 1 | 0.47 / 0.42 | 0.51 / 0.41 | 0.51 / 0.44 |
| 50, 400, flames of 1.2 | 0.47 / 0.50 | 0.47 / 0.48 | 0.46 / 0.50 |
| 25, 700, flames of 1.2 | 0.47 / 0.49 | 0.52 / 0.48 | 0.46 / 0.52 |
| 50, 500, flames of 1.5 | 0.24 / 0.51 | 0.52 / 0.48 | 0.51 / 0.51 |
| 20, none, crosswind 1 | | 0.50 / 0.41 | 0.48 / 0.54 |
| 40, none, crosswind 20 | | 0.49 / 0.41 | 0.47 / 0.52 |
| 30, 2000, crosswind 50 | | 0.51 / 0.44 | 0.50 / 0.53 |
| 100, 500, crosswind 30 | | 0.52 / 0.45 | 0.53 / 0.53 |
| 200, 400, crosswind 10 | | 0.53 / 0.45 | 0.52 / 0.54 |
| 100, 1000, crosswind 1 | | 0.51 / 0.41 | 0.53 / 0.54 |
| 15, none, crosswind 237 (Himoto's) | | 0.42 / 0.38 | 0.42 / 0.41 |
| 40, 700, distance 12.7 | 0.23 / 0.45 | 0.56 / 0.48 | 0.52 / 0.53 |
| 40, 700, distance 15 | 0.27 / 0.42 | 0.51 / 0.46 | 0.54 / 0.53 |
| 30, 500, a delay of 600 | 0.22 / 0.34 | 0.54 / 0.49 | 0.50 / 0.52 |
| 100, 300, a delay of 600 | 0.19 / 0.49 | 0.51 / 0.39 | 0.52 / 0.43 |
| **50, 700** | 0.26 / 0.48 | 0.56 / 0.48 | **0.53 / 0.52** |

With crowns and rasters the defaults burn 78 km² of Tubbs's observed 93, and 326 of Camp's 395.

**Tubbs's 0.6 was missed.** No third constant gained more than a seed does, so none was fitted. [Its causes](#why-tubbs-scores-053) are below. Camp's western lobe is missed in both kinds of weather.

**Wrong guesses.** We expected crown fire alone to mend Tubbs. It gave 0.04: crowns matter because their flames throw embers over the roads.
We expected a narrower shower to suit so narrow a fire, and it did not.

**What is weak.** Flames of 1.2 m would do better where the crown layers are missing, but would have grass throw embers, on the evidence of two fires in extreme winds.
Even so, `ordinary` burns 339,000 cells with the defaults, and 186,000 with the old rule. Nothing says which is right for such a day.

## Why Tubbs scores 0.53

One run with the defaults, crowns and rasters, seed 1, was laid over the hull and the fuel map. Nothing was fitted.

| km² | | within 10 km of the ignition | beyond |
| --- | --- | --- | --- |
| in both | 59.2 | 40.7 | 18.4 |
| observed, and cannot burn here: 12.7 of town, 5.5 of roads, 1.4 of fields and water | 19.6 | 3.7 | 15.9 |
| observed, and fuel that did not burn | 14.3 | 6.3 | 8.0 |
| burnt, and not observed | 19.0 | 13.2 | 5.8 |

**Ground that cannot burn is the whole distance to 0.6.** On fuel alone the score is 0.64. A hull that is drawn round our fire as the observed one was, from points 375 m apart, scores 0.59.
Getting there by right needs fire that spreads among buildings.

**But the score flatters the model, which is less than half as fast as that fire was.** The satellite passed 5.5 hours after the start, and the run is scored at 12, as ELMFIRE's was.

| hours | 4 | **5.5** | 7 | 8 | 10 | 11 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| km² burnt, of 93 observed | 5.8 | **13.2** | 24.8 | 35.3 | 56.8 | 67.6 | 78.2 |
| score | 0.05 | **0.11** | 0.22 | 0.31 | 0.47 | 0.52 | 0.53 |

The real head had run 17.9 km by then. Ours has run 10.3, and 15.9 after twelve hours. **A wrong guess:** this page had blamed the longer run for a part of the miss. The score rises with every hour of it.
Whether the spread, the embers or the given winds are too slow is not known, since there is one observation.
