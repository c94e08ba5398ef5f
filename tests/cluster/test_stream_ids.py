"""An event's id names its tick and its run, and never goes back."""

import json
import re
from contextlib import closing
from email.utils import parsedate_to_datetime

from fires import CALM, write_scenario
from hotspot import steady_fire
from snapshots import ENDLESS
from test_map import visit
from test_upgrades import build_fixture

other_model = build_fixture(True)


def ids_in(body):
    return re.findall(r"(?m)^id: (.*)$", body.decode())


def test_only_its_own_run_goes_on_from_an_id(up, tmp_path):
    scenario = steady_fire(5, radius=20).write(tmp_path)
    first, second = (up(scenario, 1, name=name, tick_ms=0, stay=True) for name in ("first", "second"))
    run, _ = (cluster.await_state("finished")["run"] for cluster in (first, second))
    whole = first.gateway.get("/v1/ticks?from=0")
    assert whole.headers["Tickgrid-Run"] == run and ids_in(whole.body) == [f"{tick}@{run}" for tick in range(5)]
    after = {"Last-Event-ID": f"2@{run}"}
    assert ids_in(first.gateway.request("GET", "/v1/ticks", headers=after).body) == ids_in(whole.body)[3:]
    assert second.gateway.request("GET", "/v1/ticks", headers=after).status == 412

    nothing = first.gateway.request("GET", "/v1/ticks?from=5")
    assert nothing.status == 204 and "Content-Length" not in nothing.headers
    assert parsedate_to_datetime(nothing.headers["Date"]).tzname() == "UTC"
    assert first.gateway.request("POST", "/v1/status").headers["Allow"] == "GET, HEAD"


def test_ticks_that_a_forced_upgrade_replaces_come_again_without_ids(machines, tmp_path, other_model):
    cluster = machines(steady_fire(ENDLESS, radius=20).write(tmp_path), 3, tick_ms=10, checkpoint_every=0)
    cluster.start(0, 1, 2)
    cluster.await_tick(300)
    cluster.crash()
    cluster.start(0, 1, 2, program=other_model.path)
    status = cluster.await_status("the halt", lambda now: now["pending_upgrade"])
    last = status["pending_upgrade"]["through_tick"]
    assert last > 0

    with closing(cluster.gateway.connect()) as connection:
        connection.request("GET", "/v1/ticks?from=0&replays=true", headers=cluster.gateway.credentials())
        stream, ticks, ids = connection.getresponse(), [], []

        def read_through(tick):
            while tick not in ids:
                line = stream.readline()
                assert line
                ticks.extend([json.loads(line[5:])["tick"]] if line.startswith(b"data:") else [])
                ids.extend(int(one.partition("@")[0]) for one in ids_in(line))

        read_through(last)
        cluster.order("resume")
        late = cluster.gateway.request("POST", f"/v1/upgrade?force=true&after={status['last_order']}")
        assert late.status == 409 and cluster.gateway.status()["pending_upgrade"]
        assert other_model("upgrade", "--force", "--cluster", cluster.cluster).returncode == 0
        read_through(last + 5)
    assert ticks.count(last) > 1 and ids == list(range(last + 6))


def test_the_maps_stream_and_orders_name_what_it_has_seen(up, tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=3000)
    visit(up(write_scenario(tmp_path, ENDLESS, landscape=landscape, weather=CALM, tick_s=1), 2), "fences.cjs")
