# A trial took a new process for a dead one

**Found by** CI. `test_garbage_at_every_port` said that a process had died, though all were there, and one more.

**Cause.** It demanded equal lists of processes. The newcomer was probably the fork in which a coordinator tries an input.

**Fix.** Such forks are left out, and every other process of the start must still be there. The trial of floods had the same mistake.
