"""`--places`, and the places.csv that it gives."""

import codecs
import csv
import io
import json
import subprocess
from datetime import datetime, timedelta

import numpy as np
import pytest
import tickgrid as client
from cluster import tickgrid
from fires import CALM, Landscape
from odds import START, feature, grass_fire, places_in, refusal, rows_of, write_features, write_towns
from snapshots import succeed
from test_places import ring, write_places

pytestmark = pytest.mark.usefixtures("own_cache")


def test_places_that_are_given_later_are_reached_just_when_the_scenarios_own_are(up, tmp_path):
    land = Landscape(tmp_path)
    fuel = np.full((130, 150), 102)
    fuel[60:70, 60:70] = 91
    corners = np.random.default_rng(1).uniform((35, 55), (70, 75), (12, 1, 2))
    shapes = [[tuple(point) for point in corner + [(0, 0), (3.3, 1.1), (1.7, 4.9), (0, 0)]] for corner in corners]
    write_places(
        land,
        Square=("Point", (65.1, 65.1), {}),
        Roof=("Point", (65.1, 65.1), {"radius_m": 0}),
        Town=("MultiPolygon", [[ring(60, 60, 70, 70)], [ring(140, 120, 900, 900)]], {}),
        Around=("Polygon", [ring(5, 5, 145, 125), ring(30, 55, 55.2, 75)], {"radius_m": 0}),
        Road=("LineString", [(-900, -400), (52, 65), (900, 900)], {}),
        Beyond=("Polygon", [ring(100, 10, 140, 120)], {}),
        **{f"Farm {n}": ("Polygon", [shape], {"radius_m": 7 * n}) for n, shape in enumerate(shapes)},
        **{f"Lane {n}": ("LineString", shape[:3], {"radius_m": 7 * n}) for n, shape in enumerate(shapes)},
        **{f"Well {n}": ("Point", shape[0], {"radius_m": 17 * n}) for n, shape in enumerate(shapes)},
    )
    settings = dict(places="towns.geojson", cell_m=7, weather=CALM | dict(wind_m_s=7, wind_from_deg=270))
    scenario = land.scenario(dict(fuel=land.write("fuel.tif", fuel)), ticks=200, embers=dict(per_hectare=0), **settings)
    cluster = up(scenario, 1, tick_ms=0, stay=True)
    cluster.await_state("finished")
    names = [place["name"] for place in cluster.gateway.get("/v1/places").json()["places"]]
    expected = {name: cluster.gateway.get("/v1/places", name=name, min_tick=199).json()["arrival_s"] for name in names}
    expected = {name: at_s and np.float32(at_s) for name, at_s in expected.items()}
    assert len(names) == 42 and 20 < len(set(expected.values())) and expected["Roof"] is None

    run, towns = ("--dir", cluster.run_dir), ("--places", tmp_path / "towns.geojson")
    for words in [
        ("export", *run, *towns),
        ("export", *run, "--saved", *towns),
        ("export", "--scenario", scenario, *towns),
        ("forecast", *run, "--tick=150", "--ticks=200", *towns),
        ("forecast", *run, "--tick=150", "--ticks=200"),
    ]:
        succeed(*words, "--out", tmp_path / "out")
        found = places_in(tmp_path / "out")
        assert {
            name: np.float32(row["arrival_p50_s"]) if row["odds"] == "1" else None for name, row in found.items()
        } == expected


def test_odds_and_arrivals_are_those_of_the_members_own_runs(tmp_path):
    towns = write_towns(tmp_path)
    succeed("ensemble", grass_fire(tmp_path), "--members=5", "--places", towns, "--out", tmp_path / "odds")
    runs = []
    for row in rows_of(tmp_path / "odds/members.csv"):
        variation = {key: json.loads(text) for key, text in row.items() if key != "area_ha"}
        succeed(
            "export",
            "--scenario",
            grass_fire(tmp_path, variation=variation),
            "--places",
            towns,
            "--out",
            tmp_path / "one",
        )
        runs.append(places_in(tmp_path / "one"))
    table = places_in(tmp_path / "odds")
    assert list(table) == ["Near", "Aside", "Road", "Far"] and len({row["odds"] for row in table.values()}) > 2
    for name, row in table.items():
        arrivals = sorted((run[name]["arrival_p50_s"] for run in runs), key=lambda text: float(text or "inf"))
        assert float(row["odds"]) == sum(map(bool, arrivals)) / 5
        for key, rank in dict(earliest=0, p10=0, p50=2, p90=4).items():
            date = datetime.fromisoformat(START[:-1]) + timedelta(seconds=round(float(arrivals[rank] or 0)))
            assert row[f"arrival_{key}_s"] == arrivals[rank]
            assert row[f"arrival_{key}"] == (arrivals[rank] and date.isoformat() + "Z")


def test_names_stay_text_in_any_kind_of_file(tmp_path):
    names = ["007", "NA", 'Cañón, "el 高"', "=1+1", "'=2", "'s-Graveland", "-", "two\nlines", "<b>", "a;=1+1;", "b\t=2"]
    towns = write_features(tmp_path / "towns.geojson", *(feature(name, "Point", (25.5, 140.5)) for name in names))
    export = ["export", "--scenario", grass_fire(tmp_path, 3), "--out", tmp_path / "out", "--places"]
    succeed(*export, towns)
    table = (tmp_path / "out/places.csv").read_bytes()
    assert list(places_in(tmp_path / "out")) == [*names[:3], "'=1+1", "''=2", "'s-Graveland", "'-", *names[7:]]
    assert table.startswith(codecs.BOM_UTF8 + b"name,odds,"), "Excel would garble the accents"
    for mark in ";\t":
        assert not any(
            cell.startswith("=") for row in csv.reader(io.StringIO(table.decode()), delimiter=mark) for cell in row
        )
    assert list(client.open_results(tmp_path / "out").places.place.values) == names
    for name, *options in [
        ["t.gpkg", "-t_srs", "EPSG:32631"],
        ["t.shp", "-lco", "ENCODING=UTF-8"],
        ["t.csv", "-lco", "GEOMETRY=AS_WKT"],
    ]:
        subprocess.run(["ogr2ogr", *options, tmp_path / name, towns], check=True)
        succeed(*export, tmp_path / name)
        assert (tmp_path / "out/places.csv").read_bytes() == table, name


def test_doubtful_places_are_refused_before_anything_is_written(tmp_path):
    town, abroad = feature("Near", "Point", (45.5, 140.5)), feature("Abroad", "Point", (-45.5, 140.5))
    ensemble = ["ensemble", grass_fire(tmp_path, 3), "--members=1", "--out", tmp_path / "out", "--places"]
    for features, why in [
        ([town, town], 'feature 2: another place is named "Near" too'),
        ([town | dict(properties={})], 'it has no property "name"'),
        ([town, town | dict(geometry=None)], "feature 2: it has no geometry"),
        ([feature("Near", "Point", (45.5, 140.5), radius_km=1)], "looks like its radius"),
        ([abroad], "has no place on the landscape"),
    ]:
        assert why in refusal(*ensemble, write_features(tmp_path / "towns.geojson", *features))
    (tmp_path / "page.geojson").write_text(
        json.dumps(dict(features=[town], properties=dict(exceededTransferLimit=True)))
    )
    assert "only part of a download" in refusal(*ensemble, tmp_path / "page.geojson")
    (tmp_path / "wide.csv").write_text("name,longitude,latitude\nMill,0.01,-0.01\n", "utf-16")
    assert "perhaps UTF-16" in refusal(*ensemble, tmp_path / "wide.csv")
    (tmp_path / "german.csv").write_text("name;longitude;latitude;radius_m\nMill;0,01;-0,01;1.200\n")
    assert "decimal commas" in refusal(*ensemble, tmp_path / "german.csv")
    (tmp_path / "total.csv").write_text("WKT,name\nPOINT (0.01 -0.01),Mill\nTotal,\n")
    assert "in place of a shape" in refusal(*ensemble, tmp_path / "total.csv")
    assert "absent.geojson" in refusal(*ensemble, tmp_path / "absent.geojson")
    assert not (tmp_path / "out").exists()
    done = tickgrid(*ensemble, write_features(tmp_path / "towns.geojson", town, abroad))
    assert 'outside the landscape: "Abroad"' in done.stderr and list(places_in(tmp_path / "out")) == ["Near"]


def test_a_table_of_earlier_odds_is_removed_but_a_users_own_list_is_kept(tmp_path):
    export, table = ["export", "--scenario", grass_fire(tmp_path, 3), "--out", tmp_path], tmp_path / "places.csv"
    for name, begins in [("Mill", b"name,"), ("Cañón", codecs.BOM_UTF8)]:
        succeed(*export, "--places", write_features(tmp_path / "towns.geojson", feature(name, "Point", (45.5, 140.5))))
        assert table.read_bytes().startswith(begins)
        succeed(*export)
        assert not table.exists()
    table.write_text(own := "name,longitude,latitude\nMill,0.01,-0.01\n")
    succeed(*export)
    assert "would be replaced" in refusal(*export, "--places", table) and table.read_text() == own
