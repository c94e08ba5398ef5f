# Smoke depends on the tick (open)

**How it showed.** The test of a fire of two minutes allowed 30% at ticks of 10 s. Found by a model that listed the known bugs.

**The causes.** Most of that was the test's: a tick shows the smoke of its start, so it compared 110 s with 120 s. At the same moment, against ticks of 0.025 s:

| `tick_s` | 1 | 10 | 30 | 60 |
| --- | --- | --- | --- | --- |
| area | 0.99 | 0.94 | 0.77 | 1.65 |
| peak | 1.00 | 1.05 | 1.16 | 0.42 |

The mass is within 0.5%. Fresh smoke does not diffuse in its first tick. And smoke diffuses by at most one node in a tick, so at 60 s the nodes are twice as far apart.

**The tests.** `FireAndSmokeConvergeAsTheTickShrinks`, and `tests/known_issues/test_fires.py`.
