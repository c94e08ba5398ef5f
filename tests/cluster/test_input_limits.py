"""Valid inputs that are many, large or costly are taken without harm, or refused with a reason."""

import json
import math
import os
import random
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import assert_published, assert_undisturbed, eventually
from fires import CALM, write_scenario
from harness.local import victim
from harness.usage import MIB, status_bytes
from hotspot import Hotspot, spot, steady_fire
from snapshots import write_inputs
from test_inputs import ENDLESS, reference_with_logged_inputs


def small_wildfire(folder):
    landscape = dict(generate="uniform", fuel=102, side_m=20_000)
    ignition = dict(x=900, y=900, radius_m=40)
    return write_scenario(folder, ENDLESS, cell_m=10, tick_s=1, landscape=landscape, weather=CALM, ignitions=[ignition])


def submit(cluster, document, key):
    """The first answer that is not 503."""
    body, headers = json.dumps(document, separators=(",", ":")), {"Idempotency-Key": key}

    def definite_answer():
        reply = cluster.gateway.request("POST", "/v1/inputs", body, headers)
        return reply.status != 503 and reply

    return eventually(f"an answer to input {key}", definite_answer)


def submit_all(cluster, documents):
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(lambda numbered: submit(cluster, numbered[1], str(numbered[0])), enumerate(documents)))


def replace_the_leader(cluster):
    leader = cluster.await_status("a leader", lambda status: status["leader"] is not None)["leader"]
    os.kill(next(one["pid"] for one in cluster.processes("coordinator") if one["id"] == leader), signal.SIGKILL)


def test_a_burst_of_intricate_inputs_rolls_nothing_back(up, tmp_path):
    path = small_wildfire(tmp_path)
    cluster = up(path, 2, tick_ms=50, worker_memory="512MiB")
    cluster.await_tick(3)
    cluster.gateway.post("/v1/pause")
    scribble = [[130 + n % 3, 130 + n % 2] for n in range(6000)]
    star = [[600 + (50 + n % 2 * 150) * f(n * math.tau / 3000) // 1 for f in (math.cos, math.sin)] for n in range(3000)]
    inputs = [{"kind": "ignite", "line": scribble}] * 80 + [{"kind": "ignite", "perimeter": [star]}]
    inputs += [{"kind": "firebreak", "line": [[n % 2 * 990, 10 + n % 2 * 990] for n in range(6000)]}] * 20
    inputs += [{"kind": "wind", "speed_m_s": 3, "from_deg": degrees} for degrees in range(360)]
    last = max(reply.json()["tick"] for reply in submit_all(cluster, inputs))
    replace_the_leader(cluster)
    cluster.gateway.post("/v1/resume")
    records = cluster.stream(last + 20)
    assert {record["generation"] for record in records} == {1}
    assert_published(records, reference_with_logged_inputs(cluster, path, len(records)))


@pytest.mark.usefixtures("first_call_on_processors")
def test_thousands_of_strikes_before_the_first_sample_depose_no_leader(up, tmp_path, reference):
    dice = random.Random(1)
    strikes = [dict(x=dice.randrange(99_000), y=dice.randrange(99_000), time_s=2) for _ in range(5000)]
    landscape = dict(generate="uniform", fuel=102, side_m=100_000)
    path = write_scenario(tmp_path, 6, cell_m=1, tick_s=1, landscape=landscape, weather=CALM, ignitions=strikes)
    cluster = up(path, 4, worker_memory="2GiB", stay=True)
    records = cluster.stream(5)
    assert sum(log.read_text().count('"leading"') for log in cluster.run_dir.glob("logs/coordinator-*.log")) == 1
    assert_undisturbed(records, reference(path))


def test_the_input_log_stays_within_the_workers_memory(up, tmp_path):
    path = small_wildfire(tmp_path)
    cluster = up(path, 2, tick_ms=50, worker_memory="96MiB")
    cluster.await_tick(3)
    rings = [[[n % 2, 1], [2, 2]] for n in range(4600)]
    replies = submit_all(cluster, [{"kind": "ignite", "perimeter": rings}] * 200)
    assert {reply.status for reply in replies} == {200, 409}
    assert all("--worker-memory" in reply.json()["detail"] for reply in replies if reply.status == 409)

    # At a rollback each worker is sent the whole log again.
    last = max(reply.json()["tick"] for reply in replies if reply.status == 200)
    cluster.await_tick(last + 3)
    os.kill(victim(cluster, "worker")["pid"], signal.SIGKILL)
    last = cluster.await_status("a rollback", lambda status: status["generation"] > 1)["tick"] + 20
    records = cluster.stream(last)
    assert max(status_bytes(worker["pid"], "VmHWM") for worker in cluster.processes("worker")) <= 96 * MIB
    assert_published(records, reference_with_logged_inputs(cluster, path, len(records)))

    cluster.crash()
    cluster = up(path, 2, worker_memory="48MiB")
    cluster.await_status("a halt", lambda status: status["state"] == "halted" and "inputs" in status["reason"])


def test_inputs_that_are_bound_beforehand_are_weighed_from_the_start(up, tmp_path):
    path = small_wildfire(tmp_path)
    large = {"kind": "ignite", "perimeter": [[[n % 2, 1], [2, 2]] for n in range(4600)]}
    planned = write_inputs(
        tmp_path / "planned.jsonl", [{"tick": ENDLESS - n, "input": large} for n in range(30, 0, -1)]
    )
    cluster = up(path, 1, worker_memory="48MiB", inputs=planned)
    status = cluster.await_status("a halt or a tick", lambda now: now["reason_kind"] == "out_of_memory" or now["tick"])
    assert (status["state"], status["tick"]) == ("halted", None)
    assert "no worker has room for the run's inputs" in status["reason"]

    cluster.crash()
    cluster = up(path, 1, worker_memory="256MiB", inputs=planned)
    cluster.await_tick(3)


def test_an_ignition_must_fit_beside_the_grid_and_those_still_to_come(up, tmp_path):
    """The workers have room for about 1,250 tiles. A disc of radius 800 takes 540."""
    cluster = up(steady_fire(ENDLESS, radius=800).write(tmp_path), 2, worker_memory="80MiB")
    cluster.await_tick(3)

    def ignite(place, radius, delay=0):
        return submit(cluster, {"spot": spot((delay, 50_000 * place, 50_000, radius, 0))}, f"disc-{place}")

    assert ignite(1, 1050).status == 400
    assert ignite(2, 750, delay=900_000).status == 200
    assert ignite(3, 750).status == 400
    replace_the_leader(cluster)
    assert ignite(4, 750).status == 400
    cluster.await_tick(ignite(5, 100).json()["tick"] + 5)

    cluster.scale(4)
    cluster.await_workers(4)
    cluster.await_tick(ignite(6, 750).json()["tick"] + 5)


def test_an_ignition_must_fit_with_the_messages_that_it_sends_at_once(up, tmp_path):
    """Every cell throws an ember. The tiles of the largest disc take half of the room."""
    path = Hotspot([spot((0, 9000, 9000, 10, 0))], ENDLESS, ember_rate=65536, ember_reach=200).write(tmp_path)
    cluster = up(path, 2, worker_memory="96MiB")
    cluster.await_tick(3)
    for radius in range(900, 0, -50):
        reply = submit(cluster, {"spot": spot((0, 50_000, 50_000, radius, 0))}, f"disc-{radius}")
        if reply.status == 200:
            break
        assert reply.status == 400 and "messages" in reply.json()["detail"]
    assert 400 <= radius < 900
    last = reply.json()["tick"] + 10
    status = cluster.await_status("its ticks", lambda now: now["tick"] >= last or "out of memory" in now["reason"])
    assert status["tick"] >= last, status["reason"]


def scattering_embers(folder):
    """A disc's embers all fly the same way in its first tick. From then on, each falls in a block of its own."""
    return Hotspot([spot((0, 90_000, 90_000, 10, 0))], ENDLESS, ember_rate=6000, ember_reach=30_000).write(folder)


def ignite_the_largest_discs(cluster, most, radius=1200, least_radius=250):
    """Each is tried smaller until it is accepted, and the run must then have room for it."""

    def assert_it_reaches(tick):
        status = cluster.await_status("its ticks", lambda now: now["tick"] >= tick or "out of memory" in now["reason"])
        assert status["tick"] >= tick, status["reason"]

    cluster.await_tick(3)
    ticks = []
    while radius >= least_radius and len(ticks) < most:
        disc = spot((0, 200_000 * (len(ticks) + 1), 500_000, radius, 0))
        reply = submit(cluster, {"spot": disc}, f"disc-{len(ticks)}-{radius}")
        if reply.status == 200:
            ticks.append(reply.json()["tick"])
            assert_it_reaches(ticks[-1] + 2)
        else:
            assert reply.status == 400
            radius = radius * 9 // 10
    assert_it_reaches(ticks[-1] + 15)


def test_an_ignition_must_fit_with_embers_that_scatter_later(up, tmp_path):
    ignite_the_largest_discs(up(scattering_embers(tmp_path), 2, worker_memory="96MiB"), most=1)


def test_an_ignition_beyond_the_scenarios_end_must_fit_since_its_ticks_may_be_raised(up, tmp_path):
    cluster = up(steady_fire(ENDLESS, radius=30).write(tmp_path), 2, worker_memory="80MiB")
    cluster.await_tick(3)
    assert submit(cluster, {"spot": spot((ENDLESS, 500_000, 500_000, 100_000, 0))}, "late").status == 400


def circle(x: float, radius: float) -> list[list[int]]:
    return [[round(x + radius * f(n * math.pi / 50)) for f in (math.cos, math.sin)] for n in range(100)]


def test_a_fire_that_fills_most_of_the_room_can_be_observed_but_not_doubled(up, tmp_path):
    landscape = dict(generate="uniform", fuel=183, side_m=80_000)
    fire = dict(ignitions=[dict(x=2000, y=2000, radius_m=11_000)], smoke=dict(g_per_kg=0))
    path = write_scenario(tmp_path, ENDLESS, cell_m=10, tick_s=1, landscape=landscape, weather=CALM, **fire)
    cluster = up(path, 2, worker_memory="128MiB")
    cluster.await_tick(30)
    assert submit(cluster, {"kind": "ignite", "perimeter": [circle(6000, 1070)]}, "beside").status == 400
    reply = submit(cluster, {"kind": "observed", "perimeter": [circle(2000, 1070)]}, "inside")
    assert reply.status == 200, reply.body
    assert cluster.await_tick(reply.json()["tick"] + 10)["generation"] == 1


def star(radius: float, rays: float) -> dict:
    turns = [n * math.tau / 20_000 for n in range(20_000)]
    ring = [[round(4000 + (radius + rays * math.sin(200 * at)) * f(at)) for f in (math.cos, math.sin)] for at in turns]
    return {"kind": "observed", "perimeter": [ring]}


def test_a_refused_observation_leaves_none_of_its_parts_in_the_log(up, tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=80_000)
    ignitions = [dict(x=900, y=900, radius_m=40)]
    path = write_scenario(
        tmp_path, ENDLESS, cell_m=10, tick_s=1, landscape=landscape, weather=CALM, ignitions=ignitions
    )
    cluster = up(path, 2, worker_memory="96MiB")
    cluster.await_tick(3)
    for radius in 3000, 2900:
        reply = submit(cluster, star(radius, 600) | {"erase": True}, "vast")
        assert reply.status == 400 and "room" in reply.json()["detail"]
        assert b'"part"' not in cluster.gateway.request("GET", "/v1/inputs").body[:1000]


def test_an_observation_under_a_used_key_leaves_none_of_its_parts_in_the_log(up, tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=80_000)
    ignitions = [dict(x=4000, y=4000, radius_m=40)]
    path = write_scenario(
        tmp_path, ENDLESS, cell_m=10, tick_s=1, landscape=landscape, weather=CALM, ignitions=ignitions
    )
    cluster = up(path, 1)
    cluster.await_tick(3)
    cluster.gateway.add_input({"kind": "wind", "speed_m_s": 3, "from_deg": 45}, "used")
    assert submit(cluster, star(400, 150), "used").status == 409
    assert b'"part"' not in cluster.gateway.get("/v1/inputs").body[:1000]
    cluster.gateway.add_input(star(400, 150), "new")
    assert b'"part"' in cluster.gateway.get("/v1/inputs").body[:1000]


def test_a_corrected_observation_is_weighed_anew_under_its_key(up, tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=80_000)
    ignitions = [dict(x=900, y=900, radius_m=1500)]
    path = write_scenario(
        tmp_path, ENDLESS, cell_m=10, tick_s=1, landscape=landscape, weather=CALM, ignitions=ignitions
    )
    cluster = up(path, 1)
    cluster.await_tick(3)
    reply = submit(cluster, star(400, 150), "flight")
    assert reply.status == 400 and "erase" in reply.json()["detail"]
    assert submit(cluster, star(400, 150) | {"erase": True}, "flight").status == 200
    assert b'"part"' in cluster.gateway.get("/v1/inputs").body[:1000]
