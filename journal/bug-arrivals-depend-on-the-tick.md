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

**Is an exact fix impossible?** Only for tiles that compute nothing but their own cells. Take two runs that differ only in a fire that is about to cross
into a tile within the tick. That tile has the same cells and messages in both, so it publishes the same, and in one of them that is wrong. The argument
says nothing against copies of the neighbours, and a fire's run in a tick [now has a limit](bug-fast-fire-falls-behind.md). But a path from a trail may be due
before the cell that offers it has caught, so that limit does not bound how far a cell's influence goes. Nobody has built it.

**The bound.** A slower path can take a cell only in a tick before the quicker one is heard of. So the fire loses at most a tick at each border,
and at each flight of an ember, which is also heard of a tick later. It is not true that times are good to one tick. A cell that is lit by another
path hands on another trail, and the cells beyond get another share of [the grid's own error](fire-spread.md). With cells of 30 m, that moved an
arrival by 13 s between ticks of 0.25 s and of 1 s.
