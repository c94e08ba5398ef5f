# A large worker's links have threads of their own

**The problem.** On 50 machines of 8 cores, one thread of each worker worked for 66 ms of a tick of `ridges-2b`. A step's markers were written
18 ms after it had ended, while seven cores were idle. About half of that thread's time was sockets, TLS, checksums and copies.
[Halving the tick](halving-the-tick.md) has the whole picture.

## The design

A worker of four or more threads has half as many **link threads**, and at most eight. Each has its own event loop, and runs the very classes that the
state machine's thread, the **loop**, runs for a process that has none. A link lives on one thread, so its order needs no lock.

| what | where | why |
| --- | --- | --- |
| the control lane | the loop | A heartbeat or a seal waits for no other thread, and costs no further wake-up |
| accepting, handshakes, hellos, and who owns an address | the loop | Admission's budgets stay those of one thread, with no lock. An admitted socket then moves to its thread |
| the tick and bulk lanes: encoding, checksums, TLS, system calls, decoding | a link thread | Peers are dealt out in turn, for each lane |
| the router | the loop | It is a state machine |

- **To a link thread** goes one batch of sends in each turn. **To the loop** go the events of each read, and it is woken only for the first that wait.
- **Back-pressure.** A thread stands still while 2 MiB wait for the loop. Its sockets then fill, as they did when the loop itself was busy.
- **A process that loses its address** is stopped on its thread, and the loop takes what it has said, before the new owner is heard.
- **Stalls** are not reported while frames queue for several peers. The threads add up that count in one atomic.
- **Metrics** are atomics. At first a scrape asked each thread in turn, but the loop, and so a heartbeat, then waited for threads that had no core.
  It now waits for them only before an exit or a failpoint, and when an address changes hands.
- **A message that is sent after a link has broken, and before the role hears of that,** goes on the next connection. That could always happen within a turn, and now has a little longer to.

| option | verdict |
| --- | --- |
| The loop watches the sockets, and hands each read and write to a pool | Two wake-ups of the loop for every 512 KiB. Not built |
| All lanes on link threads, each with a listener | Admission and the owners of addresses would need locks, and every heartbeat two more wake-ups. Not built |
| The stepping threads write their own frames | They run model code, so a slow tile would hold up a link. Not built |

## What it gains by itself

`bench/thread_cost.py scenarios/ridges-2b.toml --at 800`, with eight machines on six cores of a crowded host. Two runs of each, in turn.

| for a tick and a machine | before | after |
| --- | --- | --- |
| the loop, ms | 40.0, 37.9 | 19.7, 19.4 |
| four link threads together, ms | | 22.1, 23.1 |
| turns on a core, of all these | 56, 50 | 189, 209 |

What is left on the loop here is the walking of payloads. So the work is spread and not saved: the wake-ups add about 3 ms, or 1% of the worker's time.

With only its link threads frozen by a debugger, a worker was named in 4.4 s, or dropped if it had a partner, in each configuration of the fault tests.

## Congestion control is not at fault

We suspected that BBR's pacing stretches a tick's burst. These are medians, in ms, until a burst was answered, with one every 90 ms through a tunnel in user space.

| | BBR | Reno | CUBIC |
| --- | --- | --- | --- |
| MTU 60,000, a round trip of 2 ms, 400 KiB | 3.4 | 3.1 | 3.2 |
| the same, 1,500 KiB | 5.4 | 7.0 | 6.9 |
| MTU 1,500, a round trip of 0.6 ms, 100 KiB | 1.5 | 4.2 | 4.8 |
| the same, 1,500 KiB | 9.1 | 9.7 | 11.8 |

BBR is the best, probably because the others shrink their window whenever a link has been idle. The choice stays with the operator.
