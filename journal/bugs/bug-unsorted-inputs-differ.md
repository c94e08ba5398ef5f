# `reference` and a run took an unsorted file of inputs in different orders

**Found by** a model that tested models of its own.

**How it showed.** With a model that numbers its inputs, `up --inputs` and `reference --inputs` gave different ticks, and `check` passed.

**Cause.** A run sorted the file by tick. `reference`, `export` and `check` did not.

**Fix.** The one reader of such files sorts them.

**Test.** `test_reference_takes_an_unsorted_file_as_a_run_does`, which fails without the fix. **Cost.** None.
