# A starved worker is not named on a host that starves them all (open)

**How it shows.** One worker of five is stopped for three quarters of the time. With four cores for the cluster it was named in 4 s, and with two not within 12 s. Found by the outside audit.
`tests/known_issues/test_simulated.py` shows it.

**Cause.** On two cores at 6c6397a, the other workers were not being run for 50 to 75% of their steps, and the starved one for about 75%. The leader names a machine that waits three times as long as the median one,
which there took a share of 82 to 91%.

**Why it stays.** The healthy workers' shares overlap with the starved one's from one second to the next. A lower limit would evict healthy machines of a busy cluster, which can least spare them.
