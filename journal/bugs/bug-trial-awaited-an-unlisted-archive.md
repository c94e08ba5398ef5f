# A trial waited for copies of an archive that nobody needs

**How it showed.** On a slow host, `test_old_ticks_and_inputs_outlive_their_disks` once waited 90 s for the third copy of `archive-1024-...`. Every chunk of the checkpoint had three. That run's logs were not kept.

**Cause.** The trial took every archive on a disk for one of the run's. But a leader may be deposed between its upload and the entry that lists the archive.
Its successor writes another, which ends at a later entry. Nobody repairs the first file. Nobody deletes it either, since [etcd may have lost the entry that listed it](../witness.md).

**How we know.** We let only one store have the leader's large packets, and killed the leader once that store had the archive. `archive-1024` kept its one copy for good,
while the log listed `archive-1034`, which had three. Each store then lost its disk in turn, everything was restarted, and every tick was read back.
That the failed run had such a takeover is inferred. By reading, we found no way for a listed archive to stay short, and the simulator demands all copies of each.

**Fix.** The trials of stores now ask `verify` which files the log lists. They demand a listed checkpoint and archive at least as new as any on a disk, so a product that never listed one would still fail.
Four more trials shared the mistake, once they ran for 1,024 entries. So did `test_a_stream_of_ticks_whose_archive_is_lost_gets_503`.

[The file is now removed](bug-unlisted-archive-stays-for-good.md).
