# On slow disks, etcd never finished an election

**How it showed.** With every sync of etcd's taking 300 ms, a new cluster had taken no write after four minutes. Found by
`test_a_member_rejoins_though_every_write_takes_over_half_a_second`, once the timeouts of [a quick takeover](../takeover.md) had been merged with it.

**Cause.** Those cut etcd's election timeout from 300 to 150 ms. A candidate waits for one to two timeouts, and a voter syncs its vote before it
answers. So every answer came after the candidate had begun the next election.

| option | result |
| --- | --- |
| 300 ms again | With one replica, losing the leader and etcd's leader together could take 1,030 ms by `timing.hpp`'s sum, where the lookahead covers 750. |
| 300 ms, except in a paced run with one replica | It would pass the test, which is unpaced, and leave the bug in the default settings. |
| time a sync when the member starts | Disks become slow later too, and it is the voters' syncs that count. |
| **double the timeout while elections fail** | Sound disks keep 150 ms. |

**Fix.** A supervisor looks at its member every 2 s. If four looks have each found a new term, with no write taken in between, it starts the member again
with twice the timeout, up to 600 ms. A term begins only once a majority has agreed to hold an election, so an outage or a partition does not count.

**Tests.** That one, and `etcd_election_timeout_test.cpp`.

**Cost.** On such disks the first election takes over 8 s. The timeout stays longer until the member's `node` or `up` is started again, and until then
losing etcd's leader can make ticks late.
