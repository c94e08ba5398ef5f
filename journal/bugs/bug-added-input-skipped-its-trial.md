# An added input skipped the trial of a live one

Two models that tested amending found it. An input that crashed the model aborted `up`. One that could not fit replaced a sound run with one that halted, and at tick 0 could not be taken back.

**Cause.** Added lines were only read, on a thread of `up`. Amending asked for a generation.

**Fix.** They go [through the leader's trial](../inheritance.md#one-door), in a fork. Any founded run can be amended.

**Cost.** An ignition that starts no fire is refused, where it was warned of. The trials of one amendment may take a minute of processor time.

**Tests.** `test_amendment_trials.py`.
