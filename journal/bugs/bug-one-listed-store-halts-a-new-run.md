# A power cut in a new run's first moments halted it for good

**Found by** a model that tested the core, with a power cut under `up` just after an amendment. The last release does not have it.

**How it showed.** No disk was lost, but the status said that a store was empty and another might have been restored, and asked for `trust-log`.

**Cause.** Stores are now listed one by one, so a log can list just one. A reader allows for one restored disk among those that have restarted, and nothing can outweigh the only witness.

**Fix.** Such a log has begun no generation, and its first start waits for every lasting machine, any of which would contradict a log that had gone back. So no disk is suspected there.

**Test.** Transcript 704.

**Cost.** None.
