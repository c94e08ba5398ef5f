# Empty stores confirmed a log that had gone back to its first entries

**Found by** the simulator, in `--replay 920019619 --indirect --rebuilds` (K64), and then on the real programs by a model that tested the stores.

**How it showed.** etcd's machines were imaged before the workers first came, and later restored beside two new stores. The run began again at tick 0 under its old name, without its input.

**Cause.** A new run listed its stores before they had witnessed anything. So empty stores had to be excused until the log showed a witnessed fact, which it first does in the first generation.

**Fix.** A store is listed only once it has witnessed entry 1, always, and the excuse is gone. An empty store counts against any log that names it.

**What went wrong on the way.** The first generation could now be logged before any store was, and then no store could ever be listed. Twelve seeds of 300 hung. A run now begins only once its stores are listed.

**Test.** Transcript 524.

**Cost.** A first start waits for one more sync of the stores' disks.

**A second slip.** A branch could now be founded while only two stores were listed. Its tick then waited for a third copy, but no chunk was given a new home before the first generation, so without workers it was never announced.
`test_unstarted_branch.py` showed that. Chunks now get homes from the start, which transcript 519 checks.
