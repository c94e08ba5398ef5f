# A store that was retired before an upgrade kept the old build out

**Found by** a model that tested the fixes to saving.

**How it showed.** While the new build waited for `upgrade`, a machine was down for 20 s. The old build then refused the run as of format 11.

**Cause.** The retirement said that the store may return, which only format 11 can.

**Fix.** It does not say so until the upgrade is approved. The cluster file still counts that store.

**Test.** The tester's script, by hand. There is no test in the repository.
