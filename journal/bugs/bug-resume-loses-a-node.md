# A resume was confirmed while nodes were exiting for the stop before it

**How it showed.** A `resume` 5 to 7 s after a `stop` got 200. One `node` of three had exited with 0, and the run went on without it. Found by a model that checked its record of clients' requests.

**Cause.** Each `node` decided on its own last poll, while the leader would lift a stop at any time.

**Fix.** The log orders the two. Before it exits, a `node` tells the leader that it departs for that stop. If the stop has been lifted it is refused, and goes on.
If not, the departure is logged among the obeyed requests, and any leader refuses a plain `resume` or `pause` until a start lifts the stop.
A time limit on `resume` would have been lost at a takeover, and wrong for roles that no `node` runs.

**Test.** `test_a_resume_is_refused_once_a_node_has_exited_for_the_stop`.

**Cost.** One more entry in the log for each stop. A `node` that asks just as the others go waits up to a few seconds more.
One that gets no answer still exits, as the last ones must. So does one that polls no gateway, at about the time when the first that does has departed.
