# Simulated hosts that stall as real ones did

## The problem

On 300 one-core machines, d4218dbd fell 18 to 62 s behind, with gaps of over a second. The simulator gave the same machines gaps of about 120 ms, since
[its cores](one-core-simulation.md) pay for packets but never stall. So no remedy for those runs could be tried without borrowing machines.

## The trace

In one real run of `storm-600m`, 259 machines worked throughout ticks 350 to 889. That run saved every 15 s and evicted nobody. For each step we have its running time and its elapsed time.
`tests/simulation/traces/` keeps their difference, in whole milliseconds. The even machines are in `choosing.txt`, and the odd ones in `held-back.txt`.

## The model

Each worker's machine behaves like one traced machine, from a random tick on. For every 11 ms that its core works, it draws one of that machine's next 50 delays, and stops for that long, less 10 ms.
The 11 ms are the median step with the traffic that preempted it. The 10 ms stand for that traffic, for which the simulator charges anyway.

- Stalls grow with the work, so fewer packets and bytes meet fewer stalls. An idle core meets none.
- A stalled machine acknowledges nothing, so its peers see stalled links.
- A step reports its stalls as stolen time, so the judges of slow machines see them.
- A worker has 32 tiles in place of 512, and each byte of a frame or a chunk counts 16 times. A packet costs 180 µs and a megabyte 11 ms, at each end, to give the measured work beside the step.

## How near it is

Nothing was fitted to the lag. These are single seeds, with the protocol of 0445ecba. Its ticks, saves and judges at this size are nearly those of d4218dbd, which was not itself simulated.

| 300 machines | step: median; p99; a tick's longest, ms | work beside it, ms | worst gap, ms | lag for each tick, ms | evicted |
| --- | --- | --- | --- | --- | --- |
| real, the traced run | 11; 44; 83 | about 28 | 926 | 20 | off |
| real, defaults, on that set | 12; ; 73 | | 1,194 | 33 | 8 |
| real, defaults, on two other sets | 24; ; 125 on one | | 1,048 to 2,131 | about 150 | 24 on one |
| simulated, no stalls, with the first costs; 40 ticks | 8; 18; 20 | 14 | 138 | 0 | 0 |
| simulated, saving every 15 s; 150 ticks | 9; 43; 104 | 29 | 4,367 | 71 | 5 |
| simulated, defaults; 300 ticks | 9; 130; 170 | 60 | 1,937 | 135 | 8 |
| the same, held back | 9; 117; 117 | 45 | 1,173 | 58 | 2 |

The real lags are divided by the ticks from 350 on, when the fire is large.

**The failure now shows, and its gaps are within a factor of two. Its lag is not.** It lies between those of the real sets, and is 1.8 and 4 times that of the set that was traced.
With defaults the simulated machines also do far more work beside the step than 28 ms. The likely cause is that a chunk for the machine's own store costs as much as one through the tunnel. That is untried.

A tick of 300 machines takes 1 to 2 s to simulate, and the profile is flat. 100 machines take a fifth of that, and with a save every 15 s fell 2.1 s behind in 200 ticks. 1,000 were not tried.

## Wrong guesses

- **One draw for each 7 ms**, which is a step's running time. The packets that preempt a step draw too, so a tick's longest step took 155 ms.
- **Drawing from the next 10 ticks.** A machine then met its one stall of 500 ms three times in a second, and steps took up to 1.5 s, where the trace has 0.58. The heads were made steady in the same change.

## What is not modelled

- The fire is steady, so the balancer has only noise to follow.
- Time that a step loses to its own machine's packets is in its elapsed time, but is not reported as stolen.
- Machines that share a host stall independently.
