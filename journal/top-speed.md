# A top speed makes arrivals the same at every tick

Embers [no longer wait for it](spotting.md).

**The problem.** At 897f3e2 a cell that one tick showed unburnt could later be given an arrival several ticks earlier. And 0.6% of the arrivals in chaparral at 5 m
differed between ticks of 10 and 60 s, [halos](bugs/bug-arrivals-depend-on-the-tick.md) notwithstanding. Both had one cause: influence had no top speed. A path from a trail could be due before the
cell that offered it had caught, and an ember went with the wind.

**The rule.** A new path or ember is *held* for one step of the top speed for each cell between its parent and its goal. It is timed when the hold ends, and is never due before that moment.
The top speed is 1.5 times that of the fastest fire that the landscape could have in the present weather. A tick is refused if it lasts more than 32 steps, the halo's width.
So nothing from beyond a halo reaches its tile within a tick, and a halo can skip whatever cannot reach the tile.

## Options

| | result |
| --- | --- |
| a least due time that is set once, when a path is offered | Lost at each change of weather, when paths are timed again. A leap of 12 cells could then take no time, once for each change in a tick. Not built |
| **a held state, whose time left is scaled at each change** | Needs no new bits: a steady path had no use for its `progress`, so checkpoints keep their layout |
| a top speed of 1 times the fire's | In an earlier trial two tests of small narrow fires failed, by 31 and 44%. Such a fire lights its first cells late, and must catch up |
| 2 times | Allows only 16 cells a tick, which refuses the known case above, at 20.5 |
| **1.5 times** | Allows 21 cells. All the ellipses hold. Lower factors were not tried |
| one least delay for all embers | Must be two ticks long. So it either refuses long ticks, or delays short hops by minutes |
| **embers wait for the top speed, for 64 steps at most** | Refuses no tick of its own, but see below |

## What else depended on the tick

- A tile settled its own paths to a halo's cell only if that cell was unburnt in its own working, which may be wrong. It now follows them unless the cell is reported burnt.
- A new firebreak reopened every tack in the tiles near it, so a tile and its neighbour's halo could disagree. It now goes by the path's own cell.
- Land that had made no report counted as burnt, so a new fire could not cross a border in its first ticks. It now counts as unburnt, and an ignition wakes every tile that it can reach in its tick.
- A sleeping scar then looks unburnt until it is woken. A far ember is held for two ticks' worth of steps, which wakes it in time. A live ignition gives no notice, so for 64 steps and 64 cells
  around any ignition, embers are held for at least a tick's worth. A false fire on the scar then has no way out, as the true one found none on the ground.
  That is an argument, with one gap: a crack between firebreaks, narrower than a cell, that the true fire missed and the false one hits. No such case has been seen.

**A wrong guess.** At first an ignition woke all tiles within 64 cells. The runtime counts those as tiles to come, and 5,000 lightning strikes made it spread the grid to fit in memory.

## What it changes

Burnt cells. "After" includes [the flanks' lower intensity](bugs/bug-flank-intensity.md), which throws fewer embers. The last column has `embers.longest_delay_s` at two ticks, so it shows nearly that change alone.

| fire | 897f3e2 | after | with the least delay |
| --- | --- | --- | --- |
| chaparral on a slope in 8 m/s, at 5 m, half an hour, no embers | 111,042 | 111,024 | |
| the same with embers | 130,447 | 122,906 | 131,082 |
| at 30 m, two hours, no embers | 49,358 | 49,352 | |
| the same with embers | 79,899 | 58,417 | 75,992 |
| Santa Ana at 30 m, 48 hours | 186,769 | 186,439 | |
| 12 hours of it, with 20 embers a hectare that fly up to 2 km | 64,124 | 46,997 | 59,191 |

**So the delay costs fires that embers drive on coarse cells over a fifth of their area.** A default of 240 s would give most of that back at 30 m, but would refuse every tick of over 120 s. The embers' rule has never
been calibrated, so the default is the one that refuses nothing. Whoever calibrates it should choose this setting too.

| processor seconds of `reference`, one run each on a busy machine | 897f3e2 | after, with [the new smoke](bugs/bug-smoke-depends-on-direction.md) |
| --- | --- | --- |
| the chaparral at 5 m, which has no smoke | 2.2 | 1.1 |
| the example, 900 ticks | 21.2 | 11.6 |
| Santa Ana at 1 m, 300 ticks | 38.9 | 34.0 |
| Santa Ana at 30 m, 48 hours | 45.6 | 38.5 |

**Checks.** Besides the tests, 240 random fires were run at the longest tick and at a half to a tenth of it. They had valleys or uniform ground, cells of 3 to 30 m, weather that changed within
ticks, wet spells, far embers, sleeping scars that were lit again, firebreaks and live winds. No arrival or flame differed.

A run that 897f3e2 began with a longer tick, or a stronger live wind, still goes on. Fire that is heard of late is then dated at the start of the tick that hears it.
