# The audit with rebuilding as the default

A model that wrote none of the code repeated [the last audit](audit-of-the-last-fixes.md), by the same method and with the same seeds, on 2927e63b and again on a1e99fae, [one change before the final source](#the-last-change-b1195d90).
**No trial showed a wrong tick or window, a lost input or saved tick, a crash or a lasting hang.**

The first pass used up to 10 of a busy host's cores, at a load of 50 to 250. The second was confined to 6, for seven to nine clusters at once, at a load of 105 to 570. Cases that ask to run alone did not.

| | 2927e63b | a1e99fae |
| --- | --- | --- |
| [The 76 frozen promises](audit-of-the-promises.md) | 66 held, in 44 trials with 100,423 tick records and 19,227 windows | 65 held, in 45 trials with 108,064 and 18,618 |
| reported as broken | P38, P40, P52, P54, P68 | the same, and P50 |
| forged records caught | 41 kinds of 41 | the same |
| added trials | 43, with 84,812 tick records and 26,662 windows | 36, with 80,402 and 24,488 |
| 150 machines | held in 3 of 3 | **did not start on 6 cores** |
| 130 scripts of old defects, five in mended copies | all gone | 129 gone, though 25 showed in a second run. 59 could not set up. |

That audit does not check P21, P37, P73, P75 and P76. One of its wildfires no longer fills its workers, and the larger copy held.

## Each failure

| what | on | why |
| --- | --- | --- |
| P38, P40, P52, P68; a `node` that was frozen for 12 s exits with 1 | both | [As before](audit-of-the-last-fixes.md#the-promises). |
| P54: a starved worker is not named in 12 s, in 4 trials of 4 | both | It fits [the known issue](bugs/bug-starved-worker-on-a-busy-host.md), and 7f33610e failed beside it. No quiet host was tried. |
| P54: a link of 2 Mbit/s costs 44 s and a rollback | a1e99fae | Two moves of 1.8 MB from that worker had just been sealed. Its links timed out, the frames were sent again, and one tick took 30 s. The leader then rolled back, as it may when a save is 36 s late. With a move every 0.1 s, that happened in 2 trials of 3, and in 3 of 3 on 7f33610e. |
| P50: a gap of 0.21 s in a move | a1e99fae | The case asks to run alone. The load is the likely cause. It was not repeated. |
| Two slow links stop the saving for over 62 s, with seed 1 | both | A known issue. Seeds 2 and 3 took 47 and 49 s on 2927e63b. 7f33610e took 47 s with all three, and c59454af once took 68. **These are too few runs to say that it is no worse.** |
| P74: fewer cells are burnt than in the tick before | both | An observation erases fire beyond it, on purpose. In the two records that we read, only those ticks did so. |
| 150 machines do not start | a1e99fae | Two such clusters began together, and were ended. One alone saturated the 6 cores: etcd timed out, and the leaders deposed each other for hearing too few, with under half of the workers there after 90 s. Confined alike, 2927e63b changed its leader four times too, but found all workers, and was at tick 9 after 110 s. The load was lower then, but **the router changed in between, and one run each does not clear it.** |
| Defect 25 | a1e99fae | It was gone in 11 s. An unintended second run shared its cores with those two clusters, and etcd's elections failed for its 40 s. |
| Defects 26, 30 and 59 cannot set up | a1e99fae | They need the pace kept. 26 and 30 were gone when run alone, and no time was left for 59. |
| A routed mixture is not over in 300 s | bc2b7978 | The trial stood still in killing a machine, probably one that it had only just started. The run ticked and saved throughout. Eleven other mixtures with new seeds held there. |

The first trial of places asked for none, by a mistake of its own. The audit's runner prints "held" for a trial that is killed, and those are not counted.

## Today's guarantees

The five main promises are [guarantees](../docs/guarantees.md) 1, 2, 4 with 8, 6 with 7, and 20 with 26. The added trials held on both commits unless one is named.

| guarantees | checked by |
| --- | --- |
| 1 to 4, 6 to 8, 10, 11, 21 | every record |
| 5, 14, 16 to 20, 22, 23, 26 to 29, 35, 38, 39 | the frozen audit, and the trials that the last one added |
| 15, 36, 37 | only the scripts of old defects |
| 9: lasting machines | The five others of eight vanish with their disks, twice. |
| 12, 13: snapshots | Taken as a machine is killed, frozen or mute, and from the stores after a power cut. Each verified, had its inputs and went on as `reference` does. SIGTERM under a feed left a whole `final` in 7 ends of 7, where the last audit had 1. |
| 24: rebuilding | Six kinds of loss, with hotspot, wildfire and routing. None of 18 rolled back. The worst gap was 0.9 s, and 1.9 in the second pass. |
| 25: the leader | Only against the frozen limit of 2 s. |
| 30, 31, 33: replicas | Those losses, a cap, restarts and a lost zone, direct and routed. None rolled back, and protection was back in 30 s. The worst gap was 0.16 s, or 0.45 for a restart, and 1.0 in the second pass. The trials allow 2 s, and 1 for a restart, beside the recorder's own stalls. |
| 34 | Both replicas lose their disks, twice. |
| 32: replicas that differ | not tried again |
| routing | Random faults and bad links with `--as-large`. On 2927e63b also 150 machines with ticks of 500 ms, which lost a process, three workers' machines and the leader's. With replicas none rolled back, and 9 gaps of 10 were under 0.65 s, and one 1.6. With one replica and no spare, two losses rolled back, as documented. |
| old folders | 7f33610e's, stopped and crashed, are upgraded under load and lose a machine. 897f3e2's were not tried. |
| observations and places | Perimeters of 60,000 corners go in parts to both gateways as roles are killed. Each was logged once, and all histories of a place agreed. |
| the last fixes, on a1e99fae | With rollbacks, a worker that is cut from the stores, and the rollback limit. A routed cluster that had lost all 12 workers saved again 11 to 13 s after one returned or joined, in 4 of 4. |

On bc2b7978, `make demo` in a fresh clone, and the unpacked tarball and Debian package, each served the map, survived a killed worker, equalled `reference` for 300 ticks, exported and stopped on Ctrl-C.
The other checkouts were hidden. The host already had Debian's packages and a warm compiler cache.

## Sound stores are blamed after a restart

The last audit saw "the last checkpoint is not reaching the stores" after a restart of everything, and did not trace it.
A checkpoint is ordered a few ticks ahead. If all processes die just then, the next leader inherits the order, and abandons it 10 ms later
with "a copyset has lost its quorum", before the stores have greeted it. That sets `stores_have_failed_`, which `Checkpoints::restart` leaves
and only the next save clears. Nothing else is affected. `tests/cluster/test_stores_blamed_after_a_restart.py` showed it in 3 runs of 3 on a1e99fae.
A first version, which crashed after the checkpoint's tick, showed nothing.

## The last change, b1195d90

After it, a worker counts a chunk as progress only while it loads its own shard. A model that did not write it read it and found no fault: a rollback's load counts as before, and a rebuild reports its progress apart.
It then had twelve minutes for trials, three at once, with the same seeds, at a load of 88 to 192. **None showed a wrong tick or window, a lost input or saved tick, a crash or a lasting hang.**

| on b1195d90 | result |
| --- | --- |
| 28 of the frozen audit's 44 cases: every fault case but `slow-processor` | 49 promises held, in 80,944 tick records and 14,644 windows. P52 broke as before. The link of 2 Mbit/s cost no rollback this once. 40 kinds of forged record of 41 were caught, and the check that the leader stays was not shown to fail. |
| 10 of the added trials: rebuilds, rollbacks, queries during both, two mixtures, routed bad links and a lost pair of replicas | All held. None of the 18 losses of guarantee 24 rolled back, and their worst gap was 0.8 s. One mixture was ended as it began, to make room for the comparison below, and was run later. |
| New, with `init`'s defaults: a worker stutters while barred from all other workers (3 trials), or two do while barred from each other (1) | All held, with no rollback. |
| New: two workers are each barred from all other workers, and stutter in turn | Both trials held, but **no tick came for 23 s with stalls of 0.6 s, and for 28 s with stalls of 1.3 s.** 32 and 13 rebuilds were abandoned, until evictions ended it. The second cost a rollback. |

**These trials do not show that the change is needed.** With stalls of 0.6 s, a1e99fae went on too, in one run, after 29 s and four evictions where b1195d90 made two. The evidence for the hang is the simulator's seed 6014022, which was not run here.

Not repeated on b1195d90:

- `slow-processor` and the 15 cases of requests: `interface`, `strangers`, `folders`, `builds`, `full-input-log`, `spares-come-and-go`, `local`, `query-floods`, `too-small`, and both of `input-bursts`, `full-cluster` and `migration`.
  So P8, P18, P20, P36, P38, P50, P51, P56 and P60 to P72 were not checked, besides the five that never are. Nor were the earlier failures of P40 in `builds` and of P54 with a starved worker.
- The other added trials, among them two slow links, snapshots, old folders, observations and 150 machines.
- The 130 scripts of old defects, the demo and the packages.
