# A Slurm job that was submitted again began the run anew

**How it showed.** A run was begun with `TICKGRID_DISK` set, stopped, and submitted again from a shell without it. It started from tick 0, without its inputs, and
published other digests at the same address. The old disks were not harmed, but nothing said so. Found by a tester of the operator's tools.

**Cause.** The script noted a default folder in `slurm-disk` even when it used another, and never compared the note with the variable. Nodes that all find empty disks begin a run.

**Fix.** The note names the folder that is really used. Later jobs take it from there, and refuse a variable that differs.

The same tester found a second way to empty disks. If `sinfo` failed on the nodes, their names were empty, and so was the last part of each one's folder. Such a node now fails to start.

A relative folder was noted as it was, so a job that was submitted from elsewhere began anew. Found by a tester of this fix. The note now has the whole path.

**Tests.** The two of a job that is submitted again, that of a relative folder, and `test_a_node_that_cannot_learn_its_name_does_not_start`, in `test_slurm_disk.py`.

**Cost.** An operator who moves the disks must correct `slurm-disk`. So must one whose run an earlier script began with the variable set, since its note is wrong.
