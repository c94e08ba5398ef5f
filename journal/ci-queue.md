# Build first, then run all the tests from one queue

## The problem

`.ci/run` took 37 minutes on 32 cores. It ran 423 fault trials, 1,370 cluster tests, 208 sanitized ones and 72 known issues in
[16 slots](ci-lanes.md). By a sample, those are about 35,000 slot-seconds, or 36 minutes, so the slots alone set the time.
Five compilers' passes ran beside them at idle priority, and the sanitized tests could start only when those had ended. No run's durations were kept.

## The choice

- **All that needs a compiler comes first**, three stages at a time. spin's models and the compile errors of `tests/api` are among them.
  One compiler is left beside the clusters: the test that builds an outside model and then runs it.
- **One queue has every other test**, of all four builds. A test weighs as many cores as it used when its cost was recorded, and at least 0.7.
  The weights add up to `cores - 1.5 * sqrt(cores)`. On two cores the tests then take turns, as they did.
- **Longest first, but within lanes that keep in step.** A single order would run all the fault trials first, and then 30 clusters on one disk.
- **Each job is a process of its own, under tini.** Fault tests kill parents, and the orphans' processor time would otherwise be missing from the weights.
- **Short neighbours share a pytest** for up to 40 s, since starting one takes a second. ctest's programs are started directly, from its list.
- **The costs are in the repository**, and not in a cache, so that a commit is tested in the same order everywhere.
- **A pure check that has passed is not repeated.** clang-tidy's key has the flags, its settings, and the text of every file that `clang-scan-deps` finds.
  The others' keys have their sources and the version of every package.

| not taken | why |
| --- | --- |
| weighted slots under xdist | Each worker of each suite collects all the tests, and holds two of them in advance, so no order holds across suites. |
| cores of its own for each test | Workers choose their threads by the cores that they see, so the tests would test something else. |
| admitting tests by the load that is measured as they run | A cluster's use comes seconds after its start, and the order would differ in each run. |
