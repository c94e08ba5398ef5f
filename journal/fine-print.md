# The manual's fine print

These details left [the manual](../README.md) when it was [shortened](a-shorter-manual.md). They are thresholds, and cases in which the program's own message
says what to do, so a user needs none of them beforehand. They are kept for whoever changes those rules.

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
| a height or a density has LANDFIRE's name | That gives its unit only if the values are whole. |
| elevations agree as metres with LANDFIRE's slopes | They are taken as metres, unless a tenth of the fuel is then steeper than 45 degrees. |
| the codes are 1-13 outside the United States, or their file gives them other meanings | They look like another country's. |
| smooth resampling has blended the codes | They are refused. A band's scale and offset are applied, and overviews are never read. |
| slopes are worked out | They are rounded to whole degrees, as in FlamMap. |
| aspects are from another north | They are turned to agree with the elevations. Without elevations, they are taken to be from true north. |
| there is nodata | Declared values, masks, NaN, -9999, 32767 and 65535 are understood. A layer may be missing under 5% of the fuel, and one of the canopy that has no zeros wherever there are no trees. |
| the layers' grids differ | Each is laid on the fuel's grid by nearest neighbour. |
| the fuel's grid is in degrees, feet or Mercator, or is turned | It is laid on the local UTM zone, in plots half as wide, so that roads and rivers keep their gaps. |
| a file has no CRS | It borrows that of a layer on the same grid. A generated landscape lies in the sea at 0 N 0 E. |

In a cluster, only the coordinators' machines need the imported `scenario-copy/imported.pages`. The cache notices a change under a `.vrt`, in a `.zip` or in a sidecar such as a `.prj`.

### Weather and times

- A CSV may have semicolons, decimal commas, titles, and headings such as `Wind (mph)`, or Synoptic's or WindNinja's.
- The date may have its own columns: `date`, or `year`, `month` and `day`. A year has four digits. `2024/8/1 21:00 UTC` and
  `01.08.2024 23:00 +0200` are read, but `8/1/2024` is refused unless other dates show which is the month.
- Other columns are ignored, unless they state another unit, height, station or valid time. A file in UTF-16, or one that lacks a reading, is refused.
  So is a column `hour` that may be the clock's, or has fractions, which may be a spreadsheet's days.
- Across a night on which any place with its offset changes the clocks, times need their own offsets, `time_zone = "UTC"`, or a line for every hour. Those nights come from `tzdata`.
  Without it, only those of North America, Europe, Australia and New Zealand are known.
- A lone line with a date counts as hourly, or as daily if it is a raster of moisture.
- A wind over both 44 m/s and `strongest_wind_m_s` is refused.
- The weather's rasters are sampled for squares of 2 to 64 plots. `band_s` is 60 or more, and counts from the start.
- A `tick_s` is refused if the fire could run over 21 cells in one tick, or smoke could diffuse over more than 64.

### Ignitions and inputs

| producer | what is read |
| --- | --- |
| FIRMS | `acq_date` and `acq_time`, or the KML's `Detection Time`. A pixel's footprint counts as the point at its centre, and any other polygon as a perimeter |
| WFIGS, CAL FIRE | `poly_PolygonDateTime`, or else `poly_DateCurrent`. A point is lit at `FireDiscoveryDateTime` or `Started` |
| NWCG's event layers | their times, or else a line's `CreateDate`, and `LineWidthFeet` and `FeatureCategory`. Only completed lines are barriers, and only fires are lit; the import says what it leaves out |
| CWFIS | `lastdate`, or a hotspot's `rep_date` |
| EFFIS | `FINALDATE`, or else `LASTUPDATE` |
| OpenStreetMap, TIGER, the Forest Service's roads, the NHD | OpenStreetMap's `width` |

- A polygon whose rings overlap is refused, as are a radius or a width in another unit, an unknown category, a barrier that may be only proposed, and a day with no hour.
- A barrier stands from the first tick that begins at or after its `time`. An ignition beside one burns on its own side.
- An ignition of `--inputs` on ground that cannot burn is taken, with a warning.
- A live wind fades in twelve steps. A run keeps the default `fade_s` of the release that began it.
- An observation overrules the observations and live ignitions that came before it in its tick. Fire that agrees with it goes on, with its embers.
- An observation needs `erase` if over half of what has burnt lies beyond it, or if it is far from half of what was lit or last observed, a minute or more before. Fire outside `within` counts as left.
  A live run judges by a sample of its latest tick, so it answers 503 while it cannot answer queries. To check one that `--inputs` plans, the run is first computed as far as its tick.
- A shapefile cuts `rim_ages` short, and the front's place within a cell is then estimated from `fire_age_s`.
- `embers.crosswind_m` is less in a wind under 1 m/s, and adds to an angle that is given too. In any wind, `embers.delay_s` is at least `tick_s`.
- Custom fuels cannot replace the codes 90 to 99. Outside the burn period, embers that land go out.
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
- `time_s` and `arrival_s` count from `start`. Over 240 hours, `hourly_perimeters.geojson` has a feature for every few.
- A fire is `cut_off` at the landscape's side, at a margin with no fuel data, or at such a gap of 1,024 plots or more.
  `reached_edge_at` gives the date.

An export deletes the overviews and statistics of the files that it replaces. Two exports into one folder take turns, if its file system has locks.
An ensemble and an export cannot share a folder, since their perimeters have the same names.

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

Nobody else reads a derived field's plane while there is a memo, and a tile with no memo shows the plane itself. A sampled query asks for few cells, so
paint only the rows and columns that are selected.

- Beyond 1 MiB, a memo counts half as much again against `--worker-memory`. `check` holds up to nine copies of the grid.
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
- Under another name than the cluster file's, or an IPv6 address, the map cannot fail over, since gateways allow cross-origin requests only from each other's pages.
- A pause or a stop is dropped if its client has hung up before the gateway reads it, except for a resume with `holder` and a stop with `keep_pause`.
  Without `after`, the gateway takes what it knew as the request arrived, and the refusal is 503.
- A repartition's key is remembered for the next 255 orders. Without one, its retry gets 409 if the first try was obeyed.
- `window-too-large` is a 400, and `worker-short-of-memory` and `gateway-overloaded` are 503s.
- In `/v1/table`, `from` is a key in hex and `worker` names a shard. The default is the status's `epoch`. Epochs may skip numbers, and those that a
  rollback voided keep their tables.
- In `/v1/moves`, `bytes` and `transfer_ms` can lack a drain's last slice, which `expected_bytes` includes.
- `/v1/slow-ticks` takes a tick for slow if it was half a period late, or unpaced took three times as long as usual.
- `/v1/trust-log` gets 409 if too few stores are up, if one contradicts the log, or if one has just started.
- `/v1/forget` gets 404 if the machines have no store. Its `trust_log=true` also vouches for the log.

## Limits

- The parts of a large input are logged only if all of it fits, but they keep their room if its request is given up halfway.
- While a worker has yet to receive 1 MiB of inputs, large ones wait. After 32,768 refusals, an input that would be refused gets 503 with the reason.
- An input is refused if it would outgrow sixteen times the workers' memory. If the leader's copy cannot run, as when the model needs threads of its own, [a new process](bugs/bug-trial-without-a-copy.md) tries the input first.
- With a long period, a short pause does not delay the next tick. If that is over 5 s away, a drain saves the tick and begins a new generation, which replays nothing.
- A request's trailer may have 16 KiB. A tick stream waits 10 s for the stores to send an old tick, and sends 32 KiB at a time. `/v1/snapshot/scenario` gives 4 MiB at a time.
- After a stranger's 64 KiB, a gateway throws away 33 MiB more, so that the stranger gets to read its refusal. All strangers together get twice the share of one address.
- A port for links lets 2,048 strangers be in a handshake, or 192 at a worker, for half of the thread. etcd's ports take at most a sixteenth of the limit on open files.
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

- Each stored value is written in the lowest storage version from 10 on that can hold it.
- Raft's leader sends its own database to a member that is far behind. A `node` lets that through only if the sender and a majority hold all that its member has
  committed, and only once the sender's terms are on the disk. So every member can show a fork from before its database.
- Among 32 machines or more, a host that stalls explains its slow round trips too, so that machine is never hurried out as a slow link. Stalls that the reserve hides evict nobody.
- A supervisor recognises its etcd member's disk by a file in `/dev/shm`, which is always safe to delete.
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
