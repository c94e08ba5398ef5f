# Wrong suspicion starved the saving, and an eased test hid it

`Rebuild.AWrongSuspicionCostsNoTickAndSavingGoesOn` stalls a worker for 0.3 s in every fourth tick. 63ddd4c halved its fire, and 3a1c58e replaced its two limits by comparisons with a run that
suspects nobody. Restored as first written, it failed: tick 54 was the last saved of 208, and that save took 9 s.

A paced worker uploads between ticks, while it has time to spare. The stalls leave almost none, and each attempt takes the rest. So nothing was uploaded until it was overdue.
The same fire with the same stalls and no rebuilds passes, but narrowly, with one save of 8 s.

A worker that hears that an attempt is called off may now upload for one period, whatever else it is doing. The saves take 1.4 s, four are made, and no gap passes the test's limit.
We did not let uploads go on during an attempt, since in a real loss they would share the links with the replay.

The other two workloads that 63ddd4c halved pass as first written, and so does the precondition that it took from `test_fault_rebuilds.py`. All are back. The comparison stays too, with the whole fire.
