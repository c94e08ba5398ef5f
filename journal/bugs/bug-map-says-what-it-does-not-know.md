# The map stated six things that it did not know

**How it showed.** The page of 897f3e2 was tried as a forecaster would use it. In each case a default, or the mere acceptance of a request, was shown as a fact.

| it said | now | not chosen |
| --- | --- | --- |
| a wind of 8 m/s from 270°, whatever blew | the model describes its forecast, and the page lays the input log over that. It names the tick of which it is sure | the wind in each tick's totals, which would change every record; in the status, for which the gateway would have to replay the inputs |
| that an ignition in a lake "takes effect" | after that tick the page looks for a cell in the circle that has caught since. If there is none, it says so and drops the mark | a refusal by the leader, which has no cells and so cannot know what has burnt; the backdrop, which is too coarse |
| that an input "may still take effect", after three attempts in 2 s | it repeats the input with its key until there is a verdict, with a lasting notice. Later inputs wait, so that an old wind cannot replace the same page's newer one | calling it lost, which the page cannot know either |
| 0 cells and 0 workers, from a gateway that had just started | it keeps the last figures, marked as such | |
| nothing, as it sent an empty field as 0 | it refuses, and names the field | |
| "Pausing" or "Resumed" of a finished run | it asks for the status first | a 409 from the gateway, which would break programs that pause before they export |

**Test.** `tests/cluster/test_map_statements.py`.

**Cost.** One small query for each point ignition in the log, once for each page, and at most four a second. Until its turn comes, an idle ignition keeps its mark.
