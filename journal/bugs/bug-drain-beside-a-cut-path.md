# Drain beside a cut path

**Found by** a model that tested the operator's tools. A drain fails, and costs up to three rollbacks.

**Cause.** Both ends are evicted. By reading, the leaving worker counts as one that can take their tiles.

**Open.** No fix has been tried. `tests/known_issues/test_stories.py` shows it.
