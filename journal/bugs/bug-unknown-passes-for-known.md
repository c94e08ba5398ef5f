# What was not known yet passed for a figure

**How it showed.** A plain start raised the alert RollingBack. A member of etcd that had not rejoined was `up` for 5 s. Found by models that tested the alerts and the saves.

**Cause.** An unknown generation was given as 0, and a member that had never answered got the same patience as any other.

**Fix.** The gauges are left out until they are known. Such a member is `missing`.

**Test.** `LeaveOutTheGenerationUntilItIsKnown` and `AMemberThatHasNeverAnsweredIsNotCalledUp`.

**Cost.** None.
