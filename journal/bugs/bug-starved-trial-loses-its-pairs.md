# A trial with two replicas failed on a crowded host

**Who found it.** CI, at a load near 300 on 32 cores.

**How it showed.** `test_one_replica_fails_and_protection_returns[in_restless-wildfire-slices]` waited in vain for protection to return.

**Cause.** The trial's fire grows, and each of its six faults takes longer on a starved host. The run fell behind for half a minute, and gave up its pairs,
as [it is meant to](bug-pairs-given-up-in-a-stall.md). The trial demands what is promised only to a run that has the processors to keep its pace.

**Fix.** The trial has the fixture `first_call_on_processors`, so other tests yield to it. Its workload, limits and demands are the same, and so is the product.
Beside 40 busy loops on ten cores, it failed without the fixture, after splitting two pairs, and passed at a niceness of -20 in 85 s. That is one run of each.
But at a load near 500, a trial that ran beside it then had no etcd for as long, and failed. So the fixture lowers the niceness by only 5, which was not tried beside the loops.

**Tried, and failed.** To keep the pairs of a starved run that needs over twice its threads. That breaks
`Replicas.AreGivenUpInALastingLackOfProcessorTimeAndReturnWithoutARestart`, where splitting does gain speed. Nor would it save the trial, which needed 13 to 25 threads
of its 12 as it fell behind. In CI's run the split gained nothing, but beside the busy loops the run went from about 12 to 16 ticks a second.
We found no measure that tells the two apart beforehand.

**What remains.** A split that gains nothing is not undone while the run is behind. A priority does not help against load from outside the tests' session or machine.
