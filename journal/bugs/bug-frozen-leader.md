# A coordinator that had been frozen went on with a log that had gone back

**How it showed.** The leader's machine, one of three, was frozen and cut off. The other two went on, saved tick 83 and lost power. One of them came back with an old disk and its old
shared memory, and the leader woke. The saved tick fell to 29, acknowledged inputs vanished, and ticks were published again with other contents. A frozen standby did the same
once it took over. A `save` could be answered from the old log, and `trust-log` could be acknowledged and then undone.

Found by the second reader of [the earlier fix](bug-leader-returns-to-old-disks.md), in the simulator, and by the outside audit on real processes. The variants were found by its developer.

**Cause.** A leader judged its log by the stores' last heartbeats, however old these were: from before a freeze, or held up on a link. And it judged again only if its own clock showed a
lapse, which the clock of a suspended machine does not.

**Fix.** Only answers to a roll call confirm the log, and a store gives its answer after it has been called. A leader calls the roll when it takes over, when etcd answers after 2.5 s without,
and when it first hears a store's process that may have an old disk. The last needs no clock: every majority of the stores has one that witnessed the lost entry, and that one either
contradicts the leader or has started again. Answers to commands that were ready before a roll call are worked out again, and `trust-log` is taken only once etcd has confirmed a write.

**Tests.** Transcripts 151 to 153, 155 and 156 each fail without the fix. `tests/spec/witness.pml` now has a leader that was suspended, and `BUG_NO_ROLL_CALL`.

**Cost.** Wire version 12. A takeover, and the start of a store, hold up the log for one round trip to the stores, and at most 200 ms.
While one store of three is away, a restart of another's `node` now always needs the third store or `trust-log`. Before, a sitting leader went on if etcd was back within 2.5 s. It cannot
tell that from having been suspended. Likewise if two stores of three lose their disks at once. In 3,000 simulated seeds the operator's word was needed in 206, against 137 at 2abd1d4.

Two tests demanded what has been given up. In transcript 57 the store that returns is now killed under a supervisor that knows its disk. The planned restart of a `node` has gone from
`test_trusted_log.py` to `tests/known_issues/test_two_of_three.py`, and a `node` no longer hands over the lead, which served only that case.

**Later.** Found by a tester of this fix, on real processes: if a machine joined while three stores of seven were carrying on without the rest, its store had the roll called, which
they could never answer. The run halted, and `trust-log` was refused. A new store that the log does not list is now ignored until most of the listed ones are heard, before which it could
not be listed anyway (transcript 192). A listed store that returns still has the roll called, so the run may then need more stores, or the operator's word.

Found by a tester of that mend, on real processes: a machine that joined within 2.5 s of the loss still halted the run, since the lost stores were still on the roll. A new store now waits until most
listed ones have been heard after it, which delays its listing by a heartbeat or two (transcript 201). Only a loss between that and the answers to the roll call still halts the run.
A listed store cannot be ignored so. Say that the leader was suspended beside three stores of seven, the other four went on and lost power, and one of their machines came back with old disks of etcd
and its store. The start of that store is the only sign that the leader gets, and it looks like any restart (`tests/known_issues/test_three_of_seven.py`).

The same tester lost saved ticks and inputs through a `trust-log` that was true when it was given. It now waited for etcd, and was taken seconds later for a machine that had been restored meanwhile.
A word that is waiting is now refused as soon as a store is heard that may have an old disk (transcript 191).
