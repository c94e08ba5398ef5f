# Two lost disks could lose the saved tick

**Found by** a review of the known limits.

**Cause.** A tick was announced once two stores had each chunk. The third copy followed within seconds, or minutes behind a slow link. If both disks were lost meanwhile, the run went back a checkpoint.

**The first fix.** With five lasting stores or more, two are a minority. A manifest is then announced as saved only once three machines say that they hold each chunk, or all that are up and able.
The writers are as before, so a slow store is not blamed on them. A copy that the announcement awaits gets a further home if its store is silent, or has fetched nothing for 5 s.
The latter happens once for each chunk, since all links may be slow. A checkpoint that loses its copies before it is announced is replaced by the next, and does not displace the announced one.

**Rejected.** To have the writers wait for the third copy would let one frozen store stop the saving, against guarantees 14 and 22.

**Test.** `tests/cluster/test_saved_on_three_disks.py`.

**Cost.** There, a tick is announced later by the time of the last copies and a heartbeat, and by some seconds when a store has just failed. A chunk may keep a fourth copy until the next checkpoint.
This was not measured on a large cluster.

**A test was replaced.** A rollback may now resume from a checkpoint that is in the log but not yet announced. `assert_resumed_from_saves` demanded the announced one. It now demands a logged checkpoint that is no earlier.

**An attempt with four**, by the rule for five, was undone. The transcripts and 35 fault trials passed. But with two very slow links, the run of
`FarTooSlowLink.ThatTheGridNeedsGoesOnSavingWhileAnotherStaysEvicted` did not save within 40 minutes.

**A second attempt with four**, 47b0b130, was undone too. It did not wait for a store whose machine is in quarantine, and that scenario then passed, as did the transcripts and 4,120 fresh seeds.
But two of the trials of `test_one_of_only_two_pairs_is_destroyed_just_after_a_save_that_a_store_has_missed` and `test_full_disks` failed, on a crowded host, and their messages were lost.
By reading, `assert_resumed_from_saves` allows a rollback to resume from an unannounced checkpoint only with five stores. Most fault trials have four, so that change needs the whole suite and a second reader.

## One rule for every number of stores

Every save now waits for its third copies, so `saves_on_three` and the three branches on it are gone. What is left to decide is when to do without the third, and each answer follows from a guarantee.

| the third copy is not awaited | because | it matters with |
| --- | --- | --- |
| if no third machine is up and can write | a minority of full or lost disks stops nothing (14, 20) | any number |
| on a machine that is named as slow, unless a minority of the disks could then hold every copy | bad links do not stop the saving (22) | three or four stores |
| once it is 5 s late, if the copies that exist are a majority of the lasting stores | a store may be up and take no chunks, and no other could take its place | three |

**Tried first:** only the first and last rows, which is simpler, and never saves on two disks of four. The run with two very slow links then still did not save in 40 minutes.
Its third copy must cross 8 or 15 kB/s, so no change to the repairs could help.

**Rejected:** the last row for four stores as well. Behind crowded links a copy is often 5 s late, so it would have reopened the gap when it is widest.

**Cost.** With three or four stores, `save`, `stop` and the end of a run take a store's heartbeat and a census longer: 0.2 s in the transcripts. With three, a store that has just frozen adds 2.5 s.

**Tests.** Transcripts 474 and 475, and the cluster test with four machines. `assert_resumed_from_saves` and the simulator's `see_given_up` now allow for any number of stores what they allowed for five:
a checkpoint that is logged but not announced may be resumed from, or given up. Neither allows anything earlier than the announced tick.
