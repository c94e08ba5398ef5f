# `verify` skipped files that a restart reads

**Found by** a model that compared `verify` with what a restart reads.

**How it showed.** It said `sound` beside a damaged owner file. With `--cluster` it never opened etcd's folder, so it missed a damaged or lost `.snap` file, which a running etcd does not read again.

**Cause.** It checked the stores' files, and only asked etcd.

**Fix.** It now reads the owner files and each member's write-ahead log, the snapshot that this names last, and the supervisor's `run`, `peer-url` and `term-starts`. It also checks the numbers that machines have claimed in etcd,
and the `beginning-copy` of a run that has yet to begin. A fault in etcd's folder counts only if a second look finds it too, since a running member replaces its files.

**Not covered.** The database of a stopped cluster is only known to be there, so the verdict stays `UNKNOWN`. The stamp has no checksum.

**The same mistake elsewhere.** A log that had been set aside was read without its `term-starts`. It could then pass for part of a forked log, and be discarded.

**Tests.** `test_verify_start_files.py` and `EtcdForkedWal.ALogThatIsSetAsideStillShowsTheFork`.

**Cost.** `verify` reads each member's log twice more.
