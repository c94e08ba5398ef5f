# Leaving cluster awaits a cut worker

**Found by** a model that tested the operator's tools. After SIGTERM to every `node`, all exit with 1 after 60 s, with no new save and no `final`.

**Cause.** `Recovery::find_unsavable` does not know that a leaving cluster stays at rest. 1e806276 saved.

**Open.** No fix has been tried, and no test shows it.
