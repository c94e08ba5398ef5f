# A run trusted a folder that another user had made

**How it showed.** `nobody` made the Slurm job's folder in `/var/tmp` first, and moved the run away between two jobs. The next job began at
tick 0. A link in the place of a log made the supervisor empty a private file. Anybody could also take the lock of a stopped run.
Found by the review of b246a04.

**Cause.** Nothing looked at who owned the folders on the way. Logs and locks were opened through links, and `lock` and the stores' folders,
which are locked too, were readable by all.

**Fix.** Every folder that the program writes in is reached by one walk (`src/io/process/own_folder.cpp`), which checks each step before it takes or
creates the next. [security.md](../../docs/operating/security.md#whose-folders) has the rule. It covers `--dir`, `--data`, a cluster's folder, the credentials, the import
cache and the output of `export`. Logs and locks are opened with `O_NOFOLLOW`, and only the owner can open what is locked. The Slurm job
takes a name in `/var/tmp` that cannot be foreseen, and notes it in `slurm-disk`. The stamp in `/dev/shm` already checked its owner.

At first a job that could not read `slurm-disk` fell back on the old name, and so started its nodes on empty disks, in a folder whose name
could be foreseen. It now ends, and says why.

**Tests.** `tests/cluster/test_own_folders.py`; `tests/cluster/test_slurm_disk.py`.

**Cost.** A folder that a team may write in is refused, and so is a private folder below it unless the team's is sticky, as is one on a file system that shows everything as writable by all. Root can no longer
resume, or read with `verify --dir`, the stopped run of another user, unless that user owns the program. A cache that is refused makes each import run again.
