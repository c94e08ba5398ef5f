# Arrival times depend on the length of a tick

**This is not mended.** The guide said that they do not. It now gives [the measured differences](../docs/wildfire.md#settings), and
`tests/known_issues/test_wildfire_limits.py` shows one.

**The cause.** Tiles exchange messages once in a tick. A path that starts and ends within one tick, in different tiles, is heard of a tick
late, and a slower path may have lit its cell by then.

**Why a shorter tick is no cure.** It would be if every path took some least time. But a path from a trail may be due at any time after the cell that
offers it has caught, however soon. A shorter tick only makes that rarer.

**What was tried.** A late path was allowed to overrule a later arrival time and to spread again. That cut the worst delay at ticks of 300 s from 193 s
to 53 s, but at 60 s it stayed at 47 s, and most of the cells that had differed still did: what the slower path has set off cannot be called back.
It also changes arrival times that a forecaster has already seen, and throws a cell's embers twice. It was left out.

**What would work.** Either several exchanges in a tick, until no tile has news, or each tile computing again all the fire that can reach it within the
tick, from copies of its neighbours' cells and paths. The first is another runtime. The second is another model, and needs a limit on how far a fire runs in a tick.
