# What a frame costs a one-core machine

**Problem.** In `storm-600m` on 300 one-core machines, a step ran for 7 ms. The worker's loop took 10 ms, the machine sent 94 packets, and it was busy for about 28 ms outside the step.
The targets were 4 ms, 55 packets and 14 ms. **All three are missed.** On one machine the loop now takes about 0.73 of its time, and there are 3% fewer packets.

## The rig

`bench/tick_cost.py` runs routed `node`s with TLS in network namespaces, with an MTU of 60,000, 2 million cells each, and a save every 50 ticks. It has no tunnel, so it counts packets but does not pay for them.
The kernel does the receiver's half of TCP inside the sender's system call.

These are all the runs of 64 machines on 32 quiet cores without AVX-512, at 100 ms, in this order and then again. Every tick was right, and the saved tick advanced by 100. A machine has 18 peers, where one of 300 has about 30.
"Before" already has tight frames and saves that yield. Each later row differs from "now" in one thing.

| for one machine and tick | loop, ms | the loop's turns on a core | packets |
| --- | --- | --- | --- |
| before | 12.2, 12.6 | 36, 36 | 111, 110 |
| **now** | **10.1, 9.1**, and 8.5 in a third run | 34, 33 | 109, 106 |
| without dozing | 9.1, 8.9 | 37, 35 | 109, 105 |
| dozing for 8 ms | 8.7, 8.1 | 32, 32 | 106, 106 |
| without joining a member's messages to its marker | 9.2, 8.6 | 34, 34 | 107, 105 |
| polling links and the resident size as before | 9.0, 9.4 | 35, 36 | 106, 110 |
| the heap in huge pages (not kept) | 8.5, 8.5 | 33, 35 | 106, 108 |
| one connection for both directions (not kept) | 8.6, 8.4 | 37, 36 | 101, 100 |
| and the second of a pair acknowledges at once (not kept) | 8.2, 8.3 | 34, 34 | **96, 98** |

**The same program varies by more than any single change gains.** So only the whole is shown by these times. What each change gains by itself comes from profiles, on a busy host, with 48 machines.

| change | its share of the loop: before; after | also |
| --- | --- | --- |
| the resident size is read only as often as the limit needs | 2 to 6%; 0.1% | 29 system calls fewer |
| the search for neighbours skips owners that it does not seek | 4.5%; 1.6% | it runs at every change of the table |
| subframes end the marker's body, and a member's messages join them | the codec 5.1%; 2.5% | 20 frames where there were 42. As strings in the head, subframes were copied about ten times on each hop |
| TLS channels share their buffers, and make no last, empty read | reading 7.4%; 6.0% | |
| the link meter has flat maps | 2.2%; 0.8% | |
| links are first polled after 15 ms, not 5 | 1.6%; 1.3% | |
| the router's peers and links are found by hash | 9.3%; 9.2% | nothing |
| dozing: frames are read every 4 ms, until three or fewer are missing | | 2 or 3 turns fewer, and **no time that we could measure** |

We expected the most of dozing. But machines that share a core get their frames in batches anyway, so this rig cannot judge it. A machine with a core to itself wakes for every frame. [Real ones showed no gain either](real-runs-ahead.md#on-300-one-core-machines), so dozing and its `SocketSet` are deleted.

## The roofline

A frame of 15 KB needs one write and one read, the cipher twice, two copies in the kernel, one tightening and one loosening. It takes one packet, and TCP takes another for the acknowledgement.
The unit costs are from the profiles and from OpenSSL's speed without AVX-512, so the sums are estimates.

| the loop of one machine in the rig, ms | least | now |
| --- | --- | --- |
| about 36 writes of 43 µs, with 1.3 MiB, of which 0.7 are saves | 1.5 | 1.9, with TLS's copy into records |
| the cipher for 1.9 MiB at 3 GB/s, and reads | 0.9 | 2.5, with OpenSSL's work for each record |
| tightening, joining and loosening | 0.2 | 1.3 |
| waking, 10 times at least | 0.2 | 1.3 |
| the router, the codec and the protocol | 0.2 | 1.5 |
| **all** | **3** | **8.5** |

So the loop is at nearly three times its limit, and 4 ms would need all of it within a third of that. No function takes over 10%: after a step, every line of code and every node of a map is cold.
Across those rows, the allocator takes 10 to 15%, mostly in sorting freed buffers of 5 to 16 KB. A cache of buffers by size is what we would try next, and then an outbox and an inbox that write and read the tight form themselves.

| packets of one machine in a tick | the rig, now | of 300 machines, least with TCP |
| --- | --- | --- |
| frames and moves | 30 | 30: its group, a forwarder in about 12 others, and a few large ones |
| their acknowledgements | 29 | 15 |
| saves | 17 | 8 |
| the rest: acknowledgements of saves, and all control | 30 | about 10 |
| **all** | **106** | **63** |

**55 is below TCP's limit.** Linux holds an acknowledgement back for 40 ms at most, and a tick takes 100. So of the two frames between a pair, only the later can carry one.
In a run of 297 `node`s, a machine made 26 writes of frames in a tick. In 150 ms it also made 2.7 for greetings, 2.3 for heartbeats and their answers, and 1.9 for the schedule and reports. No kind of control message is worth more than 4% of the packets.
The client could not keep up with runs of that size, so their times and packets are left out.

The time outside the step is mostly the tunnel's, which follows packets and bytes. These changes take about 3 ms off its 28. Real machines have not measured that.

## Not kept, or not built

- **One connection for both directions** saves 10 packets, a third of the frames' acknowledgements. It is on the branch `wire-duplex`, behind `TG_DUPLEX` and `TG_PROMPT`. Each end must ask for a delayed acknowledgement again in every tick (`TCP_QUICKACK`).
  That spends half of the 40 ms after which a link counts as stalled, and a false stall costs more packets than were saved. It also changes how links break and who owns an address. It has had no fault trial, and only real machines can show the balance.
- **Datagrams** could reach 55, since the router numbers and acknowledges its pieces already. But stalled paths are found by the kernel's acknowledgements, within 40 ms. Without them a lost frame would be noticed a tick later, and we would have to write congestion control.
- **Direct frames** would take 90 packets and as many acknowledgements, to save 0.3 MiB. Packets have not become cheaper, so [the earlier result](forwarding.md) stands.
- **A third hop** would save about 9 peers, and carry 0.3 MiB once more. At 60 µs a packet and 3.6 ms a MB, that is even.
- **The router at every size** was not tried. It takes no packet from a cluster that has it already.
- **Joining messages in a cluster that does not forward.** It has few frames to save, and the simulator's small clusters would then hardly ever send a tick in several frames.

## Wrong guesses

- The first runs had a period of 400 ms, and 163 packets. Routers acknowledge by themselves after 300 ms, and heartbeats go by the clock, so a slow rig counts packets that a real run lacks. So does one that falls behind.
- With saves off, tight frames seemed to cost the loop 10% in page faults. The sent log then grows without end, and tightening had only moved its first touch from the stepping thread to the loop.
