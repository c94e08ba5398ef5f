# Tests on real processes that failed by chance

Six whole runs of the checks in a row each failed one to three of 1,400 such tests, and never the same one. So there were many
races, each of them rare, and mending the one that had shown itself did not make the next run pass.

| option | verdict |
| --- | --- |
| fewer tests at once | **A wrong guess.** With 12 slots for 21, three failed. One of them failed because the machine was quiet, and the run ended before its first move. |
| run a failed test again | Not taken. It would have hidden the product's bugs below. |
| run the suite over and over, at a load of 300 | It found 2 failures in 1,423 tests, both the product's. A pass takes the whole machine for 20 minutes, which is too slow for races of one in fifty. |
| record how near each assertion and wait came to its limit | Kept, as `TICKGRID_FAULT_MARGINS`. The nearest wait used 54 s of 90, so the limits were not the cause. |
| stall a test's processes at random for up to 2 s | It found little, since most races need a stall at one point. |
| **read every test beside the code, and ask which order of events makes it false** | Chosen. It found over 50 races, though few of those were then reproduced. |

## The kinds of race

- Hoping that a move, a save or a fault falls within a run of fixed length. The run now goes on until it has happened.
- Taking a run that has begun to have all its stores and members of etcd. It begins with two of three.
- Asking twice who leads, or keeping a process id. Any stall of half a second can change the leader.
- Freezing machines one after another while the run writes, and calling the first one's disk the newest.
- Taking a signal to be instant. Other threads still write, and still hold locks and ports.
- Polling for a state that passes by itself, or taking `halted` for the halt that was meant.
- Ending a short fault from the test, which may itself be late. The kernel now ends it.
- Sharing the machine's mounts with tests that copy them: see [the unit tests](steady-unit-tests.md).

[A second reader](replaced-tests.md) judged each change.

## What was the product's fault

- [An old leader's database could replace the only complete log](bugs/bug-newest-log-replaced.md).
- [A tiny input was refused during a replay](bugs/bug-input-refused-for-tiles-counted-twice.md).
- [An alarm named too few ticks](bugs/bug-alarm-names-too-few-ticks.md).
- A signal to all the nodes, or Ctrl-C, could leave no final snapshot, or leave a node waiting 90 s for one.
- `verify` gave up on a sound run whose etcd took 10 s to start.
