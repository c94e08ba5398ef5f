# What the wildfire model is checked against

[The manual](../docs/wildfire.md#real-fires) has the scores on real fires, and [spotting](spotting.md) has every trial behind them.

## How it is checked

| against | result | test |
| --- | --- | --- |
| Behave's 273 cases: spread rate, direction, flame length, intensity, length to width | within 0.1% | `rothermel_test.cpp` |
| FlamMap on Worcester's 220,846 surface-fire cells: spread rate and flame length | within 1% | `test_landscapes.py` |
| FlamMap there with crowns: 1,518 passive and 7 active cells besides | the same fire type in every cell; spread rate and flame length within 1% | `test_fire_behaviour.py` |
| the analytic ellipse's area and head, after 300 cells, in 7 wind directions, with length to width up to 8, and on a slope | within 3% | `wildfire_test.cpp` |
| the sum of the ellipses of a wind that swings by 15 or 45 degrees, from twice for each cell of the head's run to once in 40 cells | within 3% | `wildfire_test.cpp` |
| the same for a strong wind that turns once, by 90 to 190 degrees, at 13 angles to the grid | within 3% | `wildfire_test.cpp` |
| the unbroken run, for fires that are sent their own perimeters, Tubbs among them | the same arrivals and flames | `test_going_on.py` |
| the same fire and smoke as `tick_s` shrinks, against 0.025 s | the smoke's area, mass and peak within 2% at 1 s and 7% at 10 s | `wildfire_test.cpp` |
| arrival times at short ticks and at the longest, with embers, changing weather, firebreaks and live inputs | the same bits | `wildfire_test.cpp` |
| intensity, against the front's speed as the arrival times show it, also on a slope and in a wind that turns | within 10% in over 90% of the cells | `wildfire_test.cpp` |
| a plume's peak in winds at other angles to the grid, at cells of 5 to 30 m and ticks of 2 to 120 s | within 5% | `wildfire_test.cpp` |
| the smoke's account | exact | `wildfire_test.cpp` |
| scenarios, weather, ignitions, ground and live inputs that are fuzzed | refused, or stepped with no fault | `tests/fuzz` |
| the single-machine run, through moves, deaths and live inputs; SSE2, AVX2 and AVX-512 | the same bits | `test_wildfire.py` |

Tests on real landscapes skip unless `TICKGRID_DATA` names a folder that has them:

- `worcester_vt/`: `test/data/landfire_inputs/*/*.tif` of github.com/pyregence/pyretechnics, with its `flammap_outputs` as `flammap/`
- `santa_ana_ca/`: `test/gridfire/lab/benchmarks/rhino-input-deck/fuels_and_topography/` of github.com/pyregence/gridfire

## Real fires

`embers.per_hectare` and `embers.decay_m` were fitted to **Tubbs (2017) and Camp (2018)**, so these scores flatter the model, and no other fire has been tried. Each is the
Jaccard index, the area burnt in both over that in either, against a rough hull of satellite detections. The data are those of ELMFIRE's validation cases, at 30 m.

| | Tubbs, 12 h | Camp, 36 h |
| --- | --- | --- |
| Pyretechnics' published constants, with crowns and the weather's rasters | 0.48 | 0.46 |
| **the defaults**, with the same; three seeds | **0.53** | **0.51 to 0.53** |
| with the weather's mean in place of its rasters | 0.52 to 0.56 | 0.47 to 0.50 |
| and without crowns | 0.25 | 0.48 to 0.49 |
| without embers, but with crowns and rasters | 0.06 | 0.15 |
| ELMFIRE's stored results, Camp's with a wind that was turned to fit | 0.56 | 0.49 |

**Its Tubbs is less than half as fast as the real one.** The hull is of 5.5 hours, when the model has burnt a seventh as much and scores 0.11.

**Give the crown layers**: without them a fire in forest is far too small. [The journal](spotting.md) has every trial.
