# A save waited for a leisurely checkpoint

**How it showed.** With 600 s between checkpoints, a save got 503 after 60 s, and SIGTERM to every node saved nothing. Found by the review of b246a04.

**Cause.** A periodic checkpoint is spread over three quarters of the interval, and only one is under way at a time.

**Fix.** When a save, or a worker that could otherwise exit, is waiting for it, the leader gives the same order again with no
spread.

**Test.** Transcript `75-save-hurries-checkpoint`.

**Cost.** The rest of that checkpoint then crowds the ticks as an urgent one does.
