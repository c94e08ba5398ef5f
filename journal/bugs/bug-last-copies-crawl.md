# A slow writer kept the stores from giving each other their third copies

**How it showed.** In seed 723476 of `simulate --only-replicas 2`, at 48d4f15a, the only worker was behind a link of 1 MB/s. Its last checkpoint took 28 s, and 14 s later a store still lacked a chunk. Nothing was stuck.

**Cause.** The last copies follow the quorum, and are given as long again. A store fetches nothing while uploads of that checkpoint are arriving. So they all crossed the slow link, though the stores could have copied them at once.

**Fix.** If a chunk that the log lists has been arriving for 5 s, the store fetches that, and whatever else it lacks of the same writer.
We first let the writer give up its last copies after 4 s. That also left copies to repair on links of 2.5 MB/s that were doing well, which `BulkBytes.ReachTheirQuorumBeforeTheLastCopiesTakeTheLink` forbids.

**Test.** `StoreTest.FetchesTheListedChunksOfAWriterWhoseUploadCrawls`.

**Cost.** If it is the store's own link that is slow, part of a chunk crosses it twice. A repair may also choose the store on the writer's machine, unless that has been named as slow.
