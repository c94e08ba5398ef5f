# What an operator is told after a mistake

A model that tried the commands as a new user met these cases. There was nothing to measure, so the options have no numbers.

**`verify` on a stopped cluster** said "NOT SOUND", because etcd did not answer. Exit status 0 would let the systemd timer, and the fault
tests, take a check that cannot see a missing chunk for a complete one. Starting etcd, as `verify --dir` does, needs the disks of
several machines. So there is a third verdict, with status 3.

**`--ticks` below a published tick** gave a run that was "finished", and answered every query with 503. Silently raising the last tick
would ignore what the operator asked for, so the run is refused. The first fix compared with the saved tick only, and a trial after
a crash showed the same symptom between the saved and the published tick. The second fix compared with the last recorded tick, and was
wrong too: a crashed run has sealed some ticks beyond that one, and a run that ended among them still answered 503, since a client may
have seen a later tick. Answering anyway would break the promise that answers never go back. So the limit is now the highest tick that was
ever allowed to run, which is the bound that queries use. The cost is that a crashed run cannot end exactly at the last tick that its user saw.

**A node of another build** blamed the coordinators. One mechanism was not enough. A refused link now tells the gateway why, which
helps that gateway's clients. But most machines have no gateway, and see a healthy run, so `node` also compares its build with the gateway's.

**Two drains at once** were both accepted, because the leader learned that a worker was leaving only from its next heartbeat. It now
remembers whom it has asked. That memory is not in the log, so a change of leader within that one round trip still let both through.
Logging each drain would fix that, but would keep the wish to leave in two places, because SIGTERM sets it in the worker. Instead the request is fenced
by its term. A worker ignores one from an earlier term, and a leader counts on a worker to stay only once it has heard from it in its own term
(transcripts 31 and 32). SIGTERM to every worker still leaves them all "leaving" until another joins; `node` notices that, and stops the run.
