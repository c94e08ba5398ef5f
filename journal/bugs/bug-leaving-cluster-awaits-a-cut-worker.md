# Leaving cluster awaits a cut worker

**Found by** a model that tested the operator's tools. After SIGTERM to every `node`, all exit with 1 after 60 s, with no new save and no `final`.

**Cause.** `Recovery::find_unsavable` does not know that a leaving cluster stays at rest. 1e806276 saved.

**Fix.** The leader tells it when all workers are leaving, or the whole cluster is. The others then replay the cut worker's tiles, and save.
The first test alone would miss a cluster that a worker joins as it leaves.

**Test.** Transcript 395.
