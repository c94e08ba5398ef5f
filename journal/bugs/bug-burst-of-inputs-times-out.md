# A burst of small inputs got 503

**Found by** a model that attacked the fixes to inputs' trials.

**How it showed.** Half of 500 small ignitions, sent over 250 connections, timed out. 1e806276 took them all.

**Cause.** The leader forked once for each input.

**Fix.** A batch is tried in one fork. Only if that fails does each input get its own.

On a busy host, in turn, the burst took 14.1 and 15.3 s before, 2.0 and 2.6 s after, and 2.4 and 2.6 s at 1e806276.

**Cost.** An input that never ends is now waited for twice, if it comes with others.

**Test.** `Burst.SharesItsSandboxesAndGetsTheSameAnswers`.
