# A cluster that was too small did not say how many cores it needed

**How it showed.** In the hour's run `cores_needed` stayed empty, with no reserve left and the saving 35 s behind. Found by the model that ran it.

**Cause.** It was given only while the lateness grew, and the cores were busy for over 70% of the period.

**Fix.** It is also given once a run has been a period late, or without a reserve, for some seconds, while its cores are busy for over the half that the manual advises. No decision depends on that.
A run that is catching up gets no advice. At first it did, so one that had been given the cores that it asked for asked for more, which `AClusterThatIsTooSmallSaysHowManyCoresItNeeds` caught.

**Test.** `AdvisesMoreCoresToABusyRunThatStaysBehindOrHasNoReserve`. The hour's run was not repeated.

**Cost.** None.
