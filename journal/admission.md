# What clients may cost a listener

## The problem

At commit 063af41 a gateway had one bound, of 4,096 connections, and served whoever came first.

- A host with no token could hold them all, since a 401 kept its connection open for two minutes.
- A query for a far tick kept its connection's place for two minutes after its client had gone.
- Only large answers of cells counted against the bound on memory. `GET /v1/inputs` copied the whole log twice for each reader,
  once on the thread that follows the run.

The ports for links and metrics had guards of their own, but both evicted their oldest connection whoever held the rest, and a flood
from many addresses made members wait behind it.

## What we chose

- **A full table evicts, and never refuses.** The source with the most connections loses its oldest. Refusing lets whoever came
  first lock out the rest, and a fixed limit for each address would break every client behind one proxy.
- **Unauthenticated connections have their own table and a share of the processor**, in one class for all three ports. When all
  sources together are over their share, a source gets in if it has authenticated before, or has lately cost almost nothing.
- **An HTTP connection without a token gets one answer**, and its body is not read. Its whole cost is then known in advance, so
  nothing has to be made to wait.
- **A waiting request polls its socket** four times a second, and is cancelled once the client has hung up. A pending read would
  not see a hang-up behind a pipelined request.
- **Every answer reserves its bytes in one budget**, and needs more to be free the more its source already holds. Closing slow
  readers to make room was not built: under real overload each large download could be killed by the next.
- **Readers of the input log share one text**, which is only appended to.
- **Timeouts shut a socket down, and do not close it.** Beast's own timeouts close the descriptor, whose number could then be reused
  just before an eviction from another thread.

## Figures

A flood of real TLS ClientHellos at a gateway for 18 s, while a client connects from a new address ten times a second with a
timeout of 2 s. Measured over 7 s of that, one run each, on 32 cores with a load average of 60 to 80. At the links' port, getting in
means getting the server's half of the handshake.

| port | flooding addresses | before: connections a second | processor | new clients that got in | after: connections a second | processor | new clients that got in |
| --- | --- | --- | --- | --- | --- | --- | --- |
| HTTPS | 1 | 1,351 | 364% | 0 of 4 | 4,042 | 42% | 64 of 64 |
| HTTPS | 300 | 1,351 | 366% | 0 of 4 | 3,817 | 60% | 63 of 63 |
| links | 300 | 377 | 34% | 0 of 4 | 3,351 | 29% | 64 of 65 |

With 300 readers of an 8 MB input log that read nothing, the gateway now peaks at 38 MiB.

## The ports of etcd and its supervisor

We said "on every port", and had counted three. The port at which supervisors compare etcd's disks took 200 connections a second, first
come first served, so one address that opened 400 a second kept a cluster from resuming after a power cut. It now has the same guard.

We then attacked the other ports while three machines resumed. One address held 26,000 silent connections to a port, or sent it about 4,000
ClientHellos a second, or opened and reset 45,000 to 100,000 connections a second. Where the cluster can do without one machine's port, two
were attacked. These are the seconds until the run had resumed, from one run each, on 32 cores with a load average of about 50.

| port | silent connections | ClientHellos | resets |
| --- | --- | --- | --- |
| a gateway's HTTPS | 0.9 | 0.9 | 1.8 |
| the coordinators' links | 1.0 | 1.4 | 2.8 |
| a worker's links | 0.9 | 1.1 | 5.6 |
| comparing disks, with the guard | 0.7 | 1.1 | 0.7 |
| etcd's clients, reached directly | 1.6 | not within 30 | not within 30 |
| etcd's peers, reached directly | 0.7 | not within 30 | not within 30 |
| etcd's clients, behind the supervisor | 0.7 | 1.5 | 0.9 |
| etcd's peers, behind the supervisor | 0.7 | 0.9 | 1.4 |

etcd does every handshake that it is offered, and has no option to limit them by address.

| option | against it |
| --- | --- |
| 1. tell operators to use a firewall | Under Slurm they cannot set one, and the promise would not hold by default |
| 2. pass the bytes through unread, under the guard | It cannot tell who has authenticated, so strangers with many addresses could evict Raft's own connections |
| 3. end TLS in the supervisor, and reach etcd by a Unix socket | The sockets need a private folder. In the data folder they break some tools that copy it, and in `/tmp` or `/dev/shm` the system's cleaners may delete them |
| 4. end TLS in the supervisor, and reach etcd on loopback under TLS again | Two more ports, and a second handshake for each connection. Users of the machine itself can still flood etcd |

**We chose 4.** One class, `MemberServer`, accepts on all three of a supervisor's ports. `up` has no proxy, since its etcd is on loopback
already. With 4, a member is unreachable while its `node` is paused, and all of Raft's traffic passes through a thread of that process.
We could not tell its cost from the noise. These are three alternating runs of 8 s, of a tiny fire on three nodes on loopback, with a load
average of about 35. We have not measured it on a large cluster.

| | directly | through the supervisor |
| --- | --- | --- |
| mean transaction in ms, paced at 100 ms | 4.6, 5.3, 8.1 | 7.7, 8.3, 4.3 |
| the same, unpaced | 6.0, 6.1, 5.5 | 5.4, 5.6, 6.0 |
| ticks a second, unpaced | 2,856, 3,280, 3,411 | 4,438, 4,070, 3,605 |

`test_strangers.py` asks the kernel which ports a machine listens on, so a new port is tested without being named.

## Wrong guesses

- We took a handshake to cost 0.5 ms. On this busy machine it cost about 2.7 ms. The charge is 1 ms, since a higher one would shrink
  the burst of 1,000 connections that one honest proxy may make. So the processor's share is above the nominal tenth.
- At first a refusal was not held against its source. Sources that were being refused then became light users again all together, and
  took the reserve that is meant for new clients.

## What is left

A flood from an honest client's own address shuts out its new connections. A flood from thousands of addresses can shut out an address
that has never authenticated. Refusals are limited to 10,000 a second on the ports that share a role's thread, and a faster flood
fills the kernel's queue. None of these ends a connection that has authenticated.

etcd's own metrics port has no guard, and 26,000 silent connections to it on two machines kept the run from resuming. It is on loopback
unless `open_metrics` is set. A scrape has no credentials, so `MemberServer` cannot stand in front of it.
