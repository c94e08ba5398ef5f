# Two lost disks of five could lose the saved tick

**Found by** a review of the known limits.

**Cause.** A tick was announced once two stores had each chunk. The third copy followed within seconds, or minutes behind a slow link. If both disks were lost meanwhile, the run went back a checkpoint.

**Fix.** With five lasting stores or more, two are a minority. A manifest is then announced as saved only once three machines say that they hold each chunk, or all that are up and able.
The writers are as before, so a slow store is not blamed on them. A copy that the announcement awaits gets a further home if its store is silent, or has fetched nothing for 5 s.
The latter happens once for each chunk, since all links may be slow. A checkpoint that loses its copies before it is announced is replaced by the next, and does not displace the announced one.

**Rejected.** To have the writers wait for the third copy would let one frozen store stop the saving, against guarantees 14 and 22.

**Test.** `tests/cluster/test_saved_on_three_disks.py`.

**Cost.** There, a tick is announced later by the time of the last copies and a heartbeat, and by some seconds when a store has just failed. A chunk may keep a fourth copy until the next checkpoint.
This was not measured on a large cluster. With three or four lasting stores, nothing changes.

**A test was replaced.** A rollback may now resume from a checkpoint that is in the log but not yet announced. `assert_resumed_from_saves` demanded the announced one. It now demands a logged checkpoint that is no earlier.

**What is left.** `tests/known_issues/test_saved_on_two_disks.py` shows three and four stores, of which two are no minority. Three must save on two disks while one is full, by guarantee 14,
so a wait could only narrow the gap.

**An attempt with four**, by the rule for five, was undone. The transcripts and 35 fault trials passed. But with two very slow links, the run of
`FarTooSlowLink.ThatTheGridNeedsGoesOnSavingWhileAnotherStaysEvicted` did not save within 40 minutes.

**A second attempt with four**, 47b0b130, was undone too. It did not wait for a store whose machine is in quarantine, and that scenario then passed, as did the transcripts and 4,120 fresh seeds.
But two of the trials of `test_one_of_only_two_pairs_is_destroyed_just_after_a_save_that_a_store_has_missed` and `test_full_disks` failed, on a crowded host, and their messages were lost.
By reading, `assert_resumed_from_saves` allows a rollback to resume from an unannounced checkpoint only with five stores. Most fault trials have four, so that change needs the whole suite and a second reader.
