"""A named place is an area, which is reached when the fire is."""

import json

import numpy as np
import pytest
from cluster import tickgrid
from fires import CALM, Landscape, exported

pytestmark = pytest.mark.usefixtures("own_cache")


def write_places(land, **places):
    """Each is a GeoJSON type, its coordinates in plots, and more properties."""

    def placed(coordinates):
        return land.lon_lat(*coordinates) if isinstance(coordinates, tuple) else list(map(placed, coordinates))

    features = [
        dict(type="Feature", properties=dict(name=name) | more, geometry=dict(type=kind, coordinates=placed(plots)))
        for name, (kind, plots, more) in places.items()
    ]
    (land.folder / "towns.geojson").write_text(json.dumps(dict(type="FeatureCollection", features=features)))


def ring(west, north, east, south):
    return [(west, north), (east, north), (east, south), (west, south), (west, north)]


def test_places_that_cannot_burn_are_reached_alike_on_any_workers(up, tmp_path):
    land = Landscape(tmp_path)
    fuel = np.full((130, 150), 102)
    fuel[60:70, 60:70] = fuel[:, 39] = 91
    write_places(
        land,
        Square=("Point", (65.1, 65.1), {}),
        Roof=("Point", (65.1, 65.1), {"radius_m": 0}),
        Town=("MultiPolygon", [[ring(60, 60, 70, 70)], [ring(140, 120, 900, 900)]], {}),
        Road=("LineString", [(39.5, -900), (39.5, 900)], {}),
        Beyond=("Polygon", [ring(100, 10, 140, 120)], {}),
        Abroad=("LineString", [(-900, 100), (100, -900)], {}),
    )
    settings = dict(places="towns.geojson", cell_m=5, weather=CALM | dict(wind_m_s=7, wind_from_deg=270))
    scenario = land.scenario(dict(fuel=land.write("fuel.tif", fuel)), ticks=200, embers=dict(per_hectare=0), **settings)
    assert 'the place "Abroad" has no cell on the landscape' in tickgrid("reference", scenario, "--ticks", 1).stderr

    arrival_s = exported(tmp_path, "--scenario", scenario)["arrival_s"].ReadAsArray()
    y, x = (np.indices(arrival_s.shape) + 0.5) / 6
    areas = dict(
        Square=np.hypot(x - 390.5 / 6, y - 390.5 / 6) <= 500.01 / 30,
        Town=np.hypot(x - x.clip(60, 70), y - y.clip(60, 70)) <= 1,
        Road=abs(x - 39.5) <= 1,
    )
    expected = {name: arrival_s[area & (arrival_s > 0)].min() for name, area in areas.items()}

    def histories(workers):
        cluster = up(scenario, workers, f"on-{workers}", tick_ms=0, stay=True, repartition_every=0.2)
        cluster.await_state("finished")
        names = [place["name"] for place in cluster.gateway.get("/v1/places").json()["places"]]
        return {name: cluster.gateway.get(f"/v1/places?name={name}&min_tick=199").json() for name in names}

    on_one = histories(1)
    found = {name: place["arrival_s"] and np.float32(place["arrival_s"]) for name, place in on_one.items()}
    assert found == expected | dict(Roof=None, Beyond=None)
    assert max(on_one["Roof"]["pm25"]) > 0
    assert histories(3) == on_one


@pytest.mark.parametrize(
    "place, why",
    [
        (("MultiPoint", [(5, 5), (9, 9)], {}), "a place is one point, or any lines and polygons"),
        (("Point", (5, 5), {"radius_km": 2}), '"radius_km" looks like its radius'),
        (("Point", (5, 5), {"radius_m": -1}), "radius_m must be from 0 to 20000"),
    ],
)
def test_a_doubtful_area_is_refused(tmp_path, place, why):
    land = Landscape(tmp_path)
    write_places(land, Town=place)
    result = tickgrid("reference", land.scenario(land.layers(), ticks=1, places="towns.geojson"))
    assert result.returncode == 2 and why in result.stderr
