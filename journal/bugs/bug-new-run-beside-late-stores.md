# A run began again at tick 0 while its stores were late

**How it showed.** Of seven lasting machines, the three with etcd were set up anew. The other four booted 20 s later, by which time a new run had saved ticks and acknowledged an input.
Found by a model that tried suspicions from the code on the real programs.

**Cause.** A leader with an empty log listened for objections for 1.5 s, however few machines it had heard.

**Fix.** It also waits for a majority of the lasting stores in the cluster file's `all`. One of those has witnessed any earlier run, unless most disks are lost, and one is enough to halt the new run.
To wait for all would let one dead machine in a thousand hold up a first start.

**Test.** `test_new_machines_begin_no_run_while_a_lasting_one_is_late`.

**Cost.** A first start needs most of the lasting machines, where three did. To begin with fewer, name those in `lasting`.

**Beside its snapshots.** If most lasting machines and their copies of the cluster's folder were new, the run still began again, though the folder of `--snapshots` had the earlier one.
That folder now gets a mark too, named after the cluster. A name in each snapshot would not do, since by default there is none until the run ends.
Only a coordinator with no mark of its own looks there, as the folder may hang. The test is `test_new_machines_begin_no_run_beside_the_snapshots_of_their_cluster`.

**A majority was not enough.** A run now [waits for every lasting machine](bug-new-run-beside-one-late-store.md).
