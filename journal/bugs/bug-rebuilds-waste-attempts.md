# A cut path or a stale link wasted a rebuild's attempts

[The trial](../rebuild-trial.md#what-it-found) found both. The times below are simulated, on nine workers.

## A cut path

The replay's streams take no relays, and all four attempts had the same crew. So one cut path made a loss cost 6 s and a rollback.
The next plan now leaves both ends of a broken link out of the crew. The loss then costs the 2.0 s until the link breaks, and one rebuild.

| option | result |
| --- | --- |
| Leave out the receiving end, as we had meant to | Two failed attempts, and 4.5 s. That worker still sends its log to the other end. |
| **Leave out both ends** | One failed attempt. Every stream has a member of the crew at one end, and an heir is no member. |
| Fail as soon as the link has stalled for 0.3 s | Not built. Real networks stall for a second, and four such failures are a rollback. |
| Relay the streams | Not built. The router does that, in the clusters where it matters most. |

If the rest are too few, or lack the memory, the whole crew tries again. The leader knows the path from the failure's text, so no message changed.

## A stale link

A routed link to a process that has restarted is found broken at its next use, and what was on it is lost. That failed one or two attempts of the four.
A helper now keeps its first parts, for 0.5 s and up to 16 MiB, and sends those of a broken bulk link once more. A receiver drops what is out of turn.
The router cannot do that itself, since it does not know which messages were meant only for the predecessor.

We first repeated the tick lane's parts too. The simulator's `late-worker` refused that in 10 of 141 seeds, since a late worker must be sent nothing twice there. So that lane is only tried, with an empty part that may be lost,
and a routed crew steps no tick in its first 30 ms. A break after that still fails the attempt.

**The test for this found a second stale link, which was worse:** a store's, to a member of the crew that had restarted. The store's answers were lost, and the member waited a second
for each such store. Two of eight rebuilds took 2.2 and 2.3 s, and three stores in a row would have been a rollback. A routed crew now asks a silent store once more after 0.1 s.
A rollback's load uses the same links, and was left as it is. We have not checked whether it waits likewise.

The tests are `Rebuild.ACutPathWithinTheCrewOrToTheHeirCostsOneAttempt` and `Rebuild.LinksToProcessesThatHaveRestartedCostNoAttempt`.
