# A very slow link and a death stopped the saving for minutes

**Who found it.** A model that reviewed the changes to fault tests. It ran the simulated scenarios with rebuilding, which had become the default.

**How it showed.** One machine of six was capped at 2 kB/s, and another's worker was killed. A run that rolls back saved again after 39 to 45 s.
One that rebuilds took 92 to 196 s, against guarantee 22.

**Cause.** The slow worker was in the crew. The rebuild's messages filled its link, and its heartbeats fell behind. That had two effects.

| cause | fix |
| --- | --- |
| After the rollback, its heartbeats still told of the old generation. `PathWaits` ignored them, and so never saw the wait for news of the log. `BlockedWorkers` leaves that wait to `PathWaits` while bytes arrive. | That wait counts for every worker that the run needs, whichever generation it knows of. |
| Its heartbeats reached each coordinator about once a second, in turn. The standby then seemed to hear more than the leader, and took over. Each new leader began the saving's deadline anew. | A worker counts against the leader only if the standby has heard it within `kLeaderDeafAfter`. So one heartbeat alone never deposes it. Large clusters already had a margin. |

| 20 seeds | the next save | takeovers |
| --- | --- | --- |
| before | 92 to 196 s | not counted |
| with the first fix | 44 to 90 s | up to 4 |
| with both | 6 to 46 s | none |

With a spare, all 20 seeds save within 8 s. Two of them still have one takeover.

**A wrong guess.** We suspected that parts of chunks from the abandoned rebuilds passed for progress. The worker had never been sent a load order.

**Test.** `FarTooSlowLink.InACrewStopsNoSavingAndDeposesNoLeader`.
