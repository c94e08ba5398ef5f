# A store that fetched nothing held up a save

**Found by** a model that read [the wait for three copies](bug-saved-on-two-disks.md).

**How it showed.** With five stores, `save` and `stop` hung for as long as the store of a third copy kept restarting. If no other store was up to take the copy, the status gave no reason at all.

**Cause.** Any fall in the number of chunks that a store lacked passed for progress, and a new process lacks none until it has its assignment.

**Fix.** A store makes progress only when it holds a chunk that it had said it lacked. So the copy gets another home after 5 s. If there is none, guarantee 8 makes the save wait, and after 10 s the status names the store.

**Tests.** Transcripts 372 and 373.

**What is left.** A slow store that fetches a chunk at least every 5 s is waited for. More homes would only add to the load if all links are slow.
