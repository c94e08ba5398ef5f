# A log that had been set aside was discarded unread

**How it showed.** A copy in `etcd/set-aside-N` may be the only log with what was acknowledged. Three later copies pushed it out. And a `node` said `drained`, which
tells the operator to take the disk away, while it held such a copy. Found by a second reader.

**Cause.** Copies were discarded by age alone, and `drained` looked only at the member's own log.

**Fix.** Both now read each copy's log, and ask whether another log has every entry that it knows to be committed. The last three copies stay, as before. An older one
is discarded only if Raft's leader has those entries, or, where no leader is heard, the member's own log. A machine is drained only if a majority of the others has them.

**Tests.** `test_only_old_copies_that_the_others_hold_are_discarded` and `test_a_machine_is_not_drained_while_it_has_set_aside_what_the_others_have_lost`, in
`tests/cluster/test_forked_log.py`. Both fail without the fix.

**Cost.** A copy with entries that the run has lost takes its room, and keeps its machine from being drained, until the operator deletes it.

**Damaged logs.** At first these were judged by the part before the damage, which a review of the known limits found to hide the rest. No other log is now taken to
hold a damaged one, so it costs the same. `test_a_machine_is_not_drained_while_damage_hides_what_it_has_set_aside` shows it.
