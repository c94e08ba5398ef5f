# A `node` said "drained" while the run needed its member of etcd

**How it showed.** One head of three was down. The other two were replaced one at a time, as the guide says, and each said `drained` and exited 0. The second held the only copy of the
log's end, so an acknowledged input and the saved tick were gone for good. With no fault at all, removing two of the first three machines halted the run.

Found by a tester of the operator's tools and by a tester of the core.

**Cause.** A leaving `node` looked only at its workers and its store. One without a store even said `drained` because nobody led, which is when its disk matters most.

**Fix.** A machine is drained only once the others have been seen to go on without it (`MachineRoles::step_down`). It waits until a majority of etcd's seats, not counting its own, each take
a write and have an undamaged log. Then it ends its member and its coordinator, and requires the same again, so that two machines that leave at once cannot rely on each other. If it had a
coordinator, the log's head must also change afterwards, which shows another leader. Otherwise it says what is lacking and exits 1.

At first that was all, and a majority that had [gone back](bug-restored-machine-halts.md) passed it, so the machine with the newest disk said `drained`. Found by a tester of the fix.
The majority must now also hold every entry that the leaving member knows to be committed.
The same tester saw sound removals refused while etcd's writes took a second. So each write now has 4 s, and a slow etcd is given ten looks, within `--grace`.

The last gateway may still leave. It keeps nothing, the run goes on and ends without it, and the default layout has only one.

**Tests.** `test_a_head_is_drained_only_while_the_others_go_on_without_it`, `test_a_head_is_not_drained_while_it_has_what_the_others_have_lost` and `test_the_last_coordinator_is_not_drained`, in `tests/cluster/test_removal.py`.
`test_a_head_is_drained_though_each_call_to_etcd_takes_over_a_second` fails without the 4 s, and also without the ten looks.

**Cost.** Such a machine leaves a takeover later, and reads the other members' logs a few times. One that is needed waits for 10 s, or longer if members are silent, and exits 1, also when a cluster is shut down one machine after another.
