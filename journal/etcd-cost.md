# Standbys take the leader's word, and etcd writes less

## The problem

etcd's three members took a third of a core for the smallest fire. Each transaction goes to two members, and a poll is a transaction too, since a plain read can be stale.
So each coordinator caused two writes a tick on every member's disk.

We took those writes for the whole cost. Freezing processes showed otherwise. On a busy machine, under `up`, with its one standby:

| | transactions a second | etcd's cores |
| --- | --- | --- |
| all running | 46 | 0.44 |
| the standby frozen | 28 | 0.38 |
| the leader frozen too | 0 | 0.17 |

Two fifths are spent with nothing to do: 40 heartbeats a second, each of which wakes several of Go's threads.

## What we do

**After each confirmed write, the leader sends the standbys the head, and the entry if it is small.** A standby takes that for a poll. It polls once the word has paused for 150 ms,
if it lacks an entry, if it hears more processes than the leader does, and once a second in any case. The word can only put a poll off: suspicion and claims rest on what etcd says.
So a standby that is cut off from the leader alone polls as it always did, and deposes nobody.

A standby now learns of the last write at once, where it took up to 100 ms. It counts its suspicion from 50 ms later, so a busy leader is replaced no sooner on average, and the worst takeover is no longer.
The lookahead, and so an input's delay, are unchanged.

| in turn on an idle machine, three times | transactions a second | etcd's cores |
| --- | --- | --- |
| 897f3e2 | 42 | 0.31, 0.32, 0.36 |
| the leader's word alone | 29 | 0.29, 0.32, 0.32 |
| two threads for each member in place of four, alone | 46 | 0.31, 0.36, 0.38 |
| **both** | 28 | **0.27, 0.28, 0.30** |
| the word, and one thread | 29 | 0.21, 0.23, 0.23 |

Those runs are noisy. Run side by side, the build before took 0.296 and this one 0.246. With two standbys, as on several machines, about 64 transactions become 31.

## What we did not take

| option | gain, side by side with 0.246 | why not |
| --- | --- | --- |
| One thread for each member | 0.191 | etcd maps its database, and a page fault would stop its heartbeats. The election timeout is only 150 ms |
| `--backend-batch-interval=1s` | 0.217 | The database would lag the log by a second. Our checks of damaged and old members have not been tried with that |
| Heartbeats every 30 ms | 0.229 | One heartbeat fewer fits in the election timeout |
| `GOGC=400` | 0.241 | Nothing to speak of |
| One entry for two ticks | not tried | An input would show after up to a second, or a takeover would cost a tick |
| Sending the leader's write to one member | not tried | One member with a damaged database could then confirm a write that the others refused |

## What `node` adds

Three machines on loopback with a tiny paced fire, old and new side by side, three times, on a busy host. The figures are cores for the whole cluster.

| | etcd | `node` | all four roles |
| --- | --- | --- | --- |
| d4218dbd | 0.33, 0.33, 0.32 | 0.262, 0.269, 0.257 | 0.11 |
| the TLS context is kept between calls | 0.33, 0.32, 0.32 | **0.207, 0.211, 0.205** | 0.11 |

The supervisors make about 20 calls a second to each other and to etcd, and each parsed the credentials again.
At first all threads shared one context. ThreadSanitizer objected, since OpenSSL fills in a certificate at its first use, so each caller now borrows one.
We had guessed that the rest was Raft's traffic through the proxy, but that is only an eighth of it. Nearly half is still handshakes, since each call makes a connection, and one through a proxy makes two.

Keeping those connections would save about 0.1 cores, or 8% of a fault trial. We did not: each call is also a probe of a name and a path, and a kept connection would hide a machine that has been replaced.
Resumed sessions would keep that meaning, and are untried.

In one fault trial of 77 s, etcd took 29 processor seconds, `node` 21, the recorder 20, nine workers 20, the gateways 8, the test itself 7, and the other roles 9.
