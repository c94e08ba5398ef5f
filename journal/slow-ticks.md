# Slow ticks

**The problem.** A forecaster follows a fire in real time, with `--tick-ms 30000`. The first save came after 300 s, and the status blamed sound stores. At 60 s a tick,
SIGTERM after six minutes saved nothing. An input showed six ticks late, and the Python client gave up on its own input. Every test had used a period of 2 s or less, or never waited for a tick.

**The cause.** The leader sealed at least four ticks ahead, and kept the seal limit up to six beyond that. Whatever is sealed is owed: a save is ordered for the last tick that may run,
a stop must reach it, and an input comes after it. Those counts were meant as 0.7 s and 3 s.

## Options

| option | result |
| --- | --- |
| Start a checkpoint's timeout when its tick comes | It ends the false complaints, but the save is still four periods away, and SIGTERM still loses them. It is kept, for steps that are slow. |
| Seal one tick ahead, at least | Not built. A stop would wait a period, and an input three, where a `node` has a minute in all. |
| Order a save of an earlier tick than the last that may run | Not built. A worker may have stepped past it, and a stop still owes the sealed ticks. |
| **Let a tick run only when it is due within the lookahead** | Chosen. Between two slow ticks nothing is owed, so the run is at rest just as a paused one is, and all that works at a pause works then. |

The bound is the lookahead and one usual period, which the count of ticks never reaches at 100 ms or less. The seal limit has the same bound, and 3 s more.

## The other limits

A long period is taken as a *rest* and then a usual period (`rest_in`). The rest counts towards nothing.

| limit | was, at 60 s | is |
| --- | --- | --- |
| "saving is far behind" | said as soon as a tick was published | counts from that tick |
| a stall is called a halt | after 4 minutes, and after a period in a replay | 3.9 s after the tick is due, and the usual step |
| a lagging replica is dropped | after 2 minutes | after 2.7 s and two steps |
| a silent worker is suspected | a period after a takeover | when its tick is overdue |
| a resume | began a whole period anew, so a pause every minute stopped the ticks for good | keeps the rest that has passed |
| planned inputs | put live ones two ticks later | lead by 300 ms, or one tick |
| a drain | took two ticks or more, longer than a `node` waits | saves, and loads without the worker |
| a quarantine | was over before the next tick, so a worker that was cut off held up each one | counts at most 5 s of a rest |
| the wait for a plan | a quarter of the lookahead in ticks | and in time |
| Python's `window()` after an input | gave up after 60 s | waits for a tick that is at most three away |

At 10 ms the error was the other way: at most 64 ticks were sealed, which is less than a takeover needs. It is now 120.

**A wrong guess.** We took the quarantine's times to be harmless, since they are times already. But what ends one is a lack of symptoms, and only ticks have any.

**Another.** At first the bound went by the leader's clock alone. A leader whose clock had stood still for 300 ms a few times then sealed too late, and ticks of 100 ms waited 420 ms.
`ALeaderThatStallsBrieflyKeepsItsTerm` showed it, though 2,000 seeds had not. The bound now counts from the published tick at the earliest.

**Checks.** `period_test.cpp` has fifteen stories at seven periods, and 52 of its 106 cases failed before. `simulate --tick-ms` gives any seed another period. With their own periods, seeds 1 to 120 gave the same log events at the same times as before.

## What still goes by ticks

- An input is bound to the tick after the next. The next is sealed already, since its table says where this tick's messages go.
- A slice has at most 4 MiB for each thread, whatever the period. So at 1 to 5 s a tick, a large drain takes as many ticks as at 100 ms.
- A slow machine is named after four windows of two ticks, which is the evidence that it takes.
- An unpaced run, or one whose steps outlast a short period, still seals four or five ticks ahead. A stop waits for them.
