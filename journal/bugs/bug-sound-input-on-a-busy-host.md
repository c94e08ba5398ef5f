# A sound input got 503 for minutes on a busy host

**Found by** CI, at a load near 300, in `test_large_inputs_in_one_tick.py`.

**How it showed.** `POST /v1/inputs` answered "no leader has answered" for four minutes.

**Cause.** A trial stepped every input of its tick, so ten ragged perimeters in one pause took from 0.6 s of processor time for the first to 5 s for the tenth. On a busy host that is
longer than the 8 s that a gateway waits. The test repeated its request with no `Idempotency-Key`, so each retry was a new input, which queued behind the last and made the next trial longer.
The 503 called a retry "with the same Idempotency-Key" safe, even to a client that had sent none. With a key, the one trial goes on, and a retry gets its answer.

Two more ways in which the host could harm a sound input were found by reading. A trial that got no core for half a second was taken for stuck, and begun again.
And one that the kernel killed for memory was refused as invalid.

**Fix.** An input that overlaps others of its tick is first tried without them. If its messages are under a 256th of the free room, that decides. Otherwise it is tried with them, as before.
Keys alone were not enough: with a thirtieth of a core, the ten inputs still took 13 minutes.

Only a trial that sleeps counts as stuck. One that is killed is [made again](bug-trial-never-ends.md). The 503 tells a client with no key what a retry does. The test sends keys.

**Cost.** A fault in `step` that takes two overlapping inputs of one tick could pass the trial. So [that part was undone](bug-second-input-of-a-tick-untried.md).

**Rejected.** Taking a keyless retry for its original gives a wrong answer to a client that really means the same input twice. Cutting a trial short weighs fewer tiles, and may let in an input that halts the run.

**Tests.** `ForkedCall.ACopyThatTheKernelHoldsUpKeepsItsWork` and `ForkedCall.ACrashOrAnErrorIsThrownHere`.
