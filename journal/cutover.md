# Ranges move as slices

## The problem

A range must change owner while the ticks go on. Every cell changes in every tick, so copying ahead and then sending what is
dirty never converges. We built three ways, and raced them.

## Options

- **`pause`**: all workers stop at a boundary until the whole move has arrived.
- **`slices`**: a move is a run of small epochs. The source steps the leaving tiles first, and ships them while it steps the
  rest. The bytes are on the tick's path, within a budget that each link has earned.
- **`shadow`**: the log announces a move. The source trickles a snapshot to the target on the bulk lane, and after it the
  range's inbox of every tick. The target replays these in a second shard in its spare time. When it has caught up, the flip is
  sealed: the source drops the tiles and sends only their digest, which the target checks. A shadow without room, or that does
  not catch up in 150 ticks, is aborted, and moves then go as slices for 50 ticks.

`shadow` is commit 211e4f7, "Add the shadow cutover: replay a range at its target, and flip with nothing left to copy": 862
lines, reverted by the commit after it. With it, 9,000 seeds of the simulator passed, a third of them in that mode, with 72,000
flips and 3,500 aborts. So did the cluster tests of golden totals, windows, scaling and recovery.

## The race

All runs are paced at 100 ms, save every 5 s, and had the right totals in every tick. Gaps and lag are in ms; "late" counts gaps
over 200 ms; "age" is the saved tick's, at its oldest. A shadow's MiB include the mail that it copies.

    bench/measure.py scenarios/valleys-120m.toml --workers 24 --link-mbit 500 --cutover MODE --repartition-every 30 --drain 4000@920

**24 workers on a quiet machine with 32 cores. One run each, so trust only large differences.** The capped runs of `pause` are
from a build with an earlier way of timing tiles, and without the changes to `slices` below.

| | mode | worst gap | p99 | late | lag | MiB moved | age, s | drain, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| growth: valleys-120m to tick 920, 500 Mbit/s | pause | 515 | 198 | 8 | 700 | 689 | 8.3 | |
| | **slices** | 125 | 116 | 0 | 87 | 926 | 10.2 | |
| | shadow | 120 | 110 | 0 | 76 | 1,428 | 10.5 | |
| drain: the rest of that run | pause | 1,314 | 595 | 13 | 2,604 | 316 | 9.7 | 2.0 |
| | **slices** | 120 | 119 | 0 | 85 | 326 | 13.7 | 4.6 |
| | shadow | 122 | 120 | 0 | 82 | 567 | 13.9 | 6.7 |
| moving fire: flash-100m, 500 Mbit/s | pause | 1,183 | 616 | 29 | 1,443 | 1,085 | 9.0 | |
| | **slices** | 133 | 116 | 0 | 84 | 1,249 | 16.6 | |
| | shadow | 273 | 176 | 2 | 1,673 | 1,715 | 23.2 | |
| flash-100m, free links | pause | 259 | 118 | 1 | 204 | 972 | 7.5 | |
| | **slices** | 136 | 116 | 0 | 88 | 1,368 | 7.5 | |
| | shadow | 118 | 114 | 0 | 77 | 2,075 | 7.0 | |

On the capped flash-100m, the busiest worker had 2.01 times the mean's work with `shadow` and peaked at 662 MiB; with `slices`,
1.52 times and 203 MiB.

valleys-120m on free links was not raced at this size. One run of `slices` on an overloaded machine lagged by 20 s, and we gave
that series up.

**4 workers on a shared machine: the median of three runs, and the worst in brackets.** The six runs of a round went side by
side, so that they met the same disturbance. In some rounds other work took all the cores, which is why even free links have late
ticks. Growth is valleys-8m with `--repartition-every 3`; the fire is flash-6m with 30; the drain is valleys-8m from tick 330 to
its end, 9 s later.

| | mode | worst gap | p99 | late | lag | MiB moved | age, s | drain, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| growth, free | pause | 123 (362) | 119 (199) | 0 (3) | 58 (2,921) | 51 (70) | 6 (6.3) |  |
|  | **slices** | 120 (219) | 112 (190) | 0 (1) | 55 (2,431) | 75 (77) | 5.7 (6.7) |  |
|  | shadow | 124 (202) | 113 (166) | 0 (2) | 48 (429) | 84 (122) | 5.6 (6.2) |  |
| growth, 100 Mbit/s | pause | 678 (2,284) | 275 (557) | 11 (26) | 1,021 (7,710) | 51 (101) | 11.7 (15.7) |  |
|  | **slices** | 144 (243) | 125 (212) | 0 (8) | 83 (3,400) | 60 (66) | 11.5 (14.9) |  |
|  | shadow | 130 (379) | 120 (282) | 0 (18) | 63 (4,515) | 95 (133) | 11.5 (15.9) |  |
| fire, free | pause | 287 (304) | 152 (189) | 2 (5) | 616 (1,360) | 137 (151) | 6.4 (7.3) |  |
|  | **slices** | 223 (255) | 156 (172) | 2 (2) | 413 (1,041) | 130 (147) | 6 (8.8) |  |
|  | shadow | 217 (273) | 186 (204) | 3 (7) | 1,043 (1,202) | 338 (477) | 6.4 (7.9) |  |
| fire, 100 Mbit/s | pause | 1,518 (1,569) | 646 (1,023) | 26 (40) | 6,152 (11,989) | 122 (196) | 19.8 (22.3) |  |
|  | **slices** | 208 (247) | 167 (169) | 1 (2) | 827 (1,101) | 72 (74) | 21.9 (26.2) |  |
|  | shadow | 247 (257) | 182 (221) | 3 (14) | 936 (2,868) | 217 (336) | 31.4 (35.3) |  |
| drain, free | pause | 151 (200) | 151 (200) | 0 (1) | 212 (403) | 43 (55) | 5.7 (5.8) | 0.7, 0.5, 0.7 |
|  | **slices** | 158 (164) | 158 (164) | 0 (0) | 183 (310) | 44 (86) | 5.7 (5.8) | 1.2, 1.9, 3.0 |
|  | shadow | 260 (364) | 260 (364) | 1 (1) | 434 (1,115) | 92 (100) | 5.9 (5.9) | 1.8, 1.9, 4.6 |
| drain, 100 Mbit/s | pause | 1,365 (2,829) | 1,365 (2,829) | 8 (10) | 3,223 (7,453) | 29 (59) | 14 (14.7) | 1.6, 2.0, 2.3 |
|  | **slices** | 166 (176) | 166 (176) | 0 (0) | 125 (385) | 19 (21) | 11.6 (13.5) | over 9, over 9, over 9 |
|  | shadow | 164 (212) | 164 (212) | 0 (2) | 250 (954) | 74 (79) | 12.7 (15.9) | over 9, over 9, 2.7 |

## The choice

`slices` is the default. It alone had no late tick in any run on the quiet machine. `shadow` is a few milliseconds smoother
while load grows steadily, since none of its bytes are on the tick's path. But it moves about half as much again, and it relieves
a source only after two trips through the sealed schedule, so a sudden fire outruns it just where links are slow. Those
milliseconds do not pay for a second shard, stream and memory budget in every worker. `pause` stays as the control, and is the
quickest way to drain a worker if nobody is watching.

## The design

This is the manual's text at 06e14771.

1. Every few ticks each worker sends the leader its profile: the stepping time and the bytes of about 64 **pieces** of its ranges (`TickLoop::start_profile`).
   The profiles of one tick make a **sample** (`SampleCollector`).
2. A job runs the balancer on the sample to make a new plan (`BackgroundBalancer`). The plan shares load in proportion to threads and measured speed, keeps each worker
   in one compact region, and gives away the empty keys ahead of a growing front before they hold tiles. It also shares out the land around a costly place that spreads,
   and keeps the workers of a group of seats near each other.
3. The leader of a paced run seals each tick 0.7 s ahead (1.2 s with two replicas). When it seals a tick T, it takes the next slices from the latest plan, and logs them as a
   cutover that applies from T (`Sealer::seal_through`). The entry is passed down the tree of workers.
   - A worker's slices in one tick are limited to what its link has been seen to carry in a quarter of a tick (`link_budgets.hpp`).
     Every tick waits for an overloaded worker anyway, so that worker may ship for longer, by its excess stepping time.
   - If a plan is still being made, the leader waits briefly and then uses the one before. It waits without a limit only for a large activation,
     or in an unpaced run or a replay whose memory is filling or that has had fewer than two samples.
4. In T-1, the last tick of the old table, the old owner steps the leaving tiles first, and ships them while it steps the rest (`TileStepper::ship`). They
   travel in ordinary frames. Every sender addresses its messages of T-1 by the new table, so those go straight to the new owner.
5. The new owner waits for the old owner's marker as for any neighbour's, and a job takes in the tiles (`Shard::adopt_tiles`). It then steps them in T.
   The move has no handshake and no commit, unless the run uses `--cutover pause`, which stops all workers before T until they hold their new tiles.

## What went wrong

- **We expected `shadow` to win on slow links, if anywhere.** At first it shadowed whole moves. But a range's inbox, most of it
  mail between its own tiles, crosses the link again in every tick until the flip. At 500 Mbit/s the drain moved 894 MiB and was
  not done after 13 s, and flash-100m lagged by 9.8 s with a saved tick 34 s old. The tables are for at most 8 MiB in shadow for
  each worker. We did not try letting the replica keep the strips between its own tiles, which would save part of that mail.
- **A replica was first called caught up when it reached its own worker's tick.** A worker that owns nothing runs ahead of
  everybody, so its shadows never flipped. The source now marks the batch after which it has nothing more to send.
- **`slices` was late too, at first.** At 500 Mbit/s its worst gaps were 205 ms on valleys-120m and 241 on flash-100m. We found
  two causes. A source that was at rest resumed its checkpoint while its slice was still in the link's queue. And at a fast front
  one slice held 9 MB against a budget of at most 4 MiB, because budgets are spent in forecast bytes. Now bulk bytes wait for the
  slice's receipt, a late slice shrinks the budget even if the link was fast, and a slice is planned for a quarter of the period
  instead of two fifths. We changed the three together, so we do not know each one's share.
- **That has a price, which is still open.** Load moves more slowly, so the drain at 500 Mbit/s went from 3.7 to 4.6 s, and at
  100 Mbit/s a drain takes over 9 s. On flash-100m the saved tick's age went from 10.9 to 16.6 s, past the 15 s that we want;
  the way of timing tiles changed between those two runs as well. A share between the two is untried.
- **We suspected BBR**, which these kernels use. With CUBIC, the worst gaps of three runs of valleys-8m at 100 Mbit/s were 419,
  145 and 170 ms, against 167, 155 and 126. We left it alone.
