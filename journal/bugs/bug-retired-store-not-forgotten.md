# `forget` could not forget a retired store

**Found by** a model that tested the stores. Seven of sixteen machines were destroyed and forgotten, and the run still waited for one of them.

**Cause.** To regain a quorum, the leader retires silent stores that a chunk still names. The log then no longer knew their machines, and `forget` goes by those.

**Fix.** The log's state keeps a retired store's location for as long as a chunk names it.

**Test.** `Custody.RetiredStoresThatAChunkStillNamesCanBeForgotten`.
