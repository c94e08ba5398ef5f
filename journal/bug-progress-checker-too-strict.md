# The simulator took a slow last checkpoint for a hang

**How it showed.** About one seed in ten thousand failed `progress`. In each, one machine stayed slow, and was steadily sending or fetching the chunks of the last tick.

**Cause.** The checker allowed 60 s after the last new tick, which is less than such a link needs for a large grid.

**Fix.** After the last tick, and only with a machine that stays slow, a store's first copy of a chunk counts as progress. The limit of 600 s for all still holds.

**Tests.** Seeds 900513 and 5017492 failed before this change and pass with it. The planted bugs that `progress` must catch are still caught.

**Cost.** In those runs, checkpoints that are begun again without end are caught after 600 s instead of 60.
