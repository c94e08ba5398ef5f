# Going round stalled links

## The problem

On cloud VMs (4 cores each, TLS on, a tunnelled network) the first paced run of 36 workers was right, and had six gaps over
200 ms, the worst 2.6 s. The traces showed that it was never everybody: "all four workers of machine 9 waited 177 ms for those of
machine 4", then machine 4 for machine 7. A link between two machines stalls while their other links are well. Lockstep then
spreads the wait to everybody within a few ticks.

## What we tried

All on peak-2b with 400 workers on 100 machines, paced, a forced repartition every 30 s, and the forecasters' load. One run
each, in this order, each adding to the one before unless it says otherwise; 870 gaps a run. The network's mood varies, so trust only the
large differences.

| | gap p99, ms | worst | over 200 | worst lag |
| --- | --- | --- | --- | --- |
| detours, asked for after 40, 80, 120 ms..., one way at a time | 186 | 574 | 3 | 848 |
| workers pinned and at nice -15 (not kept) | 180 | 702 | 4 | 818 |
| checkpoints every 10 s, not 5, and spread over 7.5 s | 155 | 370 | 3 | 418 |
| CUBIC for BBR (not kept) | 155 | 879 | 4 | 925 |
| **detours asked for every 20 ms, two ways at a time** (396 workers) | **127** | **201** | **1** | **151** |
| control: the bare probe, with like work and bytes and no runtime (590 gaps) | 336 | 1,078 | 15 | |

## How a detour works

A frame has an identity, and a repeated one is dropped, so it may safely come by any route. A worker whose frames are overdue
sends a `Plea` to their sender through a neighbour on a third machine, and the frames come back the same way
(`worker/resend_requester.cpp`). Detours may add an eighth to a worker's bytes and no more, or a link that is merely slow would be
made slower. Reports and bulletins are small, so in a paced run they always take two ways, and a report that arrives counts as a sign of
life for every worker in it: one machine's link to the leader stalled for 2.5 s, which is as long as we wait before a rollback.

## Wrong guesses

- **"The slow ticks are workers losing their cores to the tunnel."** The tunnel does use as much processor time as the workers
  (70 s of a machine's 360 in a run), and they spend half as long waiting for a core as running. Priority and pinning changed little.
  Sending less at a time did: most of the ticks in which one machine was five times slower came just after a checkpoint began.
- **"BBR starves a connection that is mostly idle."** Single connections were late, which fitted. CUBIC was no better.
- **"Detours do not help, so the whole machine must be stalled."** The waits that remained were 102 to 109, 223 to 234, 383, 584 and
  810 ms, again and again, which is too regular for a network. They were the times of our own third, fourth, fifth, sixth and
  seventh pleas. Detours worked, but each had only a modest chance, presumably because a stall takes several links of a machine and
  we chose relays behind them. Asking sooner, by two ways, through machines whose own frames had come in time, was the largest gain.

## What is left

A stall between the leader and a gateway, or a gateway and its client, has no detour. A machine that is itself slow for a
moment (123 ms for a step that takes others 22) cannot be gone round without computing its tiles twice.

Pleas were at first unbounded. In the simulator, forty slow workers that all waited for each other drowned healthy ones in them,
until those were taken for dead. A worker now pleads to at most 16 senders at a time, and more rarely the longer it waits. The
figures above are from before that. It was not enough for [an overloaded machine](overload.md).

Since then, a report whose tick is not in the log when the next is due takes three more ways, through neighbours (`Reporter::advance`).
That answers the one gap of 201 ms above, if it was a stall of both the usual ways; we could not tell it from a leader that was not being run.
