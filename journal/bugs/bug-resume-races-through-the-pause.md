# A resumed run published all the ticks of its pause at once

**How it showed.** The leader died just after etcd had taken a resume, or a new one logged the resume before it had heard a worker. Found by a model that read the code, and by the outside audit.

**Cause.** Only the leader that saw the commit started a new pace. Any other adopted the old one from the workers.

**Fix.** A pace is void once the log has a later order: see [the rules of the pace](../pace-from-the-log.md).

**Test.** `APauseIsNotMadeUpBy*` in `period_test.cpp`, `IsNotPublishedByThePaceFromBeforeAPause`, and the checker `not-early`.

**Cost.** A pace has two more members on the wire.
