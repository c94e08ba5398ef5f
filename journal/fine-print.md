# The manual's fine print

These details left [the manual](../README.md#the-manual) when it was [shortened](a-shorter-manual.md), because few readers need them.
Unlike the rest of the journal, this page describes today's program.

## The wildfire

The import takes these units:

| key | values | if the file does not say |
| --- | --- | --- |
| `slope_unit` | `"degrees"`, `"percent"` | judged by its values, its name and the elevations |
| `elevation_unit` | `"m"`, `"dm"`, `"cm"`, `"ft"`, `"ft/10"` | `"m"` if it has LANDFIRE's name, or agrees with slopes that are LANDFIRE's |
| `canopy_height_unit` | the same | `"dm"` if it has LANDFIRE's name, or its classes up to one that is too tall to be feet |
| `canopy_base_height_unit` | the same | `"dm"` if it has LANDFIRE's name |
| `canopy_bulk_density_unit` | `"kg/m3"`, `"kg/m3 x 100"`, `"lb/ft3"`, `"lb/ft3 x 1000"` | `"kg/m3 x 100"` if it has LANDFIRE's name |
| `canopy_cover_unit` | `"percent"`, `"fraction"`, FARSITE's `"classes"` | a fraction if it is never above 1, or else percent |

| if | then |
| --- | --- |
| a fuel code is unknown | It is refused, unless you set `unknown_fuel = "unburnable"`. |
| the codes look like another map's, such as Canada's | Reclassify them, or set `fuel_codes = "us"` if they are right. |
| slope or aspect is missing | It is worked out from the elevations. With none of those either, the land is level. Slopes are rounded to whole degrees, as in FlamMap. |
| aspects are from another north | They are turned to agree with the elevations. Without elevations, they are taken to be from true north. |
| there is nodata | Declared values, masks, NaN, -9999, 32767 and 65535 are understood. Missing fuel does not burn. Terrain may be missing under 5% of the fuel. |
| the layers' grids differ | Each is laid on the fuel's grid by nearest neighbour. |
| the fuel's grid is in degrees, feet or Mercator, or is turned | It is laid on the local UTM zone, in plots half as wide, so that roads and rivers keep their gaps. |
| a file has no CRS | It borrows that of a layer on the same grid. Otherwise give one, as `crs = "EPSG:5070"`. |

In a cluster, only the coordinators' machines need the imported `scenario-copy/imported.pages`. The cache is used until one of the files changes.

### Weather and times

- A CSV may have semicolons, decimal commas, titles, and headings such as `Wind (mph)`, or Synoptic's or WindNinja's.
- The date may have its own columns: `date`, or `year`, `month` and `day`. A year has four digits. `2024/8/1 21:00 UTC` and
  `01.08.2024 23:00 +0200` are read, but `8/1/2024` is refused unless other dates show which is the month.
- A wind over both 44 m/s and `strongest_wind_m_s` is refused.
- The weather's rasters are sampled for squares of 2 to 64 plots. `band_s` is 60 or more, and counts from the start.
- A `tick_s` is refused if the fire could run over 21 cells in one tick, or smoke could diffuse over more than 64.

### Ignitions and inputs

- KML's own time stamp counts as a feature's `time`.
- With no CRS, positions are in longitude and latitude if they can be, or else in the landscape's CRS.
- Fuel that is too wet is lit, and the fire waits there until it dries. You are warned of an ignition that can start no fire.
- A run that goes on from the perimeter of a fire that was cut off is `cut_off` too, since the same moment. Its `reached_edge_s` may
  then be negative, and is left out if only one of the runs has a time zone. `/v1/model` passes this on as `earlier_cut_offs`.
- A live shape is refused if it lies off the landscape, or if its numbers look like a longitude and a latitude.
- After an observation, a download from the map has `corrected` in its name, and a perimeter has the property `corrected_in_tick`.
  `ogr2ogr -simplify` thins a perimeter that is too large for one input.

### Results

- A cell that was lit directly has the head's flames and intensity. `spread_m_min` is kept to 0.1%. It and `fire_type` are 0 where
  897f3e2 computed the fire.
- `pm25` is of the tick's beginning, so its GeoTIFF and its variable in Python have a `time_s` of their own.
- Below a tenth of `smoke.threshold_ug_m3`, smoke fades by a hundredth of the threshold in a minute.
- In every tick, `smoke_airborne_ug` = the last tick's + `smoke_emitted_ug` - `smoke_settled_ug` - `smoke_dropped_ug` (faded, or off the edge).
- `time_s` and `arrival_s` count from `start`. Over 240 hours, `hourly_perimeters.geojson` has a feature for every few.
- A fire is `cut_off` at the landscape's side, at a margin with no fuel data, or at such a gap of 1,024 plots or more.
  `reached_edge_at` gives the date.

| `export` with | gives the tick |
| --- | --- |
| `--dir`, `--cluster` or `--url` of a live run | the latest. The run is never paused. If over 4 million cells are active, they are read from a new checkpoint, or from the last one if you have only the read token. That takes the run's own build, or `--force`. `--step N` samples them instead |
| `--dir` of a run that is down, or with `--saved` | the saved one, from the stores' folders, without disturbing the run. It is refused unless [this build](../docs/operating/upgrading.md) computed or reproduced that tick, or you say `--force` |
| `--from FOLDER` | that of [a snapshot](../docs/operating/snapshots.md) |
| any of those, and `--tick T` | T, [replayed from the nearest checkpoint](../docs/operating/snapshots.md#going-back) |
| `--scenario FILE --ticks N [--inputs LOG]` | N - 1, by running it again in one process |

### The science

- **Spread:** Rothermel's equations, with Anderson's 13 fuel models and Scott and Burgan's 40. Wind is reduced to midflame height
  after Albini and Baughman, under trees too, and added to slope as a vector. The fire grows as ellipses that lie on the slope,
  and takes the quickest path. It waits while fuel is too wet. Burnt ground never burns again, unless an observation erases it, and sleeps once its smoke has gone.
- **Crown fire:** Finney's method, as in FlamMap. Crowns catch at Van Wagner's intensity, and an active fire runs at up to Rothermel's (1991) speed.
- **Embers:** GridFire's model. They fly ELMFIRE's lognormal distance, and after Perryman and others (2013) go out on the way, light with Schroeder's probability, and take 20 minutes to grow.
- **Smoke:** all of a fuel model's load burns, but none of the crowns': the fine fuel while the front passes and the coarse over ten minutes. The smoke is
  mixed at once through one layer, carried by the wind, diffused and slowly removed. **It is computed on a coarser grid than the
  fire**, with a node at every 4th to 64th cell. Only the nodes are kept, and cells are interpolated from them when they are read. That grid drifts with the wind, so carrying smoke
  does not blur it. A plume is never narrower than about two nodes.

## The map

Figures that the page cannot refresh are marked "last known". Dates are in the browser's time zone, unless the scenario's have no zone.

| to | do |
| --- | --- |
| read a place | Click it, or press Enter for the middle of the map. |
| see an earlier time | Drag the slider, or press *Replay*. The past is drawn from the fire's arrival times, so it has no smoke. |
| share the view | Send the page's address, which holds the place, the time and the layers. |
| keep it | *Download* gives a picture, the input log, and an approximate perimeter (see its `resolution_m`). [`tickgrid export`](../docs/wildfire.md#what-comes-out) gives an exact one. |
| light a fire, cut a break or set the wind | Use the buttons, which ask first. Keep the page open until it says that your input is confirmed or refused. |
| see workers and moves, pause, or change your token | Press *Cluster*. Clicking a worker's bar drains that worker. |

## Writing a model

A derived field names a function that paints it from the memo:

```cpp
void paint(std::span<const std::byte> memo, Selection cells, Plane<float>& values);

Field{"depth", &Cells::depth, Visibility::own, "m", &paint}
```

Nobody else reads that plane while there is a memo, and a tile with no memo shows the plane itself. A sampled query asks for few cells, so
paint only the rows and columns that are selected.

- `fields` lists each plane once, under a name of its own other than `x`, `y`, `column`, `row` and `active`.
- If `setup.warn` is set, use it for a setting that is valid but probably not meant.
- `step` sees all the planes of a tile that varies in size. The memory limit and the balancer weigh what the tile really holds.
- Before it accepts an input with an `IgnitionSite`, a copy of the leader steps some tiles there on an empty grid, for two ticks, to see how many messages
  they send. If the input decides how far its cells spread, set the site's `most_tiles` and `grown_by`, so that one which no cluster could hold is refused.
- Each worker sets aside 768 bytes, plus six times the size of its JSON, for the model's form of an input.
- `check` steps the model on one worker, on five that trade tiles in every tick, on a new worker for every tick, on 2 and 7 threads, with
  each lesser instruction set, and with noise beyond the rim of `before()`. With `--inputs` it also steps a model that learns of each input only at its tick.
- `check` also finds a NaN, planes that are wrongly called blank or unchanged, a page that `pages()` did not name, and a `habitable()` that is
  true of a tile but not of a square around it.

## HTTP

- A gateway that does not know its run yet answers a request that has `Tickgrid-Run` with 503, except for `/v1/status`.
- `window-too-large` is a 400, and `worker-short-of-memory` and `gateway-overloaded` are 503s.
- In `/v1/table`, `from` is a key in hex and `worker` names a shard. The default is the status's `epoch`. Epochs may skip numbers, and those that a
  rollback voided keep their tables.
- In `/v1/moves`, `bytes` and `transfer_ms` can lack a drain's last slice, which `expected_bytes` includes.
- `/v1/slow-ticks` takes a tick for slow if it was half a period late, or unpaced took three times as long as usual.
- `/v1/trust-log` gets 409 if too few stores are up, if one contradicts the log, or if one has just started.
- `/v1/forget` gets 404 if the machines have no store. Its `trust_log=true` also vouches for the log.

## Limits

- A live input counts against `--worker-memory` as 1,280 bytes, plus ten times the size of its JSON and four times that of its key.
  The first 2 MiB are free, and the rest may take half of the room for tiles. Its messages are estimated from a sample.
- A window is also large if it covers over about 15,000 x 15,000 cells. After large windows have delayed a tick, the gateway pauses them for seven times as long.
- Each of a gateway's limits on connections is at most a quarter of its limit on open files.
- A port with TLS allows a ClientHello of 8 KiB, and certificates that are 6 KiB larger than its own. The key exchange is X25519, P-256 or P-384.
- Scattered data costs a worker 1.7 KB for each block of 8 x 8 tiles, and at least 128 bytes for each batch of messages.
- If stderr falls 1 MiB behind, lines of the log are dropped, and `log_dropped` says how many.

## Operating

- A `node` exits with 1 in place of `drained` when `--grace` runs out, when etcd cannot do without its member, or when no other coordinator takes the lead.
- A run that was only forecast not to fit in memory goes on after 10 s, and saves every tick until it is really full.
- The status calls a cluster too small if it keeps falling behind while its mean worker steps for over 70% of the period.
- For rebuilds, a paced run keeps one worker in a hundred as a spare, and with four machines or more at least one machine's worth.
- Replicas are given up if the pairs would fill over 90% of their memory. They are paired again when the grid would take at most 70% of their time and memory.
- A gateway shows `gateway.pem` to clients that ask for a host name in it. Under TLS, etcd listens only on Unix sockets, in `sockets.tmp` below `--data`.
- Below a folder that only you can enter, permissions do not matter. A group of which you are the only member may write in a run's folder, and so may a user who
  could replace the program itself.
- `snapshot` must have the run's model. If the gateway's machine lacks the imported landscape, name a coordinator's `scenario-copy` with `--scenario`.
  A gateway holds up to three checkpoints for snapshots, each for a minute after it was last read.
- Only the coordinators' machines need a branch's `beginning-copy/`, and you may delete the `.chunk` files in it once the run has begun.
  Every worker sets memory aside for all of `--inputs` from the start.

The first Slurm job notes `TICKGRID_DISK` in the file `slurm-disk`, and later jobs refuse any other.

| if the next job has | then |
| --- | --- |
| the same nodes | It resumes from their disks. |
| other nodes, and a final snapshot | It starts a branch from the snapshot, with the same tokens, and [usually the same `authority.pem`](../docs/operating/deploying.md#slurm). You may then delete the earlier run's snapshots and disks. |
| other nodes, and no final snapshot | It queues again for those of its old nodes that are not down, since only they have the newest inputs. |

### Metrics

| metric | shows |
| --- | --- |
| `tickgrid_run_unprotected_shards`, `tickgrid_run_cores_needed`, `tickgrid_run_slow_machine_share`, `tickgrid_run_missing_etcd_members`, `tickgrid_run_etcd_member_damaged` | the same as [the status](../docs/reference/http.md#the-status) |
| `tickgrid_worker_has_aggregator`, `tickgrid_worker_forwarders` | whether heartbeats and small frames go through other processes |
| `tickgrid_worker_tile_bytes`, `tickgrid_worker_room_bytes` | how full a worker is |
| `tickgrid_worker_sent_log_bytes` | the memory that a worker keeps for rebuilds |
| `tickgrid_leader_sealed_ticks` | how far ahead ticks are sealed; near 0, etcd is holding them up |
| `tickgrid_leader_missing_copies` | copies of chunks that are still to be made |
| `tickgrid_router_missing_links` | links that are down, in a cluster of over 100 machines |

`tickgrid_gateway_query_phase_seconds` has these phases, and `tickgrid_gateway_send_seconds` has the time to send the answer.

| `phase` | if it is long |
| --- | --- |
| `binding` | The query waited for `min_tick`, for its turn or for memory. `tickgrid_gateway_rebound_queries_total` counts those that moved to a later tick because an owner had passed it (`late`) or was busy (`deferred`), the window had to be `counted`, or an owner was lost or the run was rolled back or paused (`stranded`). |
| `publication` | Up to one step is normal, or one period for a large window. More means that ticks are slow. |
| `owners` | A worker is slow to read its cells, or a link is full. |
| `rendering` | The gateway is short of processor time. |

### Slow machines

| `cause` | meaning | what the leader does |
| --- | --- | --- |
| `disk` | Its store's requests wait for half a second or more. | It sends checkpoints elsewhere. |
| `processor` | The kernel withholds a quarter of the time that its threads need. | It sends checkpoints elsewhere, and may evict it. |
| `link` | Its messages are in transit for half a tick or more, or it holds up the saving. | The same. |
| `stores_unreachable` | One of its workers gets no answer from the stores. | It evicts that worker, and rolls back if the worker was loading. |
| `workers_unreachable` | A tick's messages to or from it have not arrived for 25 s. | It rolls back without the machine, or without both ends of the path. |
| `leader_unheard` | It has not heard the leader for 25 s. | It rolls back without the machine. |
| `reports_lost` | Its reports have not reached the leader for 25 s. | It rolls back without the machine. |
| `silences` | A worker was twice taken for dead, with no tick saved in between. | It evicts that worker. |
| `lag` | A worker falls behind the other replica of its shard. | It drops that replica, and evicts the machine. |
| `etcd` | Its member of etcd takes 50 ms or more to answer, and three times as long as the others. | It asks the other members first. |

1. `Quarantine` first takes a slow machine out of the copysets.
2. If [the run is better off without the machine](who-holds-the-run-up.md#the-rule), it is evicted. At most a tenth of the machines are evicted, and only if the rest have room.
   One that should go but cannot be spared keeps an eighth of its share. One that is only named keeps all of it.
3. If it takes twice as long as the rest, its shard is rebuilt elsewhere. Failing that, its tiles leave as fast as the link allows, and ticks take seconds until it is empty.
4. After 20 s it returns with an eighth of its share, which doubles every 10 s. Each relapse doubles the wait, up to 320 s.

If all links are full, nobody is evicted, and an overdue checkpoint makes late ticks up to 2 s later until it is stored.

## What a build leaves out

The executable and each library are known by their GNU build ids, and by a hash of their files' loaded parts. These do not count, so they may differ between machines:

- glibc, and a preloaded library that only replaces functions of `libc.so`;
- the modules that the name service, `iconv` and OpenSSL load;
- `libm`, unless one of the build's own libraries needs it.

## Internals

- `snapshot` reads a checkpoint from the stores, through a gateway, so no worker takes part. A branch's first leader uploads the snapshot's chunks,
  and then starts as after a rollback.
- If a chunk is down to one copy, the leader orders a checkpoint at once. It gives a saved tick up only when all of some chunk's stores deny having it, and
  no other store supplies it within 20 s.
- A leader calls the roll again when etcd has been silent for 2.5 s, or when a store starts that may have an old disk.
- If the syncs of etcd's leader take 30 ms or more for 3 s, and three times as long as another member's, its supervisor passes the lead on. If it commits nothing
  or reaches no majority for 4 s, its supervisor stops it for 2 s. The tests use etcd 3.4.23.

These mechanisms bound what one process or one machine must handle:

| mechanism | used | does |
| --- | --- | --- |
| tree | always | The schedule goes down a tree of workers, and reports are summed on the way up. |
| [aggregators](control-plane.md#aggregators) | over 128 workers and stores | Some stores batch the heartbeats of 32 processes each. |
| [forwarding](forwarding.md#the-design) | over 40 neighbours for a typical shard | Small frames for a group of shards travel together, through one member of the group. |
| [warm links](warm-links.md) and [relays](stalls.md) | up to 100 machines | Links are dialled before a tick needs them. If one stalls, a copy of its frames goes through a neighbour. |
| [router](router.md#the-design) | over 100 machines | Each machine has links to at most 128 others, and any other machine is two hops away. |

The router exists because a first contact between two cloud machines can take a minute. Sixteen machines form a group, and each is linked to
its own group and to the same place in every other group. A role still sees one ordered link to each peer.
