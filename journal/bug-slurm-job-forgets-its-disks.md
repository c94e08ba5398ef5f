# A Slurm job that was submitted again began the run anew

**How it showed.** A run was begun with `TICKGRID_DISK` set, stopped, and submitted again from a shell without it. It started from tick 0, without its inputs, and
published other digests at the same address. The old disks were not harmed, but nothing said so. Found by a tester of the operator's tools.

**Cause.** The script noted a default folder in `slurm-disk` even when it used another, and never compared the note with the variable. Nodes that all find empty disks begin a run.

**Fix.** The note names the folder that is really used. Later jobs take it from there, and refuse a variable that differs.

**Tests.** The two of a job that is submitted again, in `test_slurm_disk.py`.

**Cost.** An operator who moves the disks must correct `slurm-disk`. So must one whose run an earlier script began with the variable set, since its note is wrong.
