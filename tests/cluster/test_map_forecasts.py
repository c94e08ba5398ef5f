"""The forecasts that a gateway computes, the map's view of them, and its Undo."""

import json
import subprocess
from pathlib import Path

import jsonschema
import pytest
from cluster import TICKGRID, eventually, tickgrid
from odds import feature, grass_fire, places_in, rasters_in, write_features, write_towns
from test_map import visit

pytestmark = pytest.mark.usefixtures("own_cache")

BREAK = {"input": {"kind": "firebreak", "line": [[50, 0], [50, 200]], "width_m": 900}}


def post(gateway, order):
    return gateway.request("POST", "/v1/forecasts", order if isinstance(order, str) else json.dumps(order))


def ended(gateway):
    def newest():
        return gateway.get("/v1/forecasts").json()["forecasts"][0]

    return eventually("the forecast's end", lambda: (one := newest())["state"] != "running" and one)


def computed(gateway, order):
    reply = post(gateway, order)
    assert reply.status == 200, reply.body
    return ended(gateway)


def files_of(gateway, forecast, part):
    names = [name for name in forecast["files"] if name.startswith(part)]
    return {Path(name).name: gateway.get(f"/v1/forecasts/{forecast['id']}/file", name=name).body for name in names}


def by_command(cluster, out, *options):
    done = tickgrid("forecast", "--dir", cluster.run_dir, "--hours=1", "--out", out, *options)
    assert done.returncode == 0, done.stderr
    return out


def at_rest(up, tmp_path, **more):
    cluster = up(grass_fire(tmp_path, 10, **more), 1, tick_ms=0, stay=True)
    cluster.await_state("finished")
    return cluster


def test_a_gateways_forecast_has_the_commands_bytes(up, tmp_path):
    cluster, towns = at_rest(up, tmp_path), write_towns(tmp_path)
    (tmp_path / "break.jsonl").write_text(json.dumps(BREAK))
    # It is larger than other requests may be.
    places = json.loads(towns.read_text()) | {"description": "x" * 300_000}
    forecast = computed(cluster.gateway, dict(hours=1, members=3, inputs=[BREAK], places=places))
    components = cluster.gateway.get("/openapi.json").json()["components"]
    jsonschema.validate(forecast, components["schemas"]["Forecast"] | {"additionalProperties": False})
    assert (forecast["state"], forecast["percent"]) == ("done", 100)
    assert [line.split(":")[0] for line in forecast["warnings"]] == ["the perimeter is cut off"]
    for part, options in {"forecast": [], "what-if": ["--inputs", tmp_path / "break.jsonl"]}.items():
        folder = by_command(cluster, tmp_path / part, "--members=3", "--places", towns, *options)
        assert files_of(cluster.gateway, forecast, part) == {path.name: path.read_bytes() for path in folder.iterdir()}
    assert places_in(tmp_path / "forecast") != places_in(tmp_path / "what-if")
    assert cluster.gateway.get("/v1/inputs").body == b""


def test_a_gateway_refuses_what_is_beyond_its_bounds_and_goes_on(up, tmp_path):
    gateway = at_rest(up, tmp_path).gateway
    for order, why in [
        ("[]", "JSON object"),
        ({}, "`hours`"),
        (dict(hours=73), "up to 72"),
        (dict(hours=1, members=201), "up to 200"),
        (dict(hours=1, out="there"), "`out` is not"),
        (dict(hours=1, places="towns.geojson"), "must be GeoJSON"),
        (dict(hours=1, places=dict(features=[dict(crs=dict(properties=dict(name=f"{tmp_path}/crs")))])), "plain name"),
    ]:
        reply = post(gateway, order)
        assert reply.status == 400 and why in reply.json()["detail"], order
    failed = computed(gateway, dict(hours=1, inputs=[{"input": {"kind": "rain"}}]))
    assert (failed["state"], failed["files"]) == ("failed", []) and "inputs:1" in failed["reason"]

    long = post(gateway, dict(hours=72, members=200, inputs=[BREAK])).json()["id"]
    assert post(gateway, dict(hours=1)).status == 409
    gateway.post(f"/v1/forecasts/{long}/cancel")
    assert ended(gateway)["state"] == "cancelled"
    done = computed(gateway, dict(hours=0.1))
    assert gateway.get("/v1/forecasts").json()["forecasts"] == [done] and done["state"] == "done"
    assert gateway.request("GET", f"/v1/forecasts/{done['id']}/file?name=inputs").status == 404


def script(path, text):
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)
    return path


def test_an_uploaded_crs_is_never_a_file(up, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ["marker.prj", "ESRI:1"]:
        Path(name).write_text("+proj=tmerc +lon_0=0.01 +lat_0=-0.01 +datum=WGS84")
    gateway, town = at_rest(up, tmp_path).gateway, feature("Town", "Point", (45.5, 140.5))

    def order(**named):
        return dict(hours=0.1, places=dict(type="FeatureCollection", crs=dict(properties=named), features=[town]))

    for named in [dict(name="marker.prj"), dict(name="+init=marker.prj:1"), dict(code="4326+marker.prj")]:
        reply = post(gateway, order(**named))
        assert reply.status == 400 and "plain name" in reply.json()["detail"], named
    assert "ESRI:1" in computed(gateway, order(name="ESRI:1"))["reason"]
    for named in [dict(name="urn:ogc:def:crs:OGC:1.3:CRS84"), dict(name="urn:ogc:def:crs:EPSG::4326"), dict(code=4326)]:
        assert computed(gateway, order(**named))["state"] == "done", named


def test_the_bound_on_memory_counts_the_commands_children(up, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a mount namespace")
    (groups := tmp_path / "groups/memory").mkdir(parents=True)
    for limit in [groups.parent / "memory.max", groups / "memory.limit_in_bytes"]:
        limit.write_text(f"{1 << 30}\n")
    mounted = f"""unshare --mount sh -c 'mount --bind {groups.parent} /sys/fs/cgroup && exec "$0" "$@"'"""
    on_a_small_machine = script(tmp_path / "tickgrid", f'exec {mounted} {TICKGRID} "$@"')
    greedy = script(
        tmp_path / "python", "exec /usr/bin/python3 -c 'import signal; full = b\"x\" * (300 << 20); signal.pause()'"
    )
    options = dict(program=on_a_small_machine, environment={"TICKGRID_PYTHON": str(greedy)}, worker_memory="256MiB")
    cluster = up(grass_fire(tmp_path, 10), 1, tick_ms=0, stay=True, **options)
    cluster.await_state("finished")
    assert "a quarter of the machine's memory" in computed(cluster.gateway, dict(hours=0.1))["reason"]


def test_a_cluster_with_tokens_forecasts_too(machines, tmp_path):
    cluster = machines(grass_fire(tmp_path, 10_000), 3, tick_ms=1000)
    cluster.start(0, 1, 2)
    cluster.await_tick(0)
    forecast = computed(cluster.gateway, dict(hours=0.5))
    assert forecast["state"] == "done", forecast
    facts = json.loads(files_of(cluster.gateway, forecast, "forecast")["forecast.json"])
    assert facts["tick"] == facts["first_tick"] + 29 and facts["totals"]["burnt_cells"] > 0


def test_the_page_shows_the_commands_what_if_and_odds(up, tmp_path):
    cluster = at_rest(up, tmp_path, ignitions=[dict(x=125, y=140)])
    names = ['<img src=x onerror="document.title=1">', '=Cañón, "el 高"']
    towns = write_features(
        tmp_path / "towns.geojson",
        feature(names[0], "Point", (152.5, 135.5), radius_m=0),
        feature(names[1], "Point", (280.5, 20.5), radius_m=0),
    )
    visit(cluster, "forecasts.cjs", tmp_path, state="finished")
    seen = json.loads((tmp_path / "seen.json").read_text())

    what_if = ["--inputs", tmp_path / "what-if-forecast_inputs.jsonl", "--baseline", tmp_path / "real"]
    by_command(cluster, tmp_path / "tried", "--members=10", "--places", towns, *what_if)
    odds = [[float(row["odds"]) for row in places_in(tmp_path / part).values()] for part in ("real", "tried")]
    assert seen["towns"] == [[name, *(f"{part[n]:.0%}" for part in odds)] for n, name in enumerate(names)]
    assert odds[0][0] > odds[1][0]
    real, tried = (rasters_in(tmp_path / part) for part in ("real", "tried"))
    assert "x 150, y 140" in seen["cell"] and f"Forecast{real['burn_probability'][140, 150]:.0%}, " in seen["cell"]
    spared = (real["burn_probability"] - tried["burn_probability"] > 0.05).sum()
    assert spared > 100 and seen["spared_cells"] == pytest.approx(spared, rel=0.03)
    assert cluster.gateway.get("/v1/inputs").body == b""


def test_the_page_takes_an_input_back_and_follows_the_amended_run(up, tmp_path):
    cluster = up(grass_fire(tmp_path, 1_000_000, tick_s=1), 1)
    cluster.await_tick(0)
    cluster.gateway.add_input(dict(kind="ignite", x=100.25, y=100), "lit")
    cluster.await_tick(cluster.gateway.add_input(BREAK["input"], "cut"))
    visit(cluster, "undo.cjs")
    assert len(cluster.gateway.status()["supersedes"]) == 2
