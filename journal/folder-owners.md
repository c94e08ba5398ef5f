# Every data folder names its owner

**The problem.** A store was started by hand on the folder of an earlier run. If that run's log was the shorter, the store was told
that its chunks were dead, and deleted them. If it was the longer, the store showed the leader a witnessed position that etcd did
not have, and the live run halted for good. Only the top folder of a `node` said whose it was.

1. Have the first leader draw an id and keep it in etcd. Then an etcd that has lost everything begins a new run, and its own stores
   look like strangers. That is just the case in which the run must halt and say that etcd has lost the log.
2. Put the run's name in each chunk and witness file. That does not cover etcd's folders, or a store with the wrong id.
3. Write the cluster's name, the scenario's fingerprint and the role in a file in each folder.

**We chose 3.** The name is the one that links already compare, so a process cannot join one run with another's folder. `up` draws
a new name for each launch, to keep out a copy of the run that comes by its ports, so its names now have a lasting part before a
slash. Gateways, coordinators and workers keep nothing on disk. Two stores on one folder were already stopped by a lock.

**A damaged or missing `owner` file is written anew.** Refusing would be safer against a mix-up, but one rotten sector would then
keep a replica out until an operator came, and a mix-up of a folder whose file has also rotted takes two faults. Folders from before
there was such a file have an older storage format, and a store refuses them for that.

That proved too trusting. [A later fix](bugs/bug-foreign-data.md) keeps the file twice, refuses data that neither copy speaks for, and adds an id
after all.
