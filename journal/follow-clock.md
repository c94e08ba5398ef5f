# A run that follows the clock

## The problem

A real fire began some hours ago. With `--tick-ms 30000` the run never reaches the present, and with `--tick-ms 0` it passes it.
Each restart or pause also left a paced run further behind.

## Options

| option | against |
| --- | --- |
| `up` runs unpaced, and launches again at the present | no use to a cluster, or after a pause |
| a replay through the present, as after [an amendment](amend.md) | No query is answered meanwhile, and a stop has to wait for the present. That may be days of ticks. |
| **the pace is set from the wall clock** | the leader must know that it is catching up |

Only the last was built. A pace already has a first tick, with which all earlier ones are due. The leader sets that to the present,
and compares the pace with the wall clock at each tick, in case the clock was set or the machine slept. Workers and gateways know nothing of it.

A tick is due when it begins, and not when it ends. So tick 0 is due at the start, and a live input is bound to a tick that begins after it was sent.

## What was wrong at first

- It caught up at 100 ticks a second, where the same small fire ran unpaced at about 500, both on a crowded machine. The seal limit moved by a
  time's worth of periods, which is a few ticks for each round of the witnesses.
- The status said that saving was far behind, since it counted 30 s for each tick that was caught up.

## Figures

On a quiet machine of 32 cores, 12 hours of the fire of `examples/day` in a steady wind took 1.65 to 1.73 s to catch up, in three runs. Unpaced, they took 1.02 to 1.13 s.
The difference has not been looked into.

## Limits

Each start could at first publish one tick early. [The pace now follows from the log](pace-from-the-log.md), which mended that.
