# Drains of all the workers at once were all acknowledged

**How it showed.** Each got 200, and the workers stayed "leaving" for ever. Found by the review of b246a04.

**Cause.** The leader learned that a worker was leaving only from its next heartbeat.

**Fix.** It remembers whom it has asked. The request carries its term, a worker ignores one from an earlier term, and a leader
counts on a worker to stay only once that follows its own.

**Test.** Transcript `74-two-drains`.

**Cost.** `Leave` has a term.
