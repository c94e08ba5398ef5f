# What reading the fixes after 3dd28d8b turned up

Four models that wrote none of the fixes read them. The machine was taken by CI, so they proved nothing at first. Their scripts [ran later](#what-the-scripts-then-showed).
What showed is now [fixed](bugs/README.md#found-at-3dd28d8b-and-fixed), or in [the known issues](../docs/known-issues.md).

## The stores as witnesses, and the withdrawal of doubted ticks

### From reading (unproven until a result is given below)

All four are fixed: [603](bugs/bug-paused-leader-fills-an-empty-store.md), [602](bugs/bug-new-run-beside-lasting-joiners.md), [`forget`](bugs/bug-forget-at-a-quorum-of-none.md) and [`was_forced`](bugs/bug-withdrawal-hid-a-forced-upgrade.md).

#### 603. A leader that wakes from a pause lets an empty store confirm an old log
It is 457 with the third machine suspended, and not off. `has_watched_etcd_` is cleared only by `Leader::handle(TransactionResult)`. A leader that was frozen between two transactions gets no result for up to 2 s after it wakes.
Meanwhile `count_suspect_disks` is 0, so one restored and one empty store confirm its log, and it has the empty one witness that log. The store is then no longer empty, and every later roll call passes.
**Fix:** in `count_suspect_disks` and `grounds_for_suspicion`, believe `has_watched_etcd_` only while `now - log.confirmed_at() <= kDeadAfter`, or call `note_lapse()` from `call_roll` and `advance` on that condition.

#### 602. A first start does not wait for lasting machines that joined later
`wait_before_first_start` counts `expected_witnesses`, which are those of `all`. The machines that only `lasting` names (`later_witnesses`) are not awaited, though the manual says "every lasting machine".
So K1 is left for a cluster that has grown. **Fix:** wait for `planned_witnesses()` or the operator's word, and let `count_present_stores` count the names in `lasting`.

#### Lesser
- `forget` may never be answered if it lowers a pending `WitnessChange` to 0 while another of its stores is still in `left`: `RunState::retire` then erases no more, and `Leader::forget` finds that store again. Fix: clear `left` when the quorum reaches 0.
- `was_forced` (data/start.cpp) looks only at the last build, which is `recomputed` after a withdrawal.

## Trial of the fixes to weather, places, uploads, the upgrade and the map

### From reading (unproven; the scripts have not been run)

- **610, new since 3dd28d8b, silent, under defaults.** A netCDF wind whose time has bounds blows one period early unless its `cell_methods` has the very text `time: point`.
  By CF 7.3 a wind with no `cell_methods` is of the moment, and a file may have bounds only for its rain. `GRIB_stepType = instant` and `time: lat: lon: point` are shifted too.
  Cause: `beginning_of` in `import_weather_times.py`. Fix: `ends = bounds_of(layer, time) if is_mean_over_time(layer) else []`.
- **611, 3dd28d8b has it too.** Bounds with units of their own, as xarray writes them when no encoding is set, are dated by the time's units. Means dated by their ends stay a period late.
  Cause: `bounds_of` drops the bounds' labels. Fix: use their units. It also takes bounds laid out as (2, time) for (time, 2), which scrambles the hours; refuse those.
- **612, 3dd28d8b ignores both tags.** `FORECAST_HOUR=6`, or a band named `+6 h`, is ignored once any other tag has a readable time, so the wind of 18:00 blows at 12:00.
  Cause: `and not layer.written_times` in `check_times`. Fix: refuse every unread sign.
- **New.** For a run of 3dd28d8b with a station's table in its log, or a tunnel among its barriers, `reference` with the original TOML computes another fire with no word, since that is edition 2.
  Its `scenario-copy` should be right. The changelog speaks only of the fingerprint. Script 613 compares both.
- **New.** On such a run, undoing the drop of an old table by adding its line again is refused until it has `"edition": 2`, which reads it otherwise. So the old fire cannot be had back. Script 613.

### Read, with nothing found

The guard on an uploaded `crs` (615), the bound on a forecast's memory, the replay of old tables (613, 614), the limit on live winds, places and tables on each route (616, 617), and the map (618).

## Amending, large inputs, and folders of the last release

Everything here comes from reading, and is **unproven** unless "Results" says otherwise. Reading showed no loss of a confirmed input, and no wrong tick.
Run a script from the project's root, with TICKGRID_OLD naming the program of 3dd28d8b. CONTROL=1 leaves the trigger out.

### Suspicions, worst first

1. **After an amendment, `latest` goes back (581). New.** `SnapshotSeries::tend` writes an amended run's first snapshot at once, before the run has caught up.
   So for ten minutes `latest` is of the checkpoint before the change, and `forecast --from latest` counts its hours from there.
   `SnapshotSource::present` allows for that only in the amendment's own snapshot. Fix: let it use the last of `superseded` in any snapshot, and write another snapshot once `last_tick` is saved.
2. **A snapshot from the stores of 3dd28d8b has no refusals, and exits 0 without a word (587).** The retry of a dropped input is then applied.
   3dd28d8b does the same, but guarantee 11 no longer excepts it. Fix: report a plain witness of another build as a gap.
3. **Deleting `superseded/` after a crash strands the run (582). New.** A committed amendment has only a link to `superseded/draft`, and `replace_run` throws if that is gone.
   The manual says that the folder may be deleted. `mkdir -p run/superseded/draft` should mend it. Fix: iterate with an error code.
4. **The same command no longer resumes (580, 592). New.**
   - `up --from AMENDED --force-upgrade`: `require_amending_build` lowers `first_changed_tick` at the first launch only, and `identity_of` compares it. Fix: leave it out there.
   - A what-if that 3dd28d8b began with `--weather TABLE`: the input now has `"edition":2`, so it differs from the plan. Fix: accept either form on a resume, or say so in the changelog.
   In both, the refusal names the way out.
5. **A `stop` while parts are logged leaves them in the log (584),** though the changelog says that such an input is logged whole. The queue also goes on logging after the stop, so `final` may be withdrawn.
   3dd28d8b left parts too. Fix: let a stop wait for an input whose first part is logged.
6. **Looking at a finished run removes its `final` (583). New.** `note_snapshots_folder` does so at any launch without the same `--snapshots`, even of a copy of the folder, or one that is then refused.
   Fix: remove it only once the run goes on.
7. **An amendment needs room for a fourth copy of the kept checkpoints (585). New.** None gives way, so on a tight disk the run is stopped and the amendment then fails. Fix: limit them by the free room.
8. **A refused `up` closes the folder that it names (588). New.** `create_run_folder` changes the mode before any check, as `node` does with `--data`, so a slip such as `--data /var/lib` shuts other users out.
   `up` also overwrites a file `workers` there. Fix: close a folder only once it is known to be empty or a run's.

### Checks with no particular suspicion

586 (an old amended run is upgraded and amended), 589 (an unfounded cluster gets orders), 590 (9,000 inherited records), 591 (inputs race with amendments), 593 (2,500 added lines).

### Results

None yet.

## The pace, the clocks, the forecast's present and the status

Suspicions from reading. Their scripts were renumbered 620 to 625, and run later: 1 ([623](bugs/bug-wrong-clock-beside-silent-workers.md)), 2 ([622](bugs/bug-standby-missed-a-clocks-correction.md)),
3 ([624](bugs/bug-restarted-pods-lifted-a-stop.md)) and 4 ([620](bugs/bug-stalled-before-the-start.md)) showed, and are fixed. 5 (625) held.

1. (593) One wrong clock of three is believed once the other machines' workers are silent. `WallClock::read` takes the median of the workers that it hears now. Fix: count the stores' and coordinators' clocks too, and keep the last agreed offset while fewer than most machines are heard.
2. (592) A standby never reads `os::WallTime`, so after a takeover it doubts for five minutes a correction of long ago. Fix: read it in every coordinator's loop.
3. (594) With `--never-exit`, a restart of all pods lifts a stop, in `IntentKeeper::begin_launch`. Fix: give the option to the coordinators too.
4. (590, 591) A run whose `start` is yet to come says that it is stalled, since `Publisher::longest_rest` does not know how far off the start is. A save waits for tick 0, and perhaps a stop does.
5. (595) Drains at the same moment may refuse each other, or a repartition.

## What the scripts then showed

They ran on 2c7b753d's program.

| scripts | result |
| --- | --- |
| 603 | **Loses an acknowledged input**, 4 runs of 4. Its control passes, and 3dd28d8b has it too |
| 602 | **The run begins again**, 2 runs of 2. Its control passes, and 3dd28d8b has it too |
| 580 to 585, 587, 588 and amending's 592 | Each showed in its one run. No control was run, so a script's own mistake is not ruled out |
| 610 | Shown by a test |
| amending's 591; 601 in six forms; 604 | Held |
| 586 | Did not set its case up |
| Santa Ana on `node`s, through a lost machine, a retired store, a power cut and an amendment | Held in one run of about 380 ticks and 135 million cells, with 176 inputs and 24 saves. 214 of 724 windows were compared. It had too few cores for the pace. A second, longer run gave no verdict in time |
| the pace's scripts, the other weather scripts, and amending's 589, 590 and 593 | Not run |
