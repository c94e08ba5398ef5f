# Smoke depends on the tick (open)

**How it showed.** The test of a fire of two minutes allowed 30% at ticks of 10 s. Found by a model that listed the known bugs.

**The causes.** Most of that was the test's: a tick shows the smoke of its start, so it compared 110 s with 120 s. At the same moment, against ticks of 0.025 s:

| `tick_s` | 1 | 10 | 30 | 60 |
| --- | --- | --- | --- | --- |
| area | 0.99 | 0.94 | 0.77 | 1.65 |
| peak | 1.00 | 1.05 | 1.16 | 0.42 |

The mass is within 0.5%. Fresh smoke does not diffuse in its first tick. And smoke diffuses by at most one node in a tick, so at 60 s the nodes are twice as far apart.

**The tests.** `FireAndSmokeConvergeAsTheTickShrinks`, and `tests/known_issues/test_fires.py`.

**An attempt, which is not merged.** Each fresh puff was made as wide as its age, and a tick got up to four steps of diffusion before its grid was made coarser.
At ticks of 60 s, against 1 s, that took the peak from 0.44 to 0.75 after two minutes, and from 0.82 to 0.98 after ten. So it still misses 10% for a young fire, and it changes every wildfire's digests.
Allowing for a fire's growth within the tick gave 0.86, but made a plume depend on the wind's angle by 8%, where `SmokeDoesNotDependOnTheWindsAngleToTheGrid` allows 5%.
