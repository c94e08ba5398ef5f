# One throttle for uploads, and the loops that fed an overload

## The problem

With 24 workers behind links of 200 Mbit/s, `storm-120m` fell 11 s behind by tick 450, against 2.4 s without checkpoints.
We found three feedback loops, and reproduced each on a simulated cluster (`tests/unit/protocol/overload_test.cpp`).

| loop | in the simulator, before | after |
| --- | --- | --- |
| A run that was behind stopped yielding to frames, and held its upload windows open. | A run whose frames take 60% of its links went from 2.4 s to 14.9 s behind in 20 s. | From 1.5 s behind, it is on time again within 20 s. |
| Late frames were asked for again through relays, which crossed the same full links. | Relayed bytes were 10% of the frames' bytes. | They are 1.2%. |
| The leader abandoned a checkpoint after 40 s, however well it was advancing, and all its bytes were sent again. | A slow checkpoint was not saved in 150 s. | It is saved at the first attempt. |

Reports take extra relays only while they are on time, and repair uses [the delay window](bulk-bytes.md) with no override, so
we left both as they were.

## What we tried on real TCP

These are runs of `bench/measure.py scenarios/storm-120m.toml --workers 24 --ticks 450 --link-mbit N` on a quiet machine of 32
cores, whose kernel uses BBR. Each cell has the gaps over 200 ms and the lag at the end, from one run unless it says otherwise.

| uploads | 200 Mbit/s | 270 | 280 | 330 |
| --- | --- | --- | --- | --- |
| none | 1, 2.4 s | | | |
| the old brakes and overrides | 46, 11.3 s | | 0, 0.1 s | |
| overdue bytes limited by their window alone | 66 and 106, 12.0 and 19.6 s (two runs) | | 40, 7.5 s | |
| limited by their window and by time | 117, 18.2 s | 18 to 30, 4.0 to 5.9 s (three runs) | | 0, 0.1 s |

Without checkpoints, frames and moves take 87 Mbit/s of the mean worker's link, and up to 160 of the busiest worker's, averaged
over 50 ticks. That is 80% of 200 Mbit/s, and 60% of 270.

**Both new versions did worse than the old code on real TCP**, though they did far better in the simulator.

## Wrong guesses

- **"A small window bounds what uploads cost a tick."** It does in the simulator, where frames join one queue all at once.
  On real links, ticks took twice as long while the mean link was half idle. We supposed that BBR, which keeps the frames' own
  queue short, lets the uploads win, and added the limit on time. That did not cure it.
- **"Any relayed frame that the worker already has was relayed in vain."** Both versions above backed off on that sign. The worst
  gaps at 270 Mbit/s were 220 to 285 ms, which would fit connections that crawl through BBR's 200 ms probe of the round trip. A relay
  would rescue those although its first frames are duplicates. The timeout now grows only if the relayed marker comes second.
  We have not confirmed this explanation, nor measured this last version on a quiet machine.
