# A stop that the operator had not given lifted a pause

**How it showed.** After `tickgrid pause`, a prompt Ctrl-C and the same `up`, the run went past the tick on which it was to rest. So did a paused run that the Slurm script had requeued.

Found by a tester of the operator's tools.

**Cause.** `up` and the script both save by a stop. A stop replaces a pause, and the next launch lifts a stop.

**Fix.** Only the operator overrules the operator. These programs now send `Command::Suspend` (`/v1/stop?keep_pause=true`, `tickgrid stop --keep-pause`). The leader logs with that stop whether the
operator had paused the run, and lifting the stop brings the pause back. The pause of an `export` is not kept, since nobody would lift it.

To let a pause outlive every stop would be simpler. But it is promised that starting the nodes after `tickgrid stop` resumes the run, and people pause, stop and start in reliance on that.
To have the programs read the status first would leave a window for a pause to fall into.

**Tests.** Transcript 190, and `test_ctrl_c_does_not_undo_a_pause_that_has_not_come_to_rest` in `tests/cluster/test_commands.py`.

**Cost.** One more command on the wire, and one more field of `Commanded` in the log.
