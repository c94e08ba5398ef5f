# Five stores saved on two copies once one had been away for 20 s

**Found by** a model that checked its record of clients' requests under faults.

**How it showed.** One machine of five was rebooting. A save was confirmed with chunks on two disks, and losing those sent the run back a checkpoint, against guarantee 8.

**Cause.** [The wait for three copies](bug-saved-on-two-disks.md) applied while five lasting stores were listed. A silent or full store is retired from that list. One that has never been up is not on it either.

**Fix.** The log keeps each retired lasting store that did not ask to leave, until it returns or is forgotten. Those count. The count is also never less than the cluster file's.

**Tests.** Transcripts 390 and 392.

**Cost.** Such a cluster announces its saves as late as a whole one. So does one that has drained to under five lasting stores, until its cluster file says so.
`Retirement` and `RunMetadata` each have a new member. A store that an older build retired counts only through the cluster file.
