# What the wildfire model is checked against

[The manual](../docs/wildfire.md#real-fires) has the scores on real fires, and [the journal](real-fires.md) the trials behind them.

## How it is checked

| against | result | test |
| --- | --- | --- |
| Behave's 273 cases: spread rate, direction, flame length, intensity, length to width | within 0.1% | `rothermel_test.cpp` |
| FlamMap on Worcester's 220,846 surface-fire cells: spread rate and flame length | within 1% | `test_landscapes.py` |
| Cruz's active and passive speeds and Forestry Canada's shape, worked by hand; the embers' delay and scatter | within 1%; the area within 3% | `crowns_and_embers_test.cpp` |
| FlamMap there with Finney's crown fire: 1,518 passive and 7 active cells besides | the same fire type in every cell; spread rate and flame length within 1% | `test_fire_behaviour.py` |
| the analytic ellipse's area and head, after 300 cells, in 7 wind directions, with length to width up to 8, and on a slope | within 3% | `wildfire_test.cpp` |
| the sum of the ellipses of a wind that swings by 15 or 45 degrees, from twice for each cell of the head's run to once in 40 cells | within 3% | `wildfire_test.cpp` |
| the same for a strong wind that turns once, by 90 to 190 degrees, at 13 angles to the grid | within 3% | `wildfire_test.cpp` |
| the unbroken run, for fires that are sent their own perimeters, Tubbs among them | the same arrivals and flames | `test_going_on.py` |
| the same fire and smoke as `tick_s` shrinks, against 0.025 s | the smoke's area, mass and peak within 2% at 1 s and 7% at 10 s | `wildfire_test.cpp` |
| smoke at ticks of 5 to 120 s, against 1 s, for young and old fires, turning winds and quick settling | every cell within 10% of the peak | `smoke_test.cpp` |
| the Gaussian plume, 1 and 1.5 km downwind, at ticks of 1 to 120 s | within 10% of its peak; 3 to 7% low on its axis | `smoke_test.cpp` |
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

See [the scores at the satellites' true times](real-fires.md).
