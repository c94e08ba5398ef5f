# The manual's fine print

These details left [the manual](../README.md#the-manual) when it was [shortened](a-shorter-manual.md), because few readers need them.
They held at 5054ec69.

## HTTP

A gateway that does not know its run yet answers a request that has `Tickgrid-Run` with 503, except for `/v1/status`.

`GET /v1/status` has these members, among others. `?workers=false` leaves out the list of workers.

| members | meaning |
| --- | --- |
| `state` | `starting`, `running`, `recovering`, `halted` or `finished`. A paused run is `halted`, and so is one whose leader this gateway cannot hear |
| `reason`, `reason_kind` | why: a sentence whose wording may change, and a fixed name for programs |
| `run`, `origin` | the run's id, once the gateway has heard a leader; where a branch came from |
| `tick`, `current_tick` | the highest published tick, which never goes back, and the progress of a replay. A gateway that starts during a replay gives null for `tick` |
| `epoch`, `leader`, `cells`, `balance` | those of the latest tick |
| `saved_tick`, `save_pending`, `kept_checkpoints` | what is saved; whether a later save still awaits the stores' witness; which checkpoints are kept |
| `saved_tick_is_held`, `missing_copies`, `given_up_tick` | whether each chunk is on two machines that are up; how many copies are missing; a saved tick that was ever lost |
| `workers`, `worker_count`, `leaving_count` | each worker's cells, time, memory and `shard`, which is null for a spare |
| `replicas`, `unprotected_shards` | how many replicas a shard should have, and how many shards lack one |
| `slow_machines`, `cores_needed`, `awaited_machines` | [what slows the run](../docs/operating/troubleshooting.md#slow-machines), and whom a starting run waits for |
| `stores`, `etcd`, `damaged_etcd_members`, `missing_etcd_members` | the state of each store and member |
| `gateway_build`, `builds`, `pending_upgrade` | this gateway's build, those that have computed the run, and one that waits to |
| `other_gateways` | the URLs of the other gateways |
| `stop_id`, `ticks_needed` | set while the run is told to stop, and if `--ticks` is too low |

In `/v1/table`, `from` is a key in hex and `worker` names a shard. The default is the status's `epoch`. Epochs may skip numbers, and those that a
rollback voided keep their tables. In `/v1/moves`, `bytes` and `transfer_ms` can lack a drain's last slice, which `expected_bytes` includes.
`/v1/slow-ticks` takes a tick for slow if it was half a period late, or unpaced took three times as long as usual.
`/v1/model` also has the model's `start`, `edge`, `earlier_cut_offs` and `winds`.

`POST /v1/trust-log` gets 409 if too few stores are up, if one contradicts the log, or if one has just started. `POST /v1/forget` gets 404 if
the machines have no store, and its `trust_log=true` also vouches for the log.

## Limits

Every worker holds every input for the whole run. Each counts against `--worker-memory` as 1,280 bytes, plus ten times the
size of its JSON and four times that of its key. The first 2 MiB are free, and the rest may take half of the room for
tiles. So a worker of 256 MiB takes about 180 inputs of 64 KiB, or 55,000 wind readings.

- A window is *large* if it may read over 512 x 512 cells, or covers over about 15,000 x 15,000. Large windows come last,
  and get 20 ms of each tick. After they have delayed a tick, the gateway pauses them for seven times as long.

Each of a gateway's limits on connections is at most a quarter of its limit on open files.

Every port with TLS allows a ClientHello of 8 KiB, and certificates that are 6 KiB larger than the port's own. The key exchange is X25519, P-256 or P-384.

## Internals

`tickgrid snapshot` reads such a checkpoint from the stores, through a gateway, so no worker takes part. A branch's first
leader uploads the snapshot's chunks, and then starts as after a rollback.

These mechanisms bound what one process or one machine must handle. The journal lists [all that react to delay or to
load](control-plane.md#who-may-use-a-link-and-who-gets-load).

| mechanism | used | does |
| --- | --- | --- |
| tree | always | The schedule goes down a tree of workers, and reports are summed on the way up. |
| [aggregators](control-plane.md#aggregators) | over 128 workers and stores | Some stores batch the heartbeats of 32 processes each. |
| [forwarding](forwarding.md#the-design) | over 40 neighbours for a typical shard | Small frames for a group of shards travel together, through one member of the group. |
| [warm links](warm-links.md) and [relays](stalls.md) | up to 100 machines | Links are dialled before a tick needs them. If one stalls, a copy of its frames goes through a neighbour. |
| [router](router.md#the-design) | over 100 machines | Each machine has links to at most 128 others, and any other machine is two hops away. |

The router (`src/protocol/routing/`) exists because a first contact between two cloud machines can take a minute. Sixteen
machines form a group, and each is linked to its own group and to the same place in every other group. A role still sees one
ordered link to each peer.

Lockstep makes every worker late when one is, so the leader never judges by lateness. `HealthMonitor` compares each machine
with the median by its round trips, its disk's backlog, and the time for which the kernel did not run its threads.

1. `Quarantine` first takes a slow machine out of the copysets.
2. If the machine delays ticks, it is evicted. At most a tenth of the machines are evicted, and only if the rest have room.
   Otherwise the machine keeps an eighth of its share.
3. If its link makes most ticks late, its tiles leave as fast as the link allows, and ticks take seconds until it is empty.
4. After 20 s it returns with an eighth of its share, which doubles every 10 s. Each relapse doubles the wait, up to 320 s.

If all links are full, nobody is evicted, and an overdue checkpoint delays ticks by up to 2 s until it is stored.
[The journal](slow-machines.md#the-rules-in-full) has every rule.

If a chunk is down
to one copy, it orders a checkpoint at once. It gives a saved tick up only when all of some chunk's stores deny having it, and
no other store supplies it within 20 s.

A leader calls the roll again when etcd has been silent for 2.5 s, or when a store starts that may have an old disk.

Every write waits for the member that leads etcd. If that member's syncs take 30 ms or more for 3 s, and three times as long as
another's, its supervisor passes the lead on. If it commits nothing or reaches no majority for 4 s, its supervisor stops it for
2 s, so that the others elect a new leader.

## Writing a model

By default every tile holds all its planes. If most of yours need few or none, declare

```cpp
static constexpr TileSize tile_size = TileSize::varying;
```

A tile then takes no memory for the planes that its step has called blank with `tile.leave_blank_from(&Cells::x)`, so put the rarest last.
`step` still sees all of them. The memory limit and the balancer weigh what each tile really holds.

Such a tile may also keep a *memo*: up to 64 MiB of state that belongs to no one cell, such as a list of events that are not due yet.

```cpp
std::span<const std::byte> old = tile.memo();   // what the last step kept, padded with zeros to a multiple of 8 bytes
tile.keep<Event>(events);                       // appends to the next memo
```

Keep it again in every step, or it is gone. It is hashed, moved and saved with the tile, so it must hold no pointers and no padding.

A *derived* field is painted from the memo when a query, the map or an export reads it:

```cpp
void paint(std::span<const std::byte> memo, Selection cells, Plane<float>& values);

Field{"depth", &Cells::depth, Visibility::own, "m", &paint}
```

Nobody else reads that plane while there is a memo. `step` must mark as active each cell that `paint` gives a value. A sampled query asks for few cells, so
paint only the rows and columns that are selected. A tile with no memo shows the plane itself. `models/wildfire/haze.hpp` paints smoke in this way.

A [*computed* field](../include/tickgrid/computed_field.hpp) has no plane at all, and is worked out from the others when it is read.

If a later version of your model refuses what an earlier one took, call `refuse_if_new` in place of `refuse`. It lets pass a scenario or
an input that a run has accepted already, so that the run still opens.

An input is refused if what it ignites cannot fit in the workers' free memory. The runtime looks in the input's own tick,
over the whole map. If your input ignites in a later tick, or you know where, or it ignites nothing, say so by returning a
`std::optional<IgnitionSite>` from `add_input`. Before it accepts such an input, the leader steps some of the tiles at that site on an
empty grid, for two ticks, to see how many messages they send. If `step` throws there, the input is refused with its message. If the input itself
decides how far its cells spread, also set the site's `most_tiles` and `grown_by`, so that one which no cluster could hold is refused.

The model is copied for every input and for every thread, and a run may have many thousands of inputs. A `std::vector`,
as in blight, is fine for a few hundred. Beyond that keep them in an [`InputIndex`](../include/tickgrid/input_index.hpp),
which copies share and which finds those near a tile. Put anything else that is large behind a `shared_ptr<const T>`.
Each worker sets aside 768 bytes, plus six times the size of its JSON, for your form of an input.

One of an import's facts is not for the model: `/v1/model` passes on `earlier_cut_offs`, by which an export knows that the run [goes on from one that was cut off](../docs/wildfire.md#ignitions).

`check` steps the model on one worker, on five that trade tiles in every tick, on a new worker for every tick, on 2 and 7 threads, with
each lesser instruction set that the processor has, and with noise beyond the rim of `before()`. With `--inputs` it also steps a model that
learns of each input only at its tick. It names the first difference:

It also finds a message beyond the reach, a value in an inactive cell, a NaN, planes that are wrongly called blank or unchanged, a page that `pages()` did not name, and a `habitable()` that is
true of a tile but not of a square around it. It holds up to nine copies of the grid, so give it
a small scenario. It runs on one processor, and so cannot see a libm that differs on another.

## The wildfire

| key | values | if the file does not say |
| --- | --- | --- |
| `slope_unit` | `"degrees"`, `"percent"` | judged by its values, its name and the elevations |
| `elevation_unit` | `"m"`, `"dm"`, `"cm"`, `"ft"`, `"ft/10"` | `"m"`, unless the slopes or the CRS suggest feet |
| `canopy_height_unit` | the same | `"dm"`, as LANDFIRE has it, unless the values or the CRS suggest feet |
| `canopy_base_height_unit` | the same | `"dm"` if it has LANDFIRE's name or values; in one file with the height, the height's |
| `canopy_bulk_density_unit` | `"kg/m3"`, `"kg/m3 x 100"`, `"lb/ft3"`, `"lb/ft3 x 1000"` | `"kg/m3 x 100"` for whole numbers |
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

A spreadsheet's CSV is read as it is, with semicolons, decimal commas, titles or headings such as `Wind (mph)`, but not in
UTF-16. The date may have its own columns: `date`, or `year`, `month` and `day`. With no dates, use `hours_since_start` in
place of `time`. A missing reading is refused, and so is a wind over both 44 m/s and `strongest_wind_m_s`.

Synoptic's and WindNinja's headings are understood.

**Rasters** may take the place of any of the numbers but the live moistures. Each has one band, or one for every `band_s`
seconds (60 or more) from the start:

```toml
[wildfire.weather]
wind_mph = "speed.tif"
wind_from_deg = "direction.tif"
m1_pct = "m1.tif"
m10_pct = 6
m100_pct = 8
mherb_pct = 30
mwoody_pct = 60
band_s = 3600
```

Bands that have dates, as in GRIB and netCDF, need no `band_s`. Set `wind_height` if the wind is at 10 m. The rasters must
cover all the fuel, and are sampled for squares of 2 to 64 plots. Smoke and the map go by each band's mean wind.

The weather, the ignitions and `start` all take such forms as `2024-08-01T14:00-07:00`, `2024/8/1 21:00 UTC`,
`1 Aug 2024 2:00 PM PDT` and `01.08.2024 23:00 +0200`. A year has four digits. `8/1/2024` is refused unless other dates show
which is the month.

Either every time has a zone or none has. To mix them, set `time_zone` to the zone of those that have none. It is a fixed
offset, with no daylight saving, so a name such as `America/Los_Angeles` will not do. A zone that stands in the weather's
title or in a column of its own is not read, so give it as `time_zone`.

KML's own time stamp counts as `time`.

- With no CRS, positions are in longitude and latitude if they can be, or else in the landscape's CRS.

- Fuel that is too wet is lit, and the fire waits there until it dries. You are warned of an ignition that can start no fire.

If its fire was [cut off](../docs/wildfire.md#what-comes-out), the new run's exports are `cut_off` too, since the same
moment. Their `reached_edge_s` may then be negative, and is left out if only one of the runs has a time zone.

Below a tenth of `smoke.threshold_ug_m3`, smoke fades by a hundredth of the threshold in a minute.

A `tick_s` is refused if the fire could run over 21 cells in one tick, or smoke could diffuse over more than 64. The message
names the longest that will do.

- **A shape** is refused if it lies off the landscape, or if its numbers look like a longitude and a latitude.

After an observation, cells within the rim keep their arrival times. Hourly perimeters and the map show the past as corrected,
and `export --tick` has it as it was. A download from the map then has `corrected` in its name, and a perimeter has
`corrected_in_tick` among its properties. An input holds about 2,500 corners, and `ogr2ogr -simplify` thins a larger perimeter.

| `flame_m`, `intensity_kw_m` | Byram's, or Thomas's flames in a crown fire, when it came, from the speed of the front at right angles to itself. A cell that was lit directly has the head's. Intensity stops at 65,535 |
| `spread_m_min` | that speed, to 0.1% |
| `fire_type` | 1 surface, 2 passive crown, 3 active crown. Both are 0 where 897f3e2 computed the fire |
| `pm25` | µg/m³ in the mixed layer, up to 65,535, when the tick began: smoke that is on its way has no place until the next. Its GeoTIFF, and its variable in Python, have a `time_s` of their own |

The totals are `cells`, `burnt_cells`, `burning_cells`, `embers`, and the smoke's account in micrograms. In every tick, exactly:
`smoke_airborne_ug` = the last tick's + `smoke_emitted_ug` - `smoke_settled_ug` - `smoke_dropped_ug` (faded, or off the edge).

`tickgrid export --out DIR` writes these files, all of one tick. If it is killed, some may be left from an older export.

- a GeoTIFF for each field, on the landscape's grid, with 0 as nodata;
- `perimeter.geojson`;
- `hourly_perimeters.geojson`, with a feature for each whole hour, or for every few if there are over 240.

Each has `tick` and `time_s`. If the run has a date, they also have `time`, and the `start` from which `time_s` and `arrival_s`
count. Both are in UTC, or have no zone if the scenario's times have none.

**Nothing burns beyond the landscape.** Each file has `cut_off`, which is `yes` once the fire has reached the landscape's side,
a margin with no fuel data, or such a gap of 1,024 plots or more. `reached_edge_s` and `reached_edge_at` then say when. Run
such a fire again on a wider landscape, from before that time.

| `export` with | gives the tick |
| --- | --- |
| `--dir`, `--cluster` or `--url` of a live run | the latest. The run is never paused. If over 4 million cells are active, they are read from a new checkpoint, or from the last one if you have only the read token. That takes the run's own build, or `--force`. `--step N` samples them instead |
| `--dir` of a run that is down, or with `--saved` | the saved one, from the stores' folders, without disturbing the run. It is refused unless [this build](../docs/operating/upgrading.md) computed or reproduced that tick, or you say `--force` |
| `--from FOLDER` | that of [a snapshot](../docs/operating/snapshots.md) |
| any of those, and `--tick T` | T, [replayed from the nearest checkpoint](../docs/operating/snapshots.md#going-back) |
| `--scenario FILE --ticks N [--inputs LOG]` | N - 1, by running it again in one process |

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

Open <http://127.0.0.1:8700/>. Each frame shows one tick, and figures that the page cannot refresh are marked "last
known". Dates are in your browser's time zone, unless the scenario's have no zone.

| to | do |
| --- | --- |
| read a place | Click it, or press Enter for the middle of the map. |
| see an earlier time | Drag the slider, or press *Replay*. The past is drawn from the fire's arrival times, so it has no smoke. |
| share the view | Send the page's address, which holds the place, the time and the layers. |
| keep it | *Download* gives a picture, the input log, and an approximate perimeter (see its `resolution_m`). [`tickgrid export`](../docs/wildfire.md#what-comes-out) gives an exact one. |
| light a fire, cut a break or set the wind | Use the buttons, which ask first. Keep the page open until it says that your input is confirmed or refused. |
| see workers and moves, pause, or change your token | Press *Cluster*. Clicking a worker's bar drains that worker. |

QGIS can show the fire too, through [the gateway's map tiles](../docs/reference/http.md#map-tiles).

## Operating

A `node` exits with 1 in place of `drained` when `--grace` runs out, when etcd cannot do without its member, or when no other coordinator takes the lead.

Checkpoints are on the nodes' own disks, below `TICKGRID_DISK`, which is in `/var/tmp` by default. The first job notes
that folder in the file `slurm-disk`, and later jobs refuse any other.

| if the next job has | then |
| --- | --- |
| the same nodes | It resumes from their disks. |
| other nodes, and a final snapshot | It starts a branch from the snapshot, with the same tokens and a new `authority.pem`. You may then delete the earlier run's snapshots and disks. |
| other nodes, and no final snapshot | It queues again for those of its old nodes that are not down, since only they have the newest inputs. |

These metrics are worth watching too:

| metric | shows |
| --- | --- |
| `tickgrid_run_unprotected_shards`, `tickgrid_run_cores_needed`, `tickgrid_run_slow_machine_share`, `tickgrid_run_missing_etcd_members`, `tickgrid_run_etcd_member_damaged` | the same as [the status](../docs/reference/http.md#the-status) |
| `tickgrid_worker_has_aggregator`, `tickgrid_worker_forwarders` | whether heartbeats and small frames go through other processes |
| `tickgrid_worker_tile_bytes`, `tickgrid_worker_room_bytes` | how full a worker is |
| `tickgrid_worker_sent_log_bytes` | the memory that a worker keeps for rebuilds |
| `tickgrid_leader_sealed_ticks` | how far ahead ticks are sealed; near 0, etcd is holding them up |
| `tickgrid_leader_missing_copies` | copies of chunks that are still to be made |
| `tickgrid_router_missing_links` | links that are down, in a cluster of over 100 machines |

The histogram `tickgrid_gateway_query_phase_seconds` divides each query's time into four phases.

| `phase` | if it is long |
| --- | --- |
| `binding` | The query waited for `min_tick`, for its turn or for memory. `tickgrid_gateway_rebound_queries_total` counts those that moved to a later tick because an owner had passed it (`late`) or was busy (`deferred`), the window had to be `counted`, or an owner was lost or the run was rolled back or paused (`stranded`). |
| `publication` | Up to one step is normal, or one period for a large window. More means that ticks are slow. |
| `owners` | A worker is slow to read its cells, or a link is full. |
| `rendering` | The gateway is short of processor time. |

`tickgrid_gateway_send_seconds` has the time to send the answer. Add gateways if rendering or sending is slow for all clients.

If stderr falls 1 MiB behind, lines are dropped, and `log_dropped` says how many.

A gateway reads `gateway.pem` when it starts, and shows it to clients that ask for a host name in it. Under TLS, etcd listens only on Unix sockets, in `sockets.tmp` below `--data`.

Every folder and link on the path must belong to you or to root. Nobody else may write in those folders, except in a
sticky one such as `/tmp`. Below a folder that only you can enter, permissions do not matter. A group of which you are
the only member is allowed, and so is a user who could replace the program itself.

Scattered data costs more: 1.7 KB for each block of 8 x 8 tiles, and at least 128 bytes for each batch of messages.

A run that was only forecast not to fit in memory goes on after 10 s, and saves every tick until it is really full.

If it keeps falling behind while its mean worker
steps for over 70% of the period, the status says that the cluster is too small, and `cores_needed` says how many threads would do.

So a paced run of four workers or more keeps one worker in a hundred as a spare, as long as the rest
are at most 60% busy and a third full. With four machines or more, it keeps at least one machine's worth.

The status counts such
shards, and the cluster restores their protection by itself. If the pairs would fill over 90% of their memory, or keep
falling behind, the run gives up as many replicas as it must, and its ticks are late meanwhile. It pairs the workers
again when the grid would take at most 70% of their time and memory.

The program must have the run's model. If the gateway's machine lacks the imported landscape, name a coordinator's
`scenario-copy` with `--scenario`. A gateway holds up to three checkpoints for snapshots, each for a minute after it was last read.

Only the coordinators' machines need the new folder's
`beginning-copy/`, and you may delete the `.chunk` files in it once the run has begun.

Every worker sets memory aside for all of `--inputs` from the start.

`slow_machines` in the status lists each with its `cause`:

| `cause` | meaning | what the leader does |
| --- | --- | --- |
| `disk` | Its store's requests wait for half a second or more. | It sends checkpoints elsewhere. |
| `processor` | The kernel withholds a quarter of the time that its threads need. | It also gives it less work, and evicts it if ticks are late. |
| `link` | Its messages are in transit for half a tick or more, or it holds up the saving. | It sends checkpoints elsewhere, and evicts it if ticks are late. |
| `stores_unreachable` | One of its workers gets no answer from the stores. | It evicts that worker, and rolls back if the worker was loading. |
| `workers_unreachable` | A tick's messages to or from it have not arrived for 25 s. | It rolls back without the machine, or without both ends of the path. |
| `leader_unheard` | It has not heard the leader for 25 s. | It rolls back without the machine. |
| `reports_lost` | Its reports have not reached the leader for 25 s. | It rolls back without the machine. |
| `silences` | A worker was twice taken for dead, with no tick saved in between. | It evicts that worker. |
| `lag` | A worker falls behind the other replica of its shard. | It drops that replica, and evicts the machine. |
| `etcd` | Its member of etcd takes 50 ms or more to answer, and three times as long as the others. | It asks the other members first. |

An evicted machine hands over its tiles, with no rollback, and waits as a spare.

A build is the executable, with the shared libraries that are loaded once the model has been constructed. The bundled
models use none. Each is known by its GNU build id, or else by a hash of its file. If a machine is refused, compare its
`--version` with another machine's, or the event `build` at the start of its logs, which lists every library.

These do not count, so they may differ between machines:

- glibc, and a preloaded library that only replaces functions of `libc.so`;
- the modules that the name service, `iconv` and OpenSSL load;
- `libm`, unless one of the build's own libraries needs it.

If a library is loaded later, or overwritten in place, the run halts before it publishes anything from the new code. So
replace a library by renaming a new file over it, as package managers do. Running processes keep the old one, but a
process that dies cannot restart until the old library is back or the whole run is restarted.

## What a build leaves out

- **A change outside [the build](../docs/operating/upgrading.md#what-a-build-is) is not noticed** unless a replay differs. That covers:
  - files, scripts, other programs and environment variables that a model uses without going through `Setup`;
  - the C library, `libm` and the processor, on which [a model must not depend](../docs/writing-a-model.md#the-rules);
  - a library that is opened with `dlmopen`, or closed before the constructor or step that opened it has ended;
  - a file that changes without getting a new build id, or that has none and is overwritten while it is loaded.
