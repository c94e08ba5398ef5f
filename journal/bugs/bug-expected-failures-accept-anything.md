# Expected failures accepted any failure

**Found by** a model that reviewed the fault tests.

**How it showed.** A wrong tick or a crash in `tests/known_issues` counted as the known bug.

**Cause.** No mark named its failure.

**Fix.** Each has `shows`, a pattern for the failing statement or message, or `raises`. The cases that go by a simulator's seed are still to be replaced by fixed scenarios.

**Test.** The hook in `tests/known_issues/conftest.py` fails any other failure, and any mark with neither.
