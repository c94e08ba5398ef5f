# A thread of the model's library let Ctrl-C kill the run unsaved

**Found by** a model that tested models of its own.

**How it showed.** A model's constructor used OpenMP. One SIGINT or SIGTERM then killed `up` outright, with no save and no `final`.

**Cause.** `up` and `node` only blocked the signals, and after the model had been made. The kernel gave the signal to the library's thread. Blocking earlier would miss threads that start before `main`.

**Fix.** A handler passes the signal on to the thread that collects it.

**Test.** `StopSignals.AThreadThatWasStartedEarlierPassesTheSignalOn`, which fails without the fix. **Cost.** None.
