# What held in the trials of 19c7d0e9

Six models that had written none of the code tried to make real processes lose data or answer wrongly. Three had 19c7d0e9, and the others had the fixes that followed, as far as 085fc5ab.
Each find has a file among [the bugs](bugs/README.md). This is what they could not break. The host was crowded, so limits under a second say little.

## The stores, the witnesses and the pace

The audit of clients' records ran 67 trials with new seeds. **None showed a wrong tick or window, a crash, or a lost input.** 111 promises held, 8 broke, and the rest were not checked.
Four of the eight looked like K28, K50, K85 and K108, and were not traced. The others were [a save that undid the end](bugs/bug-save-takes-back-the-end.md), `saved_age_s`, [an observation that waited 11.4 s](bugs/bug-observation-waits-twice.md),
and a gap of 0.77 s while the recorder itself was stalling. No second reader has checked that model's changes to the audit.

| trial | result |
| --- | --- |
| about 130 power cuts under `up`, in first starts, saves, stops, amendments and branches | only a cut in a run's first moments halted it |
| 16 to 21 stores: seven or eight lost at once and back old or empty, half of them forgotten, a power cut with one down | held |
| nine exchanges of the lasting stores, after each of which the others vanished; drains beside a second fault | held |
| crews behind 10 and 30 Mbit/s, with one or two lost disks; full disks beside kept checkpoints | held |
| a branch and an amended run that lose every copy of every chunk | held |

## The operator's tools

| trial | result |
| --- | --- |
| eight folders of 3dd28d8b: stopped, killed, paused, amended, a what-if, two replicas | They went on checked, forced or after going back, kept their keys and refusals, and equalled `reference`. |
| five kinds of that release's snapshots, with `verify`, `reference`, `export`, `forecast` and `up --from` | held |
| 47 amendments beside inputs, pauses and windows, while roles or all of `up` were killed | No input, order or tick was wrong. |
| amending just after a pause, with a long period, on a full disk, beside a frozen store or member, and after `trust-log` or `--refound-etcd` | held |
| four amendments of 12,000 ticks with 40 kept checkpoints; 14 large inputs across six; six routed machines amended four times | held, also with processes killed in the founding |
| a router of 1,100 seats with six machines up, a guest and a loss | held |
| TLS keys changed every 61 records, in a program with that one constant patched | No error, and no wrong tick. The real 8 million were not reached. |
| two power cuts as a member of etcd took its leader's database | It came back by itself. The cuts may have missed the moment between the two syncs. |
| the way back to 3dd28d8b after a new disk, a drain, `forget`, `trust-log` and a join; folders of d4218dbd | held |

## The clients and the wildfire's files

| trial | result |
| --- | --- |
| a gateway's forecasts at their limits of hours, members, bytes, cells, time and memory; thirty cancellations | The limits held, and no process or file was left. |
| the map on three machines with TLS and tokens, while its gateway was cut off, unplugged and killed | Each input was logged once, and the read token could neither forecast nor send. |
| 450 random places at three sizes of cell | A scenario and `--places` gave the same rows, within a cell of the raster. |
| 269 respellings of tables, stations' files, places and inputs | No silent misreading. |
| two snapshots of 3dd28d8b with tables, bands and a tunnel among their inputs | They gave that release's digests. |

## The first fixes

| trial | result |
| --- | --- |
| about 100 restarts of members of etcd 3.4 and 3.5 under large inputs | None was called damaged. |
| coordinators frozen in turn | 3 terms, against 25 before |
| an eviction beside two killed leaders and a killed worker | It outlasted them, and was lifted in steps. |
| 3,000 planned winds and 72 tables | Inputs, a what-if and an amendment took about as long as before. |

## The later fixes

| trial | result |
| --- | --- |
| about 30 ends of three nodes, by a stop or by signals at random moments, with killed workers or coordinators | Each left a sound `final` with every record. One took 39 s, which eight more tries did not repeat. |
| checkpoints dealt over five and six uneven disks, with killed workers, power cuts and a store's chunks deleted | No halt for room, and no tick was given up. |
| 300 planned inputs of five kinds, 51 live ones, and large weather cut short by killed leaders | 21 parts were cancelled. Keys, ticks, `reference` and a rescue from the stores agreed. |
| killed leaders, stores and gateways while archives were written; two amendments and a branch | Every record was in `final`. |
| nine storms of kills, freezes, takeovers, pauses and saves, with one replica and two | About 6,200 ticks equalled `reference`, with no alarm or halt. |
| two gateways cut from a worker, with links reset and stores killed | No window was refused or differed. |
| the alarm of a save's check beside a takeover, a stop, SIGTERM and a lost worker | No wrong tick was saved. |
| rebuilds from a save that a slow writer holds open; seven restarts of a full run with near embers | held |

## Not tried

- Outages of over a minute, and changes of the witnesses beside an etcd that goes back. Removing machines just after a change of `lasting`, with no stop.
- A router with over 100 machines up. An external etcd, etcd 3.5 or Slurm beside an amendment, and power cuts within one. A folder of `--snapshots` that hangs. Storage versions 2 to 6, and replacing credentials.
- The 256 MiB of a forecast's files, parts and merges, Dask, and map tiles.
- An input's trial in a new process. Crews of over 20. Whether a save's check, or a gateway's slow disk, makes ticks late. Shared folders on NFS.
