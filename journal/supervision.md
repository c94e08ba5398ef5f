# One supervisor, a thread for each process, and no gentle way out

## The problem

`up` and `node` must start again whatever dies, leave nothing behind even when they are themselves killed, and not collide
when dozens start at once in tests. Bringing back an etcd member takes a conversation of up to seconds, during which a dead
worker must not wait.

## Choices

None of the alternatives was built, so there are no numbers to compare.

- **A thread for each process**, not an event loop. The etcd conversation is then ten lines of straight code instead of a
  state machine. `up` with 11 processes was resident in 11 MiB.
- **The kernel kills the children** (`PR_SET_PDEATHSIG` with SIGKILL). A pipe that they watch would not end a stopped
  process, nor etcd; a control group needs rights. The children inherit the folder's lock, so a second `up` cannot begin while
  one of them still writes.
- **Shutdown is SIGKILL**, after a save if one was asked for. Every role must survive that anyway, so every test's
  teardown exercises it.
- **A port is reserved by an abstract Unix socket named after it.** Binding port 0 and passing the number on leaves a gap in
  which an outgoing connection can take it, again at every restart. Lock files go stale.
- **Children write their own log files**, which the supervisor copies and cuts. Through a pipe, a stopped supervisor would stall
  etcd. A line can be lost at each cut.
- **`up` learns how the run is doing from the gateway's HTTP**, like any client, so there is no second account to keep true.
- **A machine that is not in the cluster file gets its number from etcd.** Hashing its name into the two million numbers that
  fit would collide in about one cluster of 1,000 machines in five.
- **One certificate for all machines**, so that one folder serves them all and a newcomer needs no signing. The price: one
  machine cannot be revoked alone.

## Learning by polls

`up` and `node` decide when to end from a status that they poll. We had assumed that a status is true of *this* launch, and is
at most one poll old. Three races followed from that; the first failed a test on a fast machine, and reading for its kin found the others.

- A short unpaced run began and ended between two polls, and SIGTERM was answered as an interruption. `up` now looks again.
- The leader's reply to `save` could reach the gateway before the entry that it spoke of. The gateway now holds the reply until
  its own log has the tick, as it already did for inputs.
- After `stop`, a new leader reported the old stop until it had heard the workers. With the layout that
  [deploying.md](../docs/operating/deploying.md) recommends, heads that were started first saw it and exited again. And `up` with fewer
  workers than before began a generation before it knew that the start was from cold, so the stop was never lifted.
  Having `node` heed only a stop that it saw come about would have missed one within its first poll. Instead, a leader that has
  heard none of the old workers claims no rest, and waits up to 2.5 s to learn whether they are all gone.

## How a node learns of the end

This is the manual's text at 06e14771.

Under `node`, a machine's roles send the coordinators an `AskEnding` every second, as does a `node` that has no store, coordinator or gateway. They write the leader's `Ending` to `DATA/ending` as
`finished` or `stopped`, the saved tick and the stop's id, which is its `Commanded::holder`. Once that stop is lifted, the word is `resumed`.
`DATA/obeyed-stop` has the id of the stop for which the node last exited.
`DATA/ending-not-needed` is touched while a gateway tells the node that the run goes on, so that its roles need not ask the leader.

Under TLS etcd itself has no port. It listens on Unix sockets in `sockets.tmp`, in the `--data` folder, and its `node` passes on the members'
connections and a copy of its metrics. If that folder is deleted, the member is started again. A backup does not need it.
Without TLS a process called `etcd-guard` listens for its clients and its peers.
If etcd's machines go by host names, it dials its peers through its `node` too, at a port on 127.0.0.1 that the system chooses. The `node` remembers their
addresses while the name server is down. An etcd of your own needs the name server whenever it connects, unless its members go by addresses.

## What an idle cluster costs

A finished `up --stay` of `tiny`, over 10 s on a busy machine, in cores. Nearly all is etcd's: the other roles together took 0.012.

| etcd's three members | |
| --- | --- |
| as they are, with a leader's touch every 200 ms and a standby's poll every 125 | 0.117, 0.113, 0.121, 0.113 |
| with both coordinators frozen, so no transaction at all | 0.055 |
| `GOMAXPROCS=2` in place of 4 | 0.107, 0.112, 0.103 |
| `GOMAXPROCS=1` | 0.082, 0.090, 0.086 |

We changed nothing. Half is Raft's own heartbeats and half is ours, and both are what makes a takeover quick. One thread would save
0.03 of a core, but a new leader's read of the whole log would then share it with the heartbeats.

## What Slurm taught

Tried against Slurm 22.05 with four nodes on one machine's loopback (`tests/cluster/test_slurm.py`).

- On requeue Slurm sends SIGTERM to every process of the step, not only to the one it started. So stores, coordinators and
  etcd all exit at the moment that they are needed for the last save. It works only because the supervisor starts them
  again as it would after any death; the requeue took 10 s from signal to exit, against Slurm's default `KillWait` of 30. Under
  systemd, `KillMode=mixed` avoids this.
- A requeued job may get other nodes, and the checkpoints are on the old ones. The script then asks for those and
  requeues again. Putting the stores on the shared file system would free it to move, but three copies on one file system are one.
