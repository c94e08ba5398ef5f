# Oversized input holds up others

**Found by** a model that checked clients' records. Inputs are seconds late, or on a busy host a minute, after one that is far too large.

**Cause.** `find_site_tiles` walks tile by tile, and one batch is tried at a time.

**Open.** No fix has been tried. `tests/known_issues/test_costly_inputs.py` shows it.
