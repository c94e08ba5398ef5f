# A branch refused its snapshot's own inputs

**How it showed.** `--inputs` named the snapshot's `inputs.jsonl`, and a wind that had long been lifted was refused. Found by a model that tested the operator's tools.

**Cause.** Each line was weighed as a new input before it was recognised as a repeat, and so against a later, drier forecast.

**Fix.** Repeats are left out before the model sees them.

**Tests.** `tests/cluster/test_repeated_inputs.py`.
