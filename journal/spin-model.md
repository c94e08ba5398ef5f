# A model that spin can exhaust

**Problem.** The simulator samples schedules. For the few rules on which safety rests (the seal, the compare-and-swap, the
quorum, what a rollback keeps) we wanted every schedule of a small case, in a time that `make test` can afford.

**First try.** Every action of the real system as a step of its own: separate entries for cutovers, inputs and
checkpoint orders, a publishing cursor in each coordinator, workers that hear any bulletin at any time. Two ticks took
9.1 million states and 20 s, and three did not finish in a minute.

**What shrank it**, to 0.97 million states for two ticks and 14.1 million (30 s, 0.9 GB) for three:
- Changes ride in the entry that seals their tick, as they do in `src/protocol`.
- A tick counts as published the moment that both reports exist. That is the earliest that any leader could publish it,
  deposed or not, so it is the worst case, and the cursors went.
- A worker hears of later seals only when it is stuck, so it acts on the oldest view that it could have.

`make test` runs four smaller sizes that together cover three terms, two cutovers, three ticks and a second save, and eleven planted
mistakes, each of which must break the assertion that it should. The full three ticks are
`spin -DTICKS=3 -a protocol.pml`.

**What it showed.** No state breaks a promise. Two rules that are easy to take for caution are needed: a worker may run t
only when t+1 is sealed, and after a rollback a new input must go beyond the *old* generation's horizon.

**What it leaves out.** It is a model of the design, not of the code: two workers, one moving range, one rollback, one
saved tick, which is saved again if it loses its copies while the run rests on it, and an etcd that is right. Archives, repair, queries and an etcd that loses writes are left to the simulator.
