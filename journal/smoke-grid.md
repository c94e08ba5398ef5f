# Smoke has a coarser grid than the fire

## The problem

At 1 m and 10 s a tick, a wind of 4.5 m/s crosses 45 cells in a tick, and a diffusivity of 50 m²/s spreads smoke by 32 cells.
Near messages go one cell. The mass must also balance exactly, under any partition.

## Options

1. **A stencil on the cells**, with the tick cut to fit. Diffusion alone would allow 7 ms of simulated time in a tick at 1 m, so
   the forecast would run 15 times slower than the fire.
2. **Shift whole tiles by far messages**, and diffuse by one cell. The wind is then right, but the diffusivity at those settings
   could not exceed 0.03 m²/s: plumes would be pencil lines.
3. **A coarser grid for the air**, as WRF-SFIRE has. Nodes are every 4th to 64th cell, as far apart as one tick's diffusion needs.
   Their whole mass travels as far messages in each tick, in integer micrograms, and cells show it interpolated.

We ruled out the first two by this arithmetic, and built the third. It has no limit on the wind but the declared reach.

## What it costs

A cell of smoke is cheap: it is interpolated, counted and digested, and that is all. So a count of active cells flatters this
model beside `hotspot`, and docs/wildfire.md says so.

With nodes at every 4th cell, a tile sends about 400 messages, and in a profile of the demo at 10 m their posting, sorting and
hashing took over 40% of the time. Plumes have no detail at 40 m, so nodes are now at least 50 m apart, or 16 cells if that is less.

## A mistake

Tiles on the east and south edges painted smoke on cells beyond the landscape. The totals were right; a test that counted the
active cells of the whole landscape's window found 3% fewer.
