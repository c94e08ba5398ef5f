# One wrong clock ran the fire an hour on

**How it showed.** With `--follow-clock`, the leader's clock was an hour ahead for 10 s. The run published that hour, and then stood still as `running`. Found by a model that read Linux's manual.

**Cause.** The leader obeyed its own wall clock at once.

**Fix.** Workers tell their time in their heartbeats, and the leader goes by the median of the machines, or by the slower of two. Each process believes a step of over a second only once it
has lasted five minutes by `CLOCK_BOOTTIME`, which also covers a single machine. The status says when the run is ahead or catching up.

**Test.** `wall_clock_test.cpp` and `wall_time_test.cpp`.

**Cost.** A true correction of the clocks is followed five minutes late.

**What is left.** A single machine whose clock is wrong as the run starts, or for over five minutes, has nothing to compare it with.
