# After a drain left two stores, the loss of one had no way out

**Found by** a review of the known limits, and shown on real processes by a model that tried suspicions from the code.

**How it showed.** One of three machines drained, another lost power, and the drained one came back. The status said only that too few stores were up.

**Cause.** [Both listed stores](bug-drained-store-is-waited-for.md) must witness the coming of a third. `forget` counted only listed stores, so it asked for more machines however many were started.

**Fix.** After 20 s the status names the missing machines, and `forget`. That now lists a lasting store that is up in the very entry which retires the lost one, so there is never a single witness.

**Test.** `StandIn.TakesThePlaceOfOneOfTheTwoThatStayedAtTheOperatorsWord`.

**Why it takes a word.** Let A and B be listed, and B be silent. Say that A lists C by itself, and they acknowledge an input. Then C fails, A is put back to before it listed C, and B returns.
A and B hold just what they would after B's absence and a restart of A. They must go on from that, or no run could restart after a drain. So one old disk would lose the input.
Only the word that B will not return rules that out. To keep C listed while it is drained only moves the wait, to every restart without C.

**Failed attempt.** At first the new store was heard at once. In the 2.5 s before the lost one was missed, it could then be listed without a word.

**Three other ways, none of which is a gain.** The drained machine's disk cannot help, since it is absent when A and B decide.

| way | why not |
| --- | --- |
| B notes a clean exit, and A may take C back only if it saw none | A and B could then no longer resume after both had crashed, nor after a restart of A while B was cut off. |
| A and C run ticks, but acknowledge nothing | The old A and B could later bind an input to a tick that was published. |
| C stays listed | Every restart without it would need the word. |

**Looked at once more, to make the other choice.** A and C could go on, at no risk of loss, if A and B alone never resumed without C or the operator's word.
But a drained machine's disk is promised not to be needed. Every restart after a machine has left for good would then wait, where now only a loss does. So the choice stays.
