# A saved tick was given up though a store still had the missing chunk

**How it showed.** In the simulator, a store was away for long enough that its chunks were given other homes. It came back with its files. The three
stores that the log then listed lost their copies, and the leader gave the saved tick up, although one sound copy was left.
Who found it was not recorded.

**Cause.** The leader asked only the stores that the log listed for a chunk. A store keeps a file of a live checkpoint whether it is listed for it or not.

**Fix.** When all the stores of a chunk lack it, the leader lists it on every store that is up, and each looks on its disk. The tick is given up only
if they all lack it. If one has it, the others fetch it from there.

**Test.** `Custody.ACopyThatIsNoLongerListedSavesTheTick`, which fails without the fix.

**Cost.** A tick that really is lost is given up about a second later. A chunk that is found in this way has a copy on every store until the next checkpoint.
If a store dies for good during the search, the run waits for it, or for an empty one in its place, as for any store that may have the last copy.
That search [has since been replaced](bug-search-misses-copies.md).
