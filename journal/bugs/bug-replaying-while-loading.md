# The status said "replaying" while nobody could load

**How it showed.** The stores sent the workers nothing, and the workers took turns at loading. For the first 4 s of each turn the reason was "replaying from tick 6 to tick 132". Found by the outside audit.

**Cause.** A stall is reported after 3.5 s, counted from the start of the generation. Until then the reason did not tell loading from replaying.

**Fix.** Until every worker has loaded, the reason is "loading tick 5 from the stores, before replaying from tick 6 to tick 132".

**Test.** Transcript 214 fails without the fix.

**Cost.** None.
