# A cut path within a crew was found only when its link broke

**Found by** a model that ran trials of rebuilds (K24).

**How it showed.** A rebuild took up to 3 s longer.

**Cause.** The leader learnt of the cut only from the sender's timeout.

**Fix.** Every member greets every other as it begins, and its reports say whom it has not heard. Two that have both had the order for 375 ms, and have heard nothing of each other, are left out of the next attempt.
If all links are full, many may seem so. Only the first two attempts are therefore failed in this way.

**Test.** `Rebuild.APathWithinTheCrewThatWasCutIsSoonFoundAtAnyAge`, with four seeds. At first only one ran, and a second reader objected. Seed 3 then failed: a crew with nothing to replay was not watched in the sealed ticks. It now is.

**Cost.** Members whose first contact is that slow cost an attempt.

**Left.** A lost hub of the router, and a cut between a member and a survivor outside the crew, still wait for the link to break. `KnownIssue.APathBetweenTheCrewAndAnotherSurvivorIsSoonFound` shows the second, with a gap of 2.5 s.
