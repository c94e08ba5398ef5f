"""A command that is acknowledged takes effect, and one that cannot is refused."""

import json
import signal

from cluster import TIMEOUT_S, TINY, eventually, tickgrid
from fires import CALM, write_scenario
from hotspot import steady_fire
from machines import machine_name

ENDLESS = 500_000


def test_a_run_cannot_end_before_a_tick_that_it_has_published(up):
    up(TINY, 1, tick_ms=0, ticks=60).finish()
    refused = up(TINY, 1, tick_ms=0, ticks=59)
    assert refused.up.wait(TIMEOUT_S) == 2 and "--ticks 60 or more" in refused.complaints()
    assert [record["tick"] for record in up(TINY, 1, tick_ms=0, ticks=62).finish()] == [60, 61]


def test_up_exits_if_the_last_tick_was_about_to_be_saved(up):
    first = up(TINY, 1, tick_ms=0, ticks=20, checkpoint_every=0, environment={"TICKGRID_STRIKE": "saved:stop"})
    logs = first.run_dir / "logs"
    eventually("the manifest", lambda: any('"strike"' in log.read_text() for log in logs.glob("coordinator-*.log")))
    first.crash()
    eventually("the processes to end", lambda: not first.survivors())
    up(TINY, 1, tick_ms=0, ticks=20, checkpoint_every=0).finish()


def test_a_stop_before_any_worker_has_come_ends_the_launch_and_no_later_one(machines, tmp_path):
    heads = ",".join(map(machine_name, range(3)))
    cluster = machines(steady_fire(ENDLESS, radius=30).write(tmp_path), 4, no_workers=heads, tick_ms=20)
    cluster.start(0, 1, 2)
    cluster.vouch_for_log("a new run waits")
    cluster.await_status("the wait for workers", lambda status: "workers are here" in status["reason"])
    cluster.order("stop")
    assert cluster.gateway.status()["reason"] == "stopped by the operator"
    cluster.await_exit()
    cluster.start(0, 1, 2, 3)
    cluster.await_tick(3)


def test_a_holder_lifts_only_a_pause_that_is_its_own(up, tmp_path):
    def intent_after(*commands):
        for command in commands:
            assert cluster.gateway.request_with_retries("POST", "/v1/" + command).status == 200
        return cluster.gateway.status()["intent"]

    cluster = up(steady_fire(ENDLESS, radius=30).write(tmp_path), 1, tick_ms=20)
    cluster.await_tick(0)
    assert intent_after("pause?holder=7", "resume?holder=8") == "pause"
    assert intent_after("resume?holder=7") == "run"
    assert intent_after("pause?holder=7", "pause", "resume?holder=7") == "pause"
    assert intent_after("pause?holder=7", "resume?holder=7") == "pause"


def test_ctrl_c_does_not_undo_a_pause_that_has_not_come_to_rest(up, tmp_path):
    scenario = steady_fire(ENDLESS, radius=30).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=500)
    cluster.await_tick(0)
    tick = cluster.gateway.request_with_retries("POST", "/v1/pause").json()["tick"]
    cluster.up.send_signal(signal.SIGINT)
    cluster.up.wait(TIMEOUT_S)
    status = up(scenario, 1, tick_ms=20).await_status(
        "it to rest or go on", lambda now: "paused" in now["reason"] or now["intent"] == "run" and now["tick"]
    )
    assert status["intent"] == "pause" and status["current_tick"] >= tick


def test_a_paused_run_that_is_started_again_still_counts_its_cells(up, tmp_path):
    def cells_at_rest(cluster):
        cluster.await_status("the rest", lambda now: now["at_rest"] and now["saved_tick"] == now["tick"] is not None)
        printed = tickgrid("status", "--dir", cluster.run_dir).stdout.splitlines()
        return next(line.split()[1] for line in printed if line.startswith("cells"))

    scenario = steady_fire(ENDLESS, radius=30).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=20)
    cluster.await_tick(1)
    cluster.gateway.request_with_retries("POST", "/v1/pause")
    before = cells_at_rest(cluster)
    cluster.up.send_signal(signal.SIGINT)
    cluster.up.wait(TIMEOUT_S)
    assert cells_at_rest(up(scenario, 1, tick_ms=20)) == before != "0"


def test_a_refusal_is_valid_json_whatever_it_quotes(up, tmp_path):
    cluster = up(steady_fire(ENDLESS, radius=30).write(tmp_path), 1, tick_ms=20)
    cluster.await_tick(0)
    spot = '{"rounds": 1, "keys": [[0, 900, 900, 9, 0]]}'
    for method, target, body in [
        ("POST", "/v1/inputs", '{"spot": "%s"}' % ("a" * 38 + "\u20ac\u20ac")),
        ("POST", "/v1/inputs", '{"spot": 1, "spot": %s}' % spot),
        ("GET", "/v1/status?%ff%fe=1", ""),
    ]:
        reply = cluster.gateway.request(method, target, body.encode())
        assert reply.status == 400 and json.loads(reply.body.decode())["detail"]


def test_an_input_means_the_same_wherever_it_stands_in_its_line(tmp_path, reference):
    landscape = dict(generate="uniform", fuel=2, side_m=2000)
    scenario = write_scenario(tmp_path, 5, landscape=landscape, weather=CALM, ignitions=[], cell_m=1, tick_s=5)
    ignition = '{"kind":"ignite","x":799.999999999999930,"y":800.50}'
    records = []
    for name, line in [
        ("exact", '{"tick":1,"input":{"kind":"ignite","x":799.9999999999999,"y":800.5}}'),
        ("last", '{"tick":1,"input":%s}' % ignition),
        ("first", '{"input":%s,"tick":1}' % ignition),
    ]:
        (tmp_path / name).write_text(line)
        records.append(reference(scenario, "--inputs", tmp_path / name))
    assert records[0] == records[1] == records[2]


def test_a_stop_ends_a_finished_run_that_stays_and_not_its_next_launch(up):
    for _ in range(2):
        cluster = up(TINY, 1, tick_ms=0, ticks=20, stay=True)
        cluster.await_status("the end", lambda now: now["state"] == "finished" and now["intent"] == "run")
        assert cluster.gateway.get("/v1/cells", x=0, y=0, width=4, height=4).json()["tick"] == 19
        cluster.gateway.request_with_retries("POST", "/v1/stop")
        assert cluster.up.wait(TIMEOUT_S) == 0


def test_a_stop_ends_the_nodes_that_stay(machines):
    cluster = machines(TINY, 3, tick_ms=0, ticks=20, threads=1)
    cluster.start(0, 1, 2, stay=True)
    cluster.await_status("the end", lambda now: now["state"] == "finished")
    cluster.order("stop")
    cluster.await_exit()
