# A trial that never ended shut out every later input

**Found by** a model that checked clients' records, with a model of its own.

**How it showed.** With OpenMP in `add_input`, every input after the first got 503. So did all after one that made `step` loop. A sound input whose trial was killed once was refused for good.
And one that made `ignites` abort three ticks later still killed the leaders.

**Causes.** A forked copy lacks the leader's threads, and one that stood still was made again for ever. Nothing limited one that computed. Any signal counted as a crash. The search for later activations ran outside the copy.

**Fix.** There are three attempts. Only the signals of a crash blame the input, and so does a minute of processor time, which a busy host does not shorten. If no copy can be made or can run, the leader tries
the input itself, as it used to. Three kills give 409, since the input's own memory may be the cause. The search is rehearsed in a copy, once for a batch.

**Cost.** Another fork and search for each batch. A model with its own threads waits about 2 s for each trial that needs them, and is not shielded from crashes.

**Tests.** `forked_call_test.cpp` and `test_failing_trials.py`.
