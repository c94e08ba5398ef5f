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

On one machine, two workers of four threads ran `valleys-8m` in 3.9, 3.8 and 3.8 s without link threads, and in 3.9, 3.5 and 3.7 s with them.
With a checkpoint always under way, a store took about 2 ms for each MB, on all its threads together. That is on no tick's path, so it has no link threads.

With only its link threads frozen by a debugger, a worker was named in 4.4 s, or dropped if it had a partner, in each configuration of the fault tests.

## A large worker's frames do without BBR

On 50 machines, the last marker to or from a machine whose host stalled took 30 to 75 ms, and each machine retransmitted 300 packets in 30 s.

**Two wrong guesses.** We first timed one link's bursts through a steady tunnel, where BBR was the best: 5.4 ms for 1,500 KiB against Reno's 7.0, since only Reno starts again after a pause.
Then we blamed spurious timeouts. But nearly all the retransmissions are tail-loss probes, and a least timeout of 200 ms in place of 20 gained nothing with BBR, and 2 to 5 ms with the others.

The cause is that BBR sizes its window by the shortest round trip, 1.5 ms. While a host stalls they take ten times that, and a burst needs several.
We made a tunnel in user space that runs for 4 ms on average, and then stalls. Sixteen links sent 3.4 MiB in each tick, unevenly and in three parts, and every other tick had a move of 2 MiB.
A save is 5 MiB in each tick on two more links, with BBR. These are the mean and the 90th percentile of a tick's last marker, in ms, from single runs on a crowded host.

| MTU | the path | BBR | Reno | CUBIC |
| --- | --- | --- | --- | --- |
| 60,000 | steady, with a save | 11; 17 | 12; 22 | 12; 22 |
| | stalls of 4 ms | 18; 36 | 18; 32 | 16; 27 |
| | the same, with a save | 27; 48 | 22; 37 | 23; 39 |
| | stalls of 7 ms | 46; 91 | 39; 71 | |
| | **the same, with a save** | **91; 180** | **56; 99** | 58; 99 |
| | capped at 1 Gbit/s, with a save | 42; 70 | 38; 61 | |
| | 1% lost, with a save | 32; 75 | 23; 56 | 25; 61 |
| | 5% lost, with a save | 59; 111 | 55; 93 | |
| 9,000 | steady | 17; 28 | 16; 27 | |
| | stalls of 7 ms | 54; 118 | 39; 74 | |
| | 1% lost | 17; 36 | 20; 38 | |
| 1,500, at which the tunnel itself is short of time | steady | 152; 336 | 81; 134 | |
| | stalls of 7 ms | 2,404; 6,717 | 206; 568 | |
| | **1% lost** | **101; 223** | **766; 1,254** | |

So a worker with link threads uses Reno on the tick lane wherever the system would use BBR. Any other choice of the operator's stays, and so do small workers, for which [CUBIC gained nothing](stalls.md#wrong-guesses).
**The price is the last row:** with small packets and steady loss, such a worker's frames are much slower than they were. We judge that hosts stall far more often than a cluster's network loses one packet in a hundred.

**The least timeout stays at 20 ms.** With Reno and a save, a longer one at the sender gains next to nothing, and costs much once packets are lost:

| least timeout, ms | 20 | 50 | 100 | 200 |
| --- | --- | --- | --- | --- |
| stalls of 7 ms | 54; 93 | 56; 94 | 53; 91 | 53; 95 |
| 2% lost | 41; 88 | 42; 104 | 58; 136 | 109; 195 |

## On real machines

These are ticks of `ridges-2b`, held still, on 50 machines of 8 cores, in ms. Each is of two runs. The hosts' stealing varied more than the programs did,
so the second column is corrected for it by a fit, and neither column settles much alone. All but the first row also have [the other changes](halving-the-tick.md).

| | as measured | corrected |
| --- | --- | --- |
| 3dd28d8b | 150 | 163 |
| no link threads | 134 | 133 |
| four link threads | 107 | 131 |
| those, and Reno | 126 | 97 |
| those, with BBR and a least timeout of 200 ms | 101 | 106 |
| those, with short time slices for the loop and the links, and the stepping threads at nice 5 | 121 | 122 |

On eight machines, where the loop wrote its markers in 2 ms anyway, link threads alone showed no gain: 97 ms against 84 (81 with Reno), and with saves 126 against 95, in single runs.
The last row of the table was within the noise, and is not in the source.
