"""An observation that erases most of a fire must say so, however it comes. See journal/partial-observations.md."""

import json
import os
import signal

import pytest
import tickgrid as client
from cluster import TIMEOUT_S, tickgrid
from fires import CALM, write_scenario

HEEL = [[[18, 48], [22, 48], [22, 52], [18, 52]]]


def windy_fire(folder, ticks, **size):
    land, windy = dict(generate="uniform", fuel=102, side_m=3000), CALM | dict(wind_m_s=6, wind_from_deg=270)
    quick = dict(tick_s=60, smoke=dict(g_per_kg=0))
    return write_scenario(folder, ticks, landscape=land, weather=windy, ignitions=[dict(x=20, y=50, **size)], **quick)


def planned(folder, perimeter, **more):
    (log := folder / "inputs").write_text(
        json.dumps(dict(tick=60, input=dict(kind="observed", perimeter=perimeter) | more))
    )
    return log


def test_a_planned_observation_of_only_the_fires_heel_is_refused(tmp_path):
    scenario, log = windy_fire(tmp_path, 70), planned(tmp_path, HEEL)
    cause = tickgrid("reference", scenario, "--inputs", log).stderr.partition("the input of tick 60: ")[2]
    assert "would erase most" in cause
    for command, folder in [("up", "--dir"), ("ensemble", "--out")]:
        done = tickgrid(command, scenario, folder, tmp_path / command, "--inputs", log)
        assert done.returncode == 2 and cause in done.stderr, done.stderr


UPWIND = dict(perimeter=[[[-20, 0], [22, 0], [22, 100], [-20, 100]]])
AROUND_THE_FIRE = dict(perimeter=HEEL, within=[[[10, 30], [90, 30], [90, 70], [10, 70]]])


@pytest.mark.parametrize("seen", [UPWIND, AROUND_THE_FIRE], ids=["upwind", "within"])
def test_what_counts_is_the_overlap_and_not_the_area(up, tmp_path, seen):
    scenario, log = windy_fire(tmp_path, 70), planned(tmp_path, **seen)
    for command in (["reference"], ["up", "--dir", tmp_path / "planned"]):
        done = tickgrid(*command, scenario, "--inputs", log)
        assert done.returncode == 2 and "% of what has burnt lies beyond it" in done.stderr, done.stderr
    assert tickgrid("reference", scenario, "--inputs", planned(tmp_path, **seen, erase=True)).returncode == 0

    cluster = up(windy_fire(tmp_path, 10_000, radius_m=600), 2, tick_ms=1000)
    cluster.await_tick(1)
    run = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S)
    far_west = dict(perimeter=[[[-20, 0], [12, 0], [12, 100], [-20, 100]], [[50, 0], [99, 0], [99, 20], [50, 20]]])
    with pytest.raises(client.Refused, match="% of what has burnt lies beyond it"):
        run.observe(**(far_west if seen is UPWIND else seen))
    run.observe([[[0, 10], [99, 10], [99, 90], [0, 90]]])


def test_a_branch_refuses_it_too_and_tries_only_what_may_erase_most(tmp_path):
    scenario, snapshot = windy_fire(tmp_path, 70), tmp_path / "snapshot"
    done = tickgrid("up", scenario, "--dir", tmp_path / "run", "--workers", 1, "--tick-ms", 0, "--ticks", 20)
    assert done.returncode == 0, done.stderr
    assert tickgrid("snapshot", "--dir", tmp_path / "run", "--out", snapshot).returncode == 0

    def branch(perimeter, **more):
        return tickgrid("reference", "--from", snapshot, "--inputs", planned(tmp_path, perimeter, **more))

    refused = branch(HEEL)
    assert refused.returncode == 2 and "would erase most" in refused.stderr
    whole = branch([[[10, 30], [90, 30], [90, 70], [10, 70]]])
    assert whole.returncode == 0 and "tried first" in whole.stderr
    for told in (branch(HEEL, erase=True), branch(HEEL, within=HEEL)):
        assert told.returncode == 0 and "tried first" not in told.stderr


def test_a_part_may_be_observed_in_the_tick_that_erases_most(tmp_path):
    log = planned(tmp_path, HEEL, erase=True)
    corner = dict(kind="observed", perimeter=[], within=[[[0, 0], [9, 0], [9, 9]]])
    alone = tickgrid("reference", scenario := windy_fire(tmp_path, 70), "--inputs", log)
    log.write_text(log.read_text() + "\n" + json.dumps(dict(tick=60, input=corner)))
    both = tickgrid("reference", scenario, "--inputs", log)
    assert both.returncode == 0 and both.stdout == alone.stdout, both.stderr


def test_a_new_leader_knows_how_large_the_fire_is_before_its_first_tick(up, tmp_path):
    cluster = up(windy_fire(tmp_path, 70, radius_m=900), 1, tick_ms=600_000, checkpoint_every=0)
    cluster.await_tick(0)
    # Once this is in the log, so is the tick before it.
    cluster.gateway.add_input(dict(kind="wind", speed_m_s=3, from_deg=0), "wind")
    leader = cluster.await_status("a leader", lambda status: status["leader"] is not None)["leader"]
    os.kill(next(one["pid"] for one in cluster.processes("coordinator") if one["id"] == leader), signal.SIGKILL)
    with pytest.raises(client.Refused, match="would erase most of the fire"):
        client.Run(cluster.gateway.url, patience_s=TIMEOUT_S).observe(HEEL)


def test_a_look_at_unburnt_land_just_after_an_observation_changes_nothing(tmp_path):
    land, windy = dict(generate="uniform", fuel=145, side_m=9000), CALM | dict(wind_m_s=10, wind_from_deg=270)
    quiet = dict(embers=dict(per_hectare=0), smoke=dict(g_per_kg=0))
    lit = [dict(x=20, y=150)]
    scenario = write_scenario(tmp_path, 300, tick_s=10, landscape=land, weather=windy, ignitions=lit, **quiet)

    def burnt_cells(*unburnt):
        inputs = [dict(kind="observed", perimeter=[], within=[ring]) for ring in unburnt]
        lines = [json.dumps(dict(tick=tick, input=one)) for tick, one in enumerate(inputs, 150)]
        (log := tmp_path / "inputs").write_text("\n".join(lines))
        done = tickgrid("reference", scenario, "--inputs", log)
        assert done.returncode == 0, done.stderr
        return [json.loads(line)["totals"]["burnt_cells"] for line in done.stdout.splitlines()]

    north, far_away = [[0, 0], [300, 0], [300, 148], [0, 148]], [[0, 250], [50, 250], [50, 300]]
    assert burnt_cells(north, far_away) == burnt_cells(north)


def test_an_observation_that_comes_during_a_replay_is_weighed_against_the_present(up, tmp_path):
    cluster = up(windy_fire(tmp_path, 10_000), 1, tick_ms=50, checkpoint_every=0)
    cluster.await_tick(60)
    os.kill(cluster.processes("worker")[0]["pid"], signal.SIGKILL)
    with pytest.raises(client.Refused, match="% of what has burnt lies beyond it"):
        client.Run(cluster.gateway.url, patience_s=TIMEOUT_S).observe(HEEL)
