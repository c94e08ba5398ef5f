# A cluster that was begun anew kept its `run`, and clients joined two runs into one series

**How it showed.** The nodes' folders were emptied and the same cluster was started again. Python's `ticks()` went on from 22,334 burnt cells to 800, and raised nothing. Found by a tester of the clients.

**Cause.** `run` in the status was a hash of the cluster's name and the scenario.

**Fix.** It is the id that is drawn when a run is founded, which the leader's feed now carries.

**Test.** `test_a_cluster_that_begins_anew_is_another_run`.

**Cost.** `run` is null until a gateway has heard a leader. The Python client and the map allow for that, and a client of your own must too.
