"""One's own landscape loads, however it was made, or is refused with advice that works."""

import json

import numpy as np
import pytest
from cluster import tickgrid
from fires import CALM, Landscape, data_folder, exported, write_scenario
from osgeo import gdal, osr

pytestmark = pytest.mark.usefixtures("own_cache")

FLAMMAPS_WEATHER = CALM | dict(m1_pct=6, m10_pct=8, m100_pct=10, mherb_pct=75, mwoody_pct=60)


@pytest.fixture
def land(tmp_path):
    return Landscape(tmp_path)


def last_record(scenario):
    result = tickgrid("reference", scenario)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout.splitlines()[-1])


def refusal(scenario):
    result = tickgrid("reference", scenario)
    assert result.returncode == 2 and result.stdout == "", result.stderr
    return result.stderr


def test_every_form_of_one_landscape_gives_the_same_fire(land):
    usual = last_record(land.scenario(land.layers()))
    assert usual["totals"]["burnt_cells"] > 5000
    landfire = ["US_ELEV2020", "US_SLPD2020", "US_ASP2020", "US_220F40_22", "US_220CC_22", "US_220CH_22"]
    lcp = land.folder / "land.lcp"
    land.write("eight.tif", np.array([*land.values.values(), *np.zeros((2, 130, 150))], "i2"))
    gdal.Translate(str(lcp), str(land.folder / "eight.tif"), format="LCP", creationOptions=["LINEAR_UNIT=METER"])
    percent = np.tan(np.radians(land.values["slope"])) * 100
    doubled = np.kron(land.values["aspect"], np.ones((2, 2)))
    forms = {
        "an .lcp": {"file": lcp.name},
        "named bands": {"file": land.stack("named.tif", list(land.values)[::-1], landfire[::-1])},
        "unnamed bands": {"file": land.stack("unnamed.tif", list(land.values))},
        "numbered bands": {"file": land.stack("numbered.tif", list(land.values)[::-1])}
        | {key: 6 - n for n, key in enumerate(land.values)},
        "slope in percent": land.layers() | {"slope": land.write("s.tif", percent), "slope_unit": "percent"},
        "slope in percent, by its name": land.layers() | {"slope": land.write("LC20_SlpP.tif", percent)},
        "aspects from another north": land.layers()
        | {"aspect": land.write("t.tif", (land.values["aspect"] + 14) % 360)},
        "cover as a fraction": land.layers() | {"canopy_cover": land.write("c.tif", land.values["canopy_cover"] / 100)},
        "floating-point fuels": land.layers() | {"fuel": land.write("f.tif", land.values["fuel"] + 1e-4)},
        "a finer layer": land.layers() | {"aspect": land.write("a.tif", doubled, plot_m=15)},
        "a wider layer": land.layers() | {"aspect": land.write("w.tif", np.pad(land.values["aspect"], 3), margin=3)},
        "one layer with no CRS": land.layers() | {"fuel": land.write("n.tif", land.values["fuel"], crs=None)},
        "no CRS but the scenario's": {key: land.write(f"n{key}.tif", v, crs=None) for key, v in land.values.items()}
        | {"crs": land.CRS},
    }
    for nodata in (np.nan, -3.4e38, 255):
        holes = np.where(land.values["fuel"] == 98, nodata, land.values["fuel"])
        forms[f"nodata {nodata}"] = land.layers() | {"fuel": land.write(f"h{nodata}.tif", holes, nodata=nodata)}
    for name, form in forms.items():
        assert last_record(land.scenario(form))["digest"] == usual["digest"], name


@pytest.mark.parametrize("crs", ["EPSG:4326", "EPSG:3857", "EPSG:2230", "EPSG:5070", "ESRI:54008"])
def test_other_coordinate_systems_give_nearly_the_same_fire(land, crs):
    # The sinusoidal grid is so sheared here that its plots are laid on plots of 6.44 m.
    cell_m = 6 if crs == "ESRI:54008" else 10

    def burnt(layers, embers):
        scenario = land.scenario(layers | {"elevation_unit": "m"}, cell_m=cell_m, embers=embers)
        raster = exported(land.folder, "--scenario", scenario)["arrival_s"]
        rows, columns = np.nonzero(raster.ReadAsArray())
        middle = gdal.ApplyGeoTransform(raster.GetGeoTransform(), columns.mean(), rows.mean())
        return len(rows), osr.CoordinateTransformation(raster.GetSpatialRef(), land.crs()).TransformPoint(*middle)

    land.values["fuel"][:] = 102
    layers = {key: land.layers()[key] for key in ("fuel", "elevation", "aspect")}
    for name in layers.values():
        how = "bilinear" if name == layers["elevation"] else "near"
        gdal.Warp(str(land.folder / f"w{name}"), str(land.folder / name), dstSRS=crs, dstNodata=-1, resampleAlg=how)
    # Another grid draws other embers, so they are many, and none flies far.
    shower = dict(per_hectare=1000, least_flame_m=0.5, crosswind_m=2, farthest_m=200, delay_s=40)
    sizes = []
    for embers in (dict(per_hectare=0), shower):
        cells, middle = burnt(layers, embers)
        warped_cells, warped_middle = burnt({key: f"w{name}" for key, name in layers.items()}, embers)
        assert warped_cells == pytest.approx(cells, rel=0.05)
        assert warped_middle == pytest.approx(middle, abs=40)
        sizes.append(cells)
    assert sizes[1] > 1.2 * sizes[0], "the embers do too little to be seen"


@pytest.mark.parametrize("cell_m", [30, 20, 12, 7])
def test_a_river_of_plots_that_touch_only_at_their_corners_stops_the_fire(land, cell_m):
    rows, columns = np.indices(land.values["fuel"].shape)
    land.values["fuel"][rows + columns == 125] = 98
    scenario = land.scenario(land.layers(), cell_m=cell_m, embers={"per_hectare": 0})
    rows, columns = np.nonzero(exported(land.folder, "--scenario", scenario)["fire"].ReadAsArray())
    assert 125 <= (rows + columns + 1).max() * cell_m / 30 <= 126


def test_what_cannot_be_used_is_refused_with_the_mend(land):
    layers, fuel = land.layers(), land.values["fuel"]
    custom = land.write("custom.tif", np.where(fuel == 98, 42, fuel))
    cases = {
        "landscape.fuel: cannot read none.tif": layers | {"fuel": "none.tif"},
        "landscape.fuel: is missing": {"elevation": layers["elevation"]},
        '(42); reclassify them, or set unknown_fuel = "unburnable"': layers | {"fuel": custom},
        "use nearest neighbour": layers | {"fuel": land.write("smooth.tif", fuel + 0.4)},
        "has no coordinate system; add one": {"fuel": land.write("bare.tif", fuel, crs=None)},
        "landscape.slope: far.tif has no values under": layers | {"slope": land.write("far.tif", fuel, margin=900)},
        'set slope_unit = "degrees" or "percent"': {key: layers[key] for key in ("fuel", "slope", "aspect")},
        "could be in either unit": layers | {"elevation": land.write("tall.tif", land.values["elevation"] / 0.3048)},
        "does not agree with the elevations": layers
        | {"aspect": land.write("x.tif", (90 - land.values["aspect"]) % 360)},
        'set canopy_height_unit = "m"': layers
        | {"canopy_height": land.write("low.tif", land.values["canopy_height"] / 10)},
        "landscape.slope_unit: must be one of": layers | {"slope_unit": "radians"},
        "landscape.fuels: unknown key": layers | {"fuels": "x"},
    }
    for words, form in cases.items():
        assert words in refusal(land.scenario(form))
    assert "outside the landscape, which spans" in refusal(land.scenario(layers, point=[33.8, -17.5]))
    lenient = layers | {"fuel": custom, "unknown_fuel": "unburnable"}
    assert last_record(land.scenario(lenient)) == last_record(land.scenario(layers))


def test_the_advice_for_a_missing_crs_works_when_it_is_followed(land):
    expected = last_record(land.scenario(land.write("placed.tif", land.values["fuel"])))
    scenario = land.scenario(land.write("bare.tif", land.values["fuel"], crs=None))
    advised = refusal(scenario).split(", as in ")[1].replace("EPSG:5070", land.CRS)
    scenario.write_text(scenario.read_text().replace('landscape = "bare.tif"\n', advised))
    assert last_record(scenario) == expected


def test_an_ignition_that_lights_only_water_gets_a_warning(land):
    def warnings(**ignitions):
        result = tickgrid("reference", land.scenario(land.layers(), ticks=1, **ignitions))
        assert result.returncode == 0, result.stderr
        return [line for line in result.stderr.splitlines() if ": ignition " in line]

    [in_geojson] = warnings(point=land.lon_lat(72.5, 61.5))
    assert "ignition 1, around cell (217, 184), starts no fire" in in_geojson
    to_the_shore, in_the_lake = dict(line=[[215, 180], [240, 180]]), dict(line=[[215, 180], [222, 190]])
    [listed] = warnings(ignitions=[to_the_shore, in_the_lake])
    assert "ignition 2" in listed and "starts no fire" in listed


def test_level_ground_needs_no_aspect(land):
    for key, level in dict(elevation=500, slope=0, aspect=0).items():
        land.values[key][:, :60] = level
    usual = last_record(land.scenario(land.layers()))
    land.values["aspect"][:, :58] = -9999
    assert last_record(land.scenario(land.layers())) == usual


def test_a_time_by_another_name_is_not_ignored(land):
    scenario = land.scenario(land.layers())
    feature = json.loads((land.folder / "lit.geojson").read_text()) | {"properties": {"DateTime": "2024-08-01T14:00"}}
    (land.folder / "lit.geojson").write_text(json.dumps(feature))
    assert 'rename that to "time"' in refusal(scenario)


@pytest.mark.parametrize("geometry", [None, {"type": "MultiPolygon", "coordinates": []}])
def test_a_feature_without_a_geometry_is_warned_of(land, geometry):
    scenario = land.scenario(land.layers())
    features = [json.loads((land.folder / "lit.geojson").read_text()), {"type": "Feature", "geometry": geometry}]
    (land.folder / "lit.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    result = tickgrid("reference", scenario)
    assert result.returncode == 0, result.stderr
    assert "no geometry in 1 of its 2 features, which light nothing; the first is number 2" in result.stderr


def test_an_import_is_run_once_and_again_when_a_raster_changes(land, monkeypatch):
    scenario = land.scenario(land.layers())
    before = last_record(scenario)
    monkeypatch.setenv("TICKGRID_PYTHON", "/none")
    assert last_record(scenario) == before
    land.write("fuel.tif", np.full_like(land.values["fuel"], 1))
    assert "apt install python3-gdal" in refusal(scenario)


def test_geojson_is_lit_where_and_when_it_says(land):
    def feature(kind, coordinates, time):
        return {"type": "Feature", "properties": {"time": time}, "geometry": {"type": kind, "coordinates": coordinates}}

    ring = [land.lon_lat(*plot) for plot in [(20, 20), (40, 20), (40, 40), (20, 40), (20, 20)]]
    features = [
        feature("MultiPoint", [land.lon_lat(100.5, 70.5)], "2024-08-01T21:01:00Z"),
        feature("Polygon", [ring], "2024-08-01T14:02:00-07:00"),
    ]
    (land.folder / "lit.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    (land.folder / "weather.csv").write_text(
        "time,rh,wind_mph,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct\r\n"
        "2024-08-01 14:00-07:00,12,0,0,6,7,8,60,90\r\n2024-08-01 15:00-07:00,11,9,0,6,7,8,60,90\r\n"
    )
    land.values["fuel"][:] = 2
    settings = dict(landscape=land.layers(), ignitions="lit.geojson", weather="weather.csv", tick_s=10)
    arrival = exported(land.folder, "--scenario", write_scenario(land.folder, 13, **settings))[
        "arrival_s"
    ].ReadAsArray()
    assert arrival[70, 100] == 60
    assert (arrival[20:40, 20:40] == 120).all() and not arrival[:18].any()


def worcester(name):
    raster = gdal.Open(str(data_folder() / "worcester_vt" / f"{name}.tif"))
    return raster.ReadAsArray()


def test_flame_lengths_in_worcester_are_flammaps(tmp_path):
    """A cell that is lit directly burns as a head fire, so every row is lit."""
    names = dict(fuel="LC22_F40_230", elevation="LC20_Elev_220", slope="LC20_SlpP_220", aspect="LC20_Asp_220")
    layers = {key: str(data_folder() / "worcester_vt" / f"{name}.tif") for key, name in names.items()}
    rows = [{"line": [[0, row + 0.5], [549, row + 0.5]]} for row in range(613)]
    scenario = write_scenario(tmp_path, 1, landscape=layers, weather=FLAMMAPS_WEATHER, ignitions=rows, tick_s=1)
    flames = exported(tmp_path, "--scenario", scenario)["flame_m"]
    assert flames.GetGeoTransform() == (1833825, 30, 0, 2617605, 0, -30)
    surface = worcester("flammap/fire_type") == 1
    assert surface.sum() == 220_846
    np.testing.assert_allclose(flames.ReadAsArray()[surface] / 0.3048, worcester("flammap/FL_ft")[surface], rtol=0.01)


def test_spread_rates_in_worcester_are_flammaps(land):
    """Each pair of a fuel and a slope that occurs there gets a lane of its own, up which a fire is timed."""
    surface = worcester("flammap/fire_type") == 1
    grounds = np.stack([worcester("LC22_F40_230")[surface], worcester("LC20_SlpP_220")[surface]])
    (fuels, slopes_pct), lane_of_cell = np.unique(grounds, axis=1, return_inverse=True)
    fuel, slope = np.zeros((2, 2 * len(fuels), 2))
    fuel[::2], slope[::2] = fuels[:, None], slopes_pct[:, None]
    layers = dict(fuel=land.write("f.tif", fuel), slope=land.write("s.tif", slope), slope_unit="percent")
    scenario = write_scenario(
        land.folder,
        100,
        landscape=layers | {"aspect": land.write("a.tif", np.full_like(fuel, 270))},
        weather=FLAMMAPS_WEATHER,
        ignitions=[{"line": [[0.5, 0], [0.5, len(fuel)]]}],
        tick_s=3600,
    )
    arrival_s = exported(land.folder, "--scenario", scenario)["arrival_s"].ReadAsArray()[::2, 1]
    along_ground_m = 30 / np.cos(np.radians(np.rint(np.degrees(np.arctan(slopes_pct / 100)))))
    chains_an_hour = along_ground_m / arrival_s * 3600 / 20.1168
    np.testing.assert_allclose(chains_an_hour[lane_of_cell], worcester("flammap/ROS_ch_hr")[surface], rtol=0.01)


@pytest.mark.parametrize("layer, other", [("elevation", "canopy_height"), ("canopy_height", "elevation")])
def test_the_import_assumes_no_unit_for_gentle_land_or_tall_trees(tmp_path, layer, other):
    land = Landscape(tmp_path)
    del land.values["slope"], land.values["aspect"]
    land.values["canopy_cover"][:], land.values["canopy_height"][:] = 40, 150
    layers = land.layers() | {f"{other}_unit": "ft"}
    assert f"may be in feet; set {layer}_unit = " in refusal(land.scenario(layers))
    in_feet, metric = (last_record(land.scenario(layers | {f"{layer}_unit": unit})) for unit in ("ft", "dm"))
    assert in_feet != metric


def test_a_run_whose_files_are_now_refused_goes_on_from_its_copy(up, tmp_path):
    land = Landscape(tmp_path)
    del land.values["slope"], land.values["aspect"]
    land.values["canopy_height"][:] = 160
    layers = land.layers()
    for key, unit in dict(elevation="m", canopy_height="dm").items():
        raster = gdal.Open(str(tmp_path / layers[key]), gdal.GA_Update)
        raster.GetRasterBand(1).SetUnitType(unit)
    del raster
    expected = last_record(land.scenario(layers, ticks=20))["digest"]
    first = up(land.scenario(layers, ticks=20), 1, tick_ms=0, ticks=10)
    first.finish()
    refused = tickgrid("up", land.scenario(land.layers(), ticks=20), "--dir", first.run_dir, "--workers", 1)
    copy = first.run_dir / "scenario-copy"
    assert "names no unit" in refused.stderr and f"name {copy} as the scenario" in refused.stderr
    assert up(copy, 1, tick_ms=0, stay=True).stream(19)[-1]["digest"] == expected
