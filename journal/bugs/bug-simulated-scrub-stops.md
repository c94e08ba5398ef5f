# The simulator's scrub of etcd stopped for good

**Found by** the simulator, with seed 53 and large inputs.

**How it showed.** "Member 1 of etcd stays damaged", after one of its keys was renamed.

**Cause.** The stand-in for the supervisors stopped scrubbing once all members looked sound. The real ones do not. Probably the stray key mattered only after a later base.

**Fix.** The stand-in scrubs again while a member is damaged. The check is unchanged.

**Test.** `simulation_with_large_inputs`.
