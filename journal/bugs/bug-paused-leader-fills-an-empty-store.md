# A leader that woke from a pause let an empty store confirm an old log

**Found by** a model that read the fixes to the stores, and then showed it on the real programs, 4 times of 4. 3dd28d8b has it too.

**How it showed.** The leader's machine was suspended while the two others acknowledged an input. After a power cut one of those was restored from a snapshot, and the other replaced.
The leader woke, and the run went on without the input. Nobody was asked.

**Cause.** [An empty store confirms nothing](bug-empty-disk-confirms-a-restored-volume.md), except under a leader that had watched etcd all along. Only etcd's next answer told a leader that it had not, and the stores
were heard first. The leader then had the empty store witness its log, so every later roll call passed.

**Fix.** The exception is deleted. The proposed fix was to notice the lapse sooner, but a suspended machine's clock may show no lapse at all, and transcript 604 loses the input that way.
Folders that are known to be copies keep their exception, or moving several stores of a running cluster would halt it. A roll call now ends it too if etcd has not answered for 2.5 s. That line has no test, since the simulator has no copies.
On the real programs a paused leader beside two copies asked for the word without it too, in one trial: a copy stays one until etcd has answered.

**Tests.** Transcripts 603 and 604.

**Cost.** If one of three stores comes back empty while another has just restarted, a leader that stayed up asks for `trust-log`, as a new one did. Guarantee 19 already said so.

**What is left.** A leader whose clock stood still believes two copied folders, as any leader believes two restored volumes.
