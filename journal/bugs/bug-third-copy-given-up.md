# Three stores gave up a third copy that was still arriving

**Found by** [a reading of the protocol](../fifth-reading-of-the-tests.md#the-protocol), which expected a window of 2.5 s. It was worse. With three machines behind links of 1 MB/s or of 0.4, the simulator announced all six saves of six on two disks.

**Cause.** With three lasting stores, the leader did without a copy 5 s after the manifest. The last copies are sent after the first two, so on a full link they are always later than that.

**Fix.** A store is awaited for as long as it keeps up. It does not if it has taken in no byte for 5 s, or if it is far slower than the others:
its copies have taken 20 s, and three times as long again as the first two took. The 20 s cover a writer that yields to the ticks.

| option | |
| --- | --- |
| Count from the store's last whole chunk, as the search for another home does | not built. Chunks of 4 MiB arrive side by side, so a full link may complete none in 5 s |
| Count from its last byte, with no limit | not built. A store behind 30 kB/s would hold each save for minutes, and nothing names a machine as slow that has no worker |
| **Count from its last byte, with a limit that follows the quorum's own time** | no save behind those full links is on two disks, and that slow store delays each by under 50 s |

**A wrong guess.** The quorum's time was first taken from the order to the manifest. But a manifest also waits for the one before to be announced, so beside a slow store each wait was three times the last.

**Why an exception remains.** If one of three stores is as slow as it likes, a save is either as slow, against guarantees 14 and 22, or on two disks. Only the threshold is a choice.
A leader that takes over does not know how long the quorum took, and assumes 15 s.

**What it replaces.** After a long save on full links, the next order waited up to 5 s for the last copies (`all_links_are_full`). That only made the window smaller. These are the seconds between announcements at 1 MB/s, with the fix:

| the next order | first save after the cap | second | third |
| --- | --- | --- | --- |
| waits 5 s at most, as before | 55 | 29 | 34 |
| **waits only while writers keep their floor** | 51 | 28 | 26 |
| waits for the announcement, unless it is in arrears | 51 | 27 | 27 |
| always waits for the announcement | 48 | 39 | 45 |

**Cost.** The first save behind such links is announced after 51 s and not 33, and the later ones as often as before. So `saved_tick` is older there by the time of the last copies. A rollback still starts from the newer manifest.

**Tests.** `ThirdCopies.*` in the simulator.
