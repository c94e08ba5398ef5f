# The audit after the fixes to 1e806276

The program was that of fa2874b9, on a crowded host of 32 cores. The fixes since then have not been audited.

## The promises

A model that wrote none of the code ran all 90 cases of the outside audit with seed 4101, and 19 of its own with seeds 4102 to 4105. It adapted three cases, which nobody has checked.
**No trial within the promised faults showed a wrong tick or window, or lost an acknowledged input or a saved tick.** 121 promises held, 8 showed as broken, and 57 were not checked.

Four of the eight are known bugs. It also found [a rotten member](bugs/bug-rotten-member-crash-loops.md), [an oversized input](bugs/bug-oversized-input-holds-up-others.md), and that `http.client` misses the 401 for a large body.
After a forced upgrade, `replays=true` repeats ticks with event ids, which the manual denies. `/readyz` said 503 while some windows still succeeded.

## 20,000 simulated seeds

Seeds from 91000000 on: 3,500 with no theme, and 1,500 for each of eleven themes. Seven failed.

| seed | what |
| --- | --- |
| 91021445 `--large-inputs`, 91070461 `--indirect`, 91101257 `--spot-stores` | With one machine slow for good, the last save outlasted the limit of a minute. |
| 91010280 `--log-loss` | Two stores of three were emptied, and etcd went back to its first entry. [The run began again](bugs/bug-new-run-beside-late-stores.md), and a restarted gateway answered from tick 0. |
| 91011330 `--log-loss` | A worker sent a needless request for frames. Not traced. |
| 91110730 `--branches` | etcd lost the entry that founded the branch, and the run halted. The checker then objected to the snapshot's own tick, apparently for lack of that entry's inputs. |
| 91100674 `--spot-stores` | The simulator picked a store when there was none. Fixed. |
