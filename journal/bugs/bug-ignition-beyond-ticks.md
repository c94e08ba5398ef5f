# An ignition beyond `--ticks` was acknowledged without being weighed

**How it showed.** When the run was resumed to go further, it halted for good at that tick. Found by the review of b246a04.

**Cause.** Vetting looked only as far as the last tick of this launch.

**Fix.** It looks as far as the scenario's last tick.

**Test.** `Vetting.AnIgnitionBeyondTheEndOfThisLaunchNeedsRoomToo`.

**Cost.** Such an ignition keeps its room during the shorter launch too.
