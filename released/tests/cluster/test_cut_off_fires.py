"""A fire that has run out of landscape is never exported as if it were whole."""

import json

import numpy as np
import pytest
from cluster import tickgrid
from fires import Landscape, exported

pytestmark = pytest.mark.usefixtures("own_cache")

WITHOUT_MARGIN = """#!/usr/bin/python3
import json, sys
dumps = json.dumps
json.dumps = lambda facts: dumps({key: fact for key, fact in facts.items() if key != "margin"})
del sys.argv[: sys.argv.index("-c") + 1]
exec(sys.argv[0])
"""


def scenario(folder, fuel, **more):
    land = Landscape(folder)
    layers = {"fuel": land.write("fuel.tif", fuel), "unknown_fuel": "unburnable"}
    return land.scenario(layers, ticks=40, start="2024-08-01T12:00Z", embers={"per_hectare": 0}, **more)


def reached_edge_s(files):
    """As all the files have it."""
    patches = json.loads((files["folder"] / "perimeter.geojson").read_text())["features"]
    said = [patch["properties"] for patch in patches] + [
        files[name].GetMetadata() for name in files.keys() - {"folder"}
    ]
    [(cut_off, time_s)] = {(facts["cut_off"], float(facts.get("reached_edge_s", 0))) for facts in said}
    assert patches and cut_off == ("yes" if time_s else "no")
    return time_s


@pytest.mark.parametrize("beyond, cell_m", [(None, 10), (None, 13), (-9999, 7), (0, 30)])
def test_an_export_says_when_the_fire_first_reached_the_edge(tmp_path, beyond, cell_m):
    fuel = np.full((130, 46 if beyond is None else 48), 102)
    fuel[:, 46:] = beyond or 0
    path = scenario(tmp_path, fuel, cell_m=cell_m)
    files = exported(tmp_path, "--scenario", path)
    arrival_s = files["arrival_s"].ReadAsArray()
    last = arrival_s[:, arrival_s.any(axis=0)][:, -1]
    first_s = last[last > 0].min()
    assert reached_edge_s(files) == pytest.approx(first_s, abs=0.01)
    assert files["fire"].GetMetadataItem("reached_edge_at") == "2024-08-01T12:%02d:%02dZ" % divmod(round(first_s), 60)
    said = tickgrid("export", "--scenario", path, "--step", 4, "--out", tmp_path / "sampled").stderr
    assert f"reached the edge of the data {first_s:.0f} s after the start" in said


def test_a_fire_that_goes_on_from_one_that_was_cut_off_is_cut_off_since_then(up, tmp_path):
    first = exported(tmp_path, "--scenario", scenario(tmp_path, np.full((130, 46), 102)))
    first_s, first_at = reached_edge_s(first), first["fire"].GetMetadataItem("reached_edge_at")

    def going_on(files, **more):
        land = Landscape(tmp_path)
        wider = {"fuel": land.write("wider.tif", np.full((130, 150), 102))}
        return land.scenario(wider, ticks=5, ignitions=str(files["folder"] / "perimeter.geojson"), **more)

    cluster = up(going_on(first, start="2024-08-01T12:13:20Z"), 2, tick_ms=0, stay=True)
    cluster.await_state("finished")
    live = exported(tmp_path, "--url", cluster.gateway.url)
    cluster.stop()
    for second in (live, exported(tmp_path, "--dir", cluster.run_dir)):
        assert reached_edge_s(second) == pytest.approx(first_s - 800, abs=0.5)
        assert second["fire"].GetMetadataItem("reached_edge_at") == first_at
    undated = exported(tmp_path, "--scenario", going_on(live, ignitions_time_s=20))
    assert reached_edge_s(undated) == pytest.approx(first_s - 800 - 100 + 20, abs=0.5)


def test_a_fire_that_meets_only_water_unknown_fuel_and_a_small_gap_is_whole(tmp_path):
    fuel = np.full((130, 60), 102)
    fuel[:65, 46:], fuel[65:, 46:], fuel[:, 48:], fuel[65, 43] = 98, 256, -9999, -9999
    assert reached_edge_s(exported(tmp_path, "--scenario", scenario(tmp_path, fuel))) == 0


def test_sampled_exports_of_a_run_see_a_slanting_margin(up, tmp_path):
    rows, columns = np.indices((130, 150))
    path = scenario(tmp_path, np.where(columns + rows // 3 > 68, -9999, 102), cell_m=5)
    first_s = reached_edge_s(exported(tmp_path, "--scenario", path))
    cluster = up(path, 2, tick_ms=0, stay=True)
    cluster.await_state("finished")
    assert reached_edge_s(exported(tmp_path, "--url", cluster.gateway.url, "--step", 7)) == first_s > 0
    cluster.stop()
    assert reached_edge_s(exported(tmp_path, "--dir", cluster.run_dir, "--step", 7)) == first_s


def test_the_margin_of_an_import_that_lists_none_is_found(tmp_path, monkeypatch):
    """Earlier releases made such imports, and their runs keep them."""
    fuel = np.full((130, 60), 102)
    fuel[:, 46:] = -9999
    path = scenario(tmp_path, fuel)
    first_s = reached_edge_s(exported(tmp_path, "--scenario", path))
    earlier = tmp_path / "earlier"
    earlier.write_text(WITHOUT_MARGIN)
    earlier.chmod(0o755)
    monkeypatch.setenv("TICKGRID_PYTHON", str(earlier))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "earlier-cache"))
    assert reached_edge_s(exported(tmp_path, "--scenario", path)) == first_s > 0
    [index] = (tmp_path / "earlier-cache").rglob("*.index")
    assert b"steepest" in index.read_bytes() and b"margin" not in index.read_bytes()
