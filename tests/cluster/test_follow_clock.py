"""--follow-clock, with ticks of one second."""

import json
import time
from datetime import datetime, timezone

import pytest
from cluster import assert_complete, tickgrid
from fires import CALM, write_scenario
from harness import golden
from machines import machine_name
from snapshots import index_of, succeed, write_inputs
from test_libraries import compile_library

BEHIND_S = 900
FIRE = dict(landscape=dict(generate="valleys", side_m=3000), weather=CALM, ignitions=[dict(x=50, y=50, radius_m=60)])
AN_HOUR_FAST = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += 3600;
  return result;
}
"""


def fire_from(folder, start_s):
    start = datetime.fromtimestamp(start_s, timezone.utc).isoformat()
    return write_scenario(folder, 86_400, tick_s=1, start=start, **FIRE)


def await_present(cluster, start_s):
    """At the pace of the clock it would never come."""
    return cluster.await_status("the present", lambda now: (now["tick"] or 0) >= time.time() - start_s - 2)


def test_it_runs_at_full_speed_up_to_now_and_then_keeps_to_the_clock(up, tmp_path):
    start_s = int(time.time()) - BEHIND_S
    scenario = fire_from(tmp_path, start_s)
    cluster = up(scenario, 2, follow_clock=True)
    ignition = {"kind": "ignite", "x": 20, "y": 20}
    tick = cluster.gateway.add_input(ignition, "now")
    assert tick > BEHIND_S
    assert await_present(cluster, start_s)["period_ms"] == 1000

    paused_on = cluster.gateway.post("/v1/pause").json()["tick"]
    cluster.await_status("the clock to go on", lambda _: time.time() - start_s > paused_on + 4)
    cluster.gateway.post("/v1/resume")
    last = max(await_present(cluster, start_s)["tick"] + 3, tick)
    records = []
    for _, record in cluster.gateway.ticks(0, cluster.check):
        assert record["tick"] <= time.time() - start_s + 0.5, "a tick has come early"
        records.append(record)
        if record["tick"] == last:
            break
    assert [record["tick"] for record in records] == list(range(last + 1))
    log = write_inputs(tmp_path / "log", [{"tick": tick, "input": ignition}])
    assert_complete(records, golden.reference(scenario, "--ticks", last + 1, "--inputs", log))


def test_a_forecast_counts_from_now_though_the_run_is_behind(up, tmp_path):
    start_s = int(time.time()) - BEHIND_S
    cluster = up(fire_from(tmp_path, start_s), 1, follow_clock=True)
    cluster.await_tick(0)
    paused_on = cluster.gateway.post("/v1/pause").json()["tick"]
    cluster.await_status("the clock to go on", lambda _: time.time() - start_s > paused_on + 4)
    now = int(time.time()) - start_s
    succeed("forecast", "--dir", cluster.run_dir, "--hours=0.01", "--out", tmp_path / "out")
    facts = json.loads((tmp_path / "out/forecast.json").read_text())
    assert now <= facts["first_tick"] <= time.time() - start_s + 1 and facts["tick"] == facts["first_tick"] + 35
    assert golden.reference(fire_from(tmp_path, start_s), "--ticks", facts["tick"] + 1)[-1].items() <= facts.items()


def test_a_forecast_counts_from_now_though_the_run_is_down(up, tmp_path):
    start_s = int(time.time()) - BEHIND_S
    cluster = up(fire_from(tmp_path, start_s), 1, follow_clock=True, ticks=20)
    cluster.finish()

    def first_tick(*source):
        succeed("forecast", *source, "--hours=0.01", "--out", tmp_path / "out")
        return json.loads((tmp_path / "out/forecast.json").read_text())["first_tick"]

    assert BEHIND_S <= first_tick("--dir", cluster.run_dir) <= time.time() - start_s + 1
    for source in "--dir", "--stores":
        snapshot = tmp_path / source.strip("-")
        succeed("snapshot", source, cluster.run_dir, "--out", snapshot)
        refusal = tickgrid("forecast", "--from", snapshot, "--hours=0.01", "--out", tmp_path / "out")
        assert (
            refusal.returncode == 2 and "minutes behind the clock" in refusal.stderr and "--tick 19" in refusal.stderr
        )
        assert first_tick("--from", snapshot, "--tick", 19) == 20
    succeed("snapshot", "--dir", cluster.run_dir, "--tick", 10, "--out", tmp_path / "past")
    assert first_tick("--from", tmp_path / "past") == 11


def test_a_forecast_counts_from_a_recent_snapshot_so_that_its_parts_agree(up, tmp_path):
    cluster = up(fire_from(tmp_path, int(time.time()) - 60), 1, follow_clock=True, ticks=20)
    cluster.finish()
    succeed("snapshot", "--dir", cluster.run_dir, "--out", tmp_path / "now")
    succeed("forecast", "--from", tmp_path / "now", "--hours=0.01", "--out", tmp_path / "out")
    assert (
        json.loads((tmp_path / "out/forecast.json").read_text())["first_tick"] == index_of(tmp_path / "now")["tick"] + 1
    )


def test_machines_without_workers_outvote_a_wrong_clock(machines, tmp_path, monkeypatch):
    start_s = int(time.time())
    right = f"{machine_name(0)},{machine_name(2)}"
    options = {"follow_clock": True, "coordinators": machine_name(1), "no_workers": right, "threads": 1}
    cluster = machines(fire_from(tmp_path, start_s), 3, **options)
    cluster.start(0, 2)
    with monkeypatch.context() as wrong:
        wrong.setenv("LD_PRELOAD", str(compile_library(tmp_path / "clock.so", AN_HOUR_FAST)))
        cluster.start(1)
    assert cluster.await_tick(0)["present_tick"] < time.time() - start_s + 60, "it follows the wrong clock"


def test_it_waits_for_a_start_that_is_yet_to_come(up, tmp_path):
    cluster = up(fire_from(tmp_path, int(time.time()) + 3600), 1, follow_clock=True)
    assert cluster.await_status("the wait", lambda now: "waiting for the clock" in now["reason"])["tick"] is None


@pytest.mark.parametrize("start, mend", [({}, "give it a `start`"), ({"start": "2024-08-01T09:00"}, "time_zone")])
def test_it_needs_a_date_with_a_zone(tmp_path, start, mend):
    scenario = write_scenario(tmp_path, 10, tick_s=30, **FIRE, **start)
    for command in ["up"], ["init", "--machines", "a,b,c"]:
        refusal = tickgrid(*command, scenario, "--dir", tmp_path / "run", "--follow-clock")
        assert refusal.returncode == 2 and mend in refusal.stderr
    assert not (tmp_path / "run").exists()


def test_an_observation_is_weighed_against_the_present_and_not_the_tick_that_the_run_has_reached(up, tmp_path):
    start_s = int(time.time()) - 5
    cluster = up(fire_from(tmp_path, start_s), 1, follow_clock=True)
    await_present(cluster, start_s)
    paused_on = cluster.gateway.post("/v1/pause").json()["tick"]
    cluster.await_status("the clock to go on", lambda now: now["at_rest"] and now["present_tick"] > paused_on + 2)
    observed = dict(kind="observed", perimeter=[[[30, 30], [70, 30], [70, 70], [30, 70]]])
    reply = cluster.gateway.request("POST", "/v1/inputs", json.dumps(observed), {"Content-Type": "application/json"})
    assert reply.status == 503 and b"the run's cells" in reply.body
    cluster.gateway.post("/v1/resume")
    cluster.gateway.add_input(observed, "again")
