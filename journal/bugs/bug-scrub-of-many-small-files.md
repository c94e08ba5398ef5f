# A damaged chunk stayed unnoticed for minutes among many small files

**Found by** a sweep of the simulator: seed 84000278 with `--branches --rebuilds`, at 1e806276.

**How it showed.** A file of 16 kB was damaged, and had not been repaired 66 s later, though the disks and the links were idle.

**Cause.** A store checks each file again after 30 s, but read only one for each heartbeat, however small. This store had 332 files, so a pass took 83 s.

**Fix.** For each heartbeat it reads one file after another, until that makes 1 MiB or 16 files. It still reads only while the disk has nothing else to do.
Files of 1 MiB or more are read no faster than before.

**Test.** `StoreTest.FindsRotAmongManySmallFilesWithinAMinute`.
