# Rebuilds became rollbacks for reasons that were no faults, and did not say which

**Found by** a model that tested the limits, an auditor, and a second reader of the guarantees.

| how it showed | cause | fix |
| --- | --- | --- |
| Under the router, one loss in 15 cost a rollback. | One stall was final unless the crew had idle members. | A stall counts as one of the four attempts, and the next does without the members that had not loaded. |
| A replay of over 20 s became a rollback, which replays as long. | The limit stood in for a test of slow members. | A rebuild goes on for as long as it gets on, and [members' links are tested](bug-slow-spare-is-the-next-heir.md). |
| A loss during a rollback's replay cost another. | Any death after a rollback was left to the limit on rollbacks. | It is only once the tick that failed is sealed. |
| All the survivors had joined after the saved tick (K116). | They lacked the older tables. One that had rejoined was also counted as lost. | They are sent the tables, as idle members are. |
| Over 16 workers were lost. | The crew had at most 16. | It has up to 64. |
| A member had "no room for what it is sent". | All the logs were sent at once. | [They keep pace with the replay](../rebuilds-at-full-size.md). |
| The reason was missing, or was "too few workers are left". | Five refusals gave none, and three shared one. | Each has its own. A new generation that undoes no tick logs `rebuild_needless`. |

**Test.** `RebuildLimits.*` in `rebuild_limits_test.cpp`.

**Cost.** A rebuild that cannot succeed, as when all the stores of a chunk are away, takes 13 s to become a rollback, where it took 3.

**Left.** A leader has the older tables only from its own start. So if it too is newer than the saved tick, survivors that have all just joined still cost a rollback.
