# Every checkpoint went to the same three stores

**Found by** a model that tested the stores. Of six dedicated stores, three stayed empty. The others filled up, and the run halted again and again, or for good.

**Cause.** A writer with no store beside it took the copyset `id % copysets`, and under `node` the ids are multiples of 1,000. The halt lasted because an
abandoned checkpoint's files died only with the next order, which needs two stores that can write.

**Fix.** Writers take turns by their rank in the order, from a start that differs with each order. If no order can follow an abandoned one, the leader
logs an order without writers, which frees the files. Telling the stores alone would be unsafe: a new leader could finish the checkpoint on deleted files.

**Limit.** A writer's whole part still goes to one copyset, so few writers fill many stores unevenly.

**Tests.** `ManyStores.WritersWithoutAStoreShareTheCopysetsWhateverTheirIds` and `AnAbandonedCheckpointIsDeletedThoughItHasFilledEveryStore`.
