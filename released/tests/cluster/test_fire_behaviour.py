"""Crown fire, weather from rasters and stations, and barriers: from a forecaster's files to the exported fire."""

import json
import math
import zipfile
from pathlib import Path
from xml.etree import ElementTree

import numpy as np
import pytest
from cluster import tickgrid
from fires import CALM, CROWN_UNITS, Landscape, data_folder, exported, write_scenario
from osgeo import gdal, ogr
from test_landscapes import FLAMMAPS_WEATHER, last_record, refusal, worcester

pytestmark = pytest.mark.usefixtures("own_cache")

QUIET = dict(embers=dict(per_hectare=0), smoke=dict(g_per_kg=0))
LIVE = dict(mherb_pct=30, mwoody_pct=60)


def arrivals(scenario):
    return exported(scenario.parent, "--scenario", scenario)["arrival_s"].ReadAsArray()


def test_crown_fire_in_worcester_is_flammaps(tmp_path):
    """A cell that is lit directly burns as a head fire, so every row is lit."""
    names = dict(fuel="LC22_F40_230", elevation="LC20_Elev_220", slope="LC20_SlpP_220", aspect="LC20_Asp_220")
    names |= dict(canopy_cover="LC22_CC_230", canopy_height="LC22_CH_230")
    names |= dict(canopy_base_height="LC22_CBH_230", canopy_bulk_density="LC22_CBD_230")
    layers = {key: str(data_folder() / "worcester_vt" / f"{name}.tif") for key, name in names.items()}
    rows = [{"line": [[0, row + 0.5], [549, row + 0.5]]} for row in range(613)]
    settings = dict(landscape=layers, weather=FLAMMAPS_WEATHER, foliar_moisture_pct=120, ignitions=rows, tick_s=1)
    ours = exported(tmp_path, "--scenario", write_scenario(tmp_path, 1, **settings))
    types = worcester("flammap/fire_type")
    burns = (types >= 1) & (types <= 3)
    assert np.bincount(types[burns].astype(int)).tolist() == [0, 220_846, 1518, 7]
    np.testing.assert_array_equal(ours["fire_type"].ReadAsArray()[burns], types[burns])
    for field, theirs, unit in [("spread_m_min", "ROS_ch_hr", 0.33528), ("flame_m", "FL_ft", 0.3048)]:
        np.testing.assert_allclose(ours[field].ReadAsArray()[burns] / unit, worcester(f"flammap/{theirs}")[burns], 0.01)


def test_rasters_give_each_place_and_time_its_own_weather(tmp_path):
    """A river parts two fires. Each burns as it would if its own weather held everywhere."""
    land = Landscape(tmp_path)
    land.values["fuel"][56:72] = 98
    land.values["canopy_cover"][:] = 0
    keys = ["wind_m_s", "wind_from_deg", "m1_pct"]
    north, south = [(6, 270, 4), (3, 200, 6.5), (8, 300, 3)], [(2, 90, 8), (7, 120, 4), (0, 0, 5)]

    def fire(weather, tick_s=20):
        ignitions = [dict(x=70, y=25), dict(x=70, y=100)]
        settings = dict(landscape=land.layers(), weather=weather, ignitions=ignitions, tick_s=tick_s)
        return write_scenario(tmp_path, 3000 // tick_s, **settings | QUIET)

    def everywhere(lines):
        rows = [f"{n / 4},{speed},{bearing},{m1},5,6,30,60\n" for n, (speed, bearing, m1) in enumerate(lines)]
        (tmp_path / "weather.csv").write_text(f"hours_since_start,{','.join(CALM)}\n" + "".join(rows))
        return arrivals(fire("weather.csv"))

    pixels = np.where(np.arange(9)[:, None, None, None] < 4, north, south) * np.ones((1, 10, 1, 1))
    rasters = {key: land.write(f"{key}.tif", pixels.transpose(3, 2, 0, 1)[n], plot_m=480) for n, key in enumerate(keys)}
    weather = CALM | rasters | dict(band_s=900)
    both = arrivals(fire(weather))
    assert np.array_equal(both, arrivals(fire(weather, 100)))
    for rows, lines in [(np.s_[:56], north), (np.s_[72:], south)]:
        ours, expected = both[rows], everywhere(lines)[rows]
        assert np.count_nonzero(expected) > 300
        assert np.isclose(ours, expected, rtol=0.02)[(ours > 0) | (expected > 0)].mean() > 0.95

    land.write("m1_pct.tif", np.full((3, 9, 10), 0.05), plot_m=480)
    assert "write percentages" in refusal(fire(weather))
    land.write("m1_pct.tif", np.full((2, 9, 10), 5), plot_m=480)
    assert "has 2 bands, but another has 3" in refusal(fire(weather))
    land.write("m1_pct.tif", np.full((4, 10), 5), plot_m=480)
    assert "has no values over" in refusal(fire(weather))


class Winds:
    """Four bands of wind, each the same everywhere, over level fuel."""

    def __init__(self, folder):
        self.land = Landscape(folder)
        self.fuel = {"fuel": self.land.write("fuel.tif", self.land.values["fuel"])}

    def raster(self, name="speed.tif", speeds=(3, 5, 7, 9), labels=lambda band: {}, header={}, **how):
        plain = self.land.write("plain.tif", np.reshape(speeds, (-1, 1, 1)) * np.ones((9, 10)), plot_m=480)
        raster = gdal.Translate("", str(self.land.folder / plain), format="MEM")
        raster.SetMetadata(header)
        for band in range(raster.RasterCount):
            raster.GetRasterBand(band + 1).SetMetadata(labels(band))
        gdal.Translate(str(self.land.folder / name), raster, **how)
        return name

    def scenario(self, weather, **more):
        return self.land.scenario(self.fuel, ticks=30, weather=CALM | weather, tick_s=20, **QUIET | more)


def test_a_raster_of_wind_is_read_whole_and_in_the_unit_that_it_names(tmp_path):
    winds = Winds(tmp_path)

    def scenario(*name, **how):
        return winds.scenario(dict(wind_m_s=winds.raster(*name, **how), band_s=120))

    expected = last_record(scenario(labels=lambda band: dict(units="metres per second")))
    as_colours = dict(outputType=gdal.GDT_Byte, creationOptions=["PHOTOMETRIC=RGB", "ALPHA=YES"])
    assert last_record(scenario(**as_colours)) == expected
    assert '"kt"; convert it' in refusal(scenario(labels=lambda band: dict(units="kt")))
    assert "name it as wind_km_h" in refusal(scenario(labels=lambda band: dict(GRIB_UNIT="[km/hr]")))
    assert "name it as wind_mph" in refusal(scenario("wind_mph.tif"))
    assert "set wildfire.wind_height" in refusal(scenario(labels=lambda band: dict(GRIB_SHORT_NAME="2-HTGL")))
    assert "is a hurricane's" in refusal(scenario(speeds=(3, 60)))
    assert "band_s: must be a number from 60" in refusal(winds.scenario(dict(wind_m_s=winds.raster(), band_s=1)))


def test_bands_that_have_dates_hold_from_those(tmp_path):
    winds = Winds(tmp_path)
    start, minutes = "2024-08-01T12:00Z", [0, 58, 63, 66]
    expected = last_record(winds.scenario(dict(wind_m_s=winds.raster(speeds=(5, 7, 9)), band_s=180), start=start))
    header = {"NETCDF_DIM_EXTRA": "{time}", "NETCDF_DIM_time_DEF": "{4,6}", "NETCDF_DIM_time_VALUES": "{0,58,63,66}"}
    header["time#units"] = "minutes since 2024-8-1 04:00:00 -07:00"
    netcdf = winds.raster("speed.nc", labels=lambda band: dict(NETCDF_DIM_time=str(minutes[band])), header=header)
    grib = winds.raster("grib.tif", labels=lambda band: dict(GRIB_VALID_TIME=str(1722510000 + 60 * minutes[band])))
    for name in (netcdf, grib):
        assert last_record(winds.scenario(dict(wind_m_s=name), start=start)) == expected
    dated = dict(wind_m_s=netcdf)
    assert "dates of their own" in refusal(winds.scenario(dated | dict(band_s=180)))
    assert "from 2024-08-01T11:00:00Z to" in refusal(winds.scenario(dated, start="2024-08-01T10:00Z"))
    later = winds.raster("m1.tif", labels=lambda band: dict(GRIB_VALID_TIME=str(1722510000 + 3600 * band)))
    assert "has bands of other times" in refusal(winds.scenario(dated | dict(m1_pct=later)))


def test_the_import_says_when_a_forest_has_no_crowns(tmp_path):
    land = Landscape(tmp_path)

    def notes(**units):
        result = tickgrid("reference", land.scenario(land.layers() | units, ticks=1))
        assert result.returncode == 0, result.stderr
        return result.stderr

    assert "there is no crown fire" in notes()
    trees = land.values["canopy_cover"] > 0
    land.values |= dict(canopy_base_height=trees * 25, canopy_bulk_density=trees * 25)
    assert "no crown fire" not in notes(**CROWN_UNITS)
    land.values["canopy_base_height"] = trees * 2.5
    assert "set canopy_base_height_unit" in refusal(land.scenario(land.layers()))


def test_an_lcp_has_the_crowns_of_its_layers(tmp_path):
    land = Landscape(tmp_path)
    without_crowns = last_record(land.scenario(land.layers()))
    trees = land.values["canopy_cover"] > 0
    land.values |= dict(canopy_base_height=trees * 15, canopy_bulk_density=trees * 25)
    stack = str(tmp_path / land.stack("eight.tif", land.values))
    gdal.Translate(str(tmp_path / "land.lcp"), stack, format="LCP", creationOptions=["LINEAR_UNIT=METER"])
    layers = land.layers() | CROWN_UNITS
    assert last_record(land.scenario("land.lcp")) == last_record(land.scenario(layers)) != without_crowns


STREAM = """RAWS_UNITS: English
RAWS_ELEVATION: 900
Year  Mth  Day   Time    Temp     RH  HrlyPcp  WindSpd WindDir CloudCov
2024   8   1    0      86     20     0.00   12   270   0
2024   8   1    100    68     60     0.00    9   200   0
2024   8   1    200    68     60     0.01    9   200   0
"""
# By hand. The equilibria are 4.16 and 10.67%, and the rain lasts for 12 minutes.
WORKED_OUT = """time,wind_mph,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct
2024-08-01 00:00,12,270,4.3,10.9,8.5,30,60
2024-08-01 01:00,9,200,8.5,11.1,8.5,30,60
2024-08-01 02:00,9,200,14.4,11.8,8.6,30,60
"""
STATION = """# STATION: PINE
Station_ID,Date_Time,air_temp_set_1,relative_humidity_set_1,wind_speed_set_1,wind_direction_set_1,precip (mm)
,,Celsius,%,Miles/hour,Degrees,
PINE,2024-08-01T00:00:00Z,30,20,12,270,0
PINE,2024-08-01T01:00:00Z,20,60,9,200,0
PINE,2024-08-01T02:00:00Z,20,60,9,200,0.254
"""


def test_dead_fuel_moisture_is_worked_out_from_a_stream_or_a_station(tmp_path):
    def scenario(text, **beside):
        (tmp_path / "weather.txt").write_text(text)
        settings = dict(landscape=dict(generate="uniform", fuel=4, side_m=3000), ignitions=[dict(x=10, y=50)])
        return write_scenario(tmp_path, 150, weather=dict(file="weather.txt") | beside, tick_s=60, **settings | QUIET)

    expected = last_record(scenario(WORKED_OUT))
    for text in (STREAM, STREAM.replace("\n", "\r\n"), STREAM.replace("\n", "\r"), STATION):
        assert last_record(scenario(text, **LIVE)) == expected
    assert "no column mherb_pct; add it, or give that fuel's moisture" in refusal(scenario(STREAM))
    assert "line 5: rh_pct must be from 1 to 100" in refusal(scenario(STREAM.replace("60", "0.6"), **LIVE))
    assert "set wildfire.wind_height" in refusal(scenario(STREAM.replace("English", "Metric"), **LIVE))
    assert "precip_accum is not understood" in refusal(scenario(STATION.replace(" (mm)", "_accum"), **LIVE))
    assert "Total PRCP is not understood" in refusal(scenario(STATION.replace("precip (mm)", "Total PRCP"), **LIVE))
    assert "running total" in refusal(scenario(STATION.replace(",0\n", ",0.254\n"), **LIVE))
    assert "wind_speed_set_1 has no unit" in refusal(scenario(STATION.replace("Miles/hour", "knots"), **LIVE))


def test_barriers_and_ignitions_come_from_any_vector_file(tmp_path):
    land = Landscape(tmp_path)

    def save(name, geometry, **properties):
        feature = {"type": "Feature", "properties": properties, "geometry": geometry}
        (tmp_path / f"{name}.json").write_text(json.dumps(feature))
        for suffix, crs in [("shp", "EPSG:5070"), ("gpkg", land.CRS), ("shp.zip", "EPSG:3857")]:
            gdal.VectorTranslate(str(tmp_path / f"{name}.{suffix}"), str(tmp_path / f"{name}.json"), dstSRS=crs)

    def scenario(suffix, **more):
        settings = dict(ignitions=f"lit.{suffix}", barriers=f"road.{suffix}", start="2024-08-01T12:00Z")
        return land.scenario(land.layers(), **settings | QUIET | more)

    save("lit", {"type": "Point", "coordinates": land.lon_lat(40.2, 30.2)}, time_s=60)
    road = [land.lon_lat(55.1, row) for row in range(-900, 900, 50)]
    save("road", {"type": "LineString", "coordinates": road}, width_m=60)
    expected = arrivals(scenario("json"))
    assert expected[90, 120] == 60 and np.nonzero(expected)[1].max() == 161
    for suffix in ("shp", "gpkg", "shp.zip"):
        assert np.array_equal(arrivals(scenario(suffix)), expected), suffix
    assert "a point stops no fire" in refusal(scenario("shp", barriers="lit.shp"))
    whole = (tmp_path / "road.shp").read_bytes()
    (tmp_path / "road.shp").write_bytes(whole[:-40])
    assert "road.shp" in refusal(scenario("shp"))


def test_no_part_of_a_vector_file_is_dropped_or_added_in_silence(tmp_path):
    land = Landscape(tmp_path)
    fuel = {"fuel": land.write("fuel.tif", land.values["fuel"])}
    line = {"type": "LineString", "coordinates": [land.lon_lat(44.1, row) for row in (-50, 60, 200)]}

    def scenario(name, properties={}, **how):
        (tmp_path / "road.json").write_text(json.dumps(dict(type="Feature", properties=properties, geometry=line)))
        if name != "road.json":
            gdal.VectorTranslate(str(tmp_path / name), str(tmp_path / "road.json"), **how)
        return land.scenario(fuel, ticks=30, barriers=name, **QUIET)

    narrow, wide = (last_record(scenario("road.json", properties)) for properties in ({}, {"width_m": 90}))
    assert last_record(scenario("road.json", {"Width (m)": 90})) == wide != narrow
    assert 'feature 1: "width_ft" looks like its width' in refusal(scenario("road.json", {"WIDTH_FT": 300}))
    assert last_record(scenario("track.gpx", layerCreationOptions=["FORCE_GPX_TRACK=YES"])) == narrow
    assert last_record(scenario("road.gpkg", layerName="roads", dstSRS=land.CRS)) == narrow
    package = gdal.OpenEx(str(tmp_path / "road.gpkg"), gdal.OF_UPDATE)
    for table in ("gpkg_contents", "gpkg_geometry_columns"):
        package.ExecuteSQL(f"UPDATE {table} SET srs_id = 0")
    del package
    assert last_record(land.scenario(fuel, ticks=30, barriers="road.gpkg", **QUIET)) == narrow
    assert "several layers (roads, plans)" in refusal(scenario("road.gpkg", layerName="plans", accessMode="update"))
    without_table = scenario("road.shp", {"width_m": 90})
    (tmp_path / "road.dbf").unlink()
    assert "its .dbf, which has its properties, is missing" in refusal(without_table)


def test_an_ignition_in_kml_keeps_its_time(tmp_path):
    def scenario(name):
        settings = dict(landscape=dict(generate="uniform", fuel=102, side_m=3000), start="2024-08-01T14:00-07:00")
        return write_scenario(tmp_path, 20, weather=CALM, tick_s=60, ignitions=name, **settings | QUIET)

    time, point = "2024-08-01T14:10:00-07:00", {"type": "Point", "coordinates": [0.01, -0.01]}
    feature = dict(type="Feature", properties=dict(time=time, radius_m=90), geometry=point)
    (tmp_path / "lit.json").write_text(json.dumps(feature))
    expected = last_record(scenario("lit.json"))
    for name, driver in [("new.kml", "LIBKML"), ("new.kmz", "LIBKML"), ("old.kml", "KML")]:
        gdal.VectorTranslate(str(tmp_path / name), str(tmp_path / "lit.json"), format=driver)
        assert last_record(scenario(name)) == expected, name
    ElementTree.parse(tmp_path / "new.kml").write(tmp_path / "prefixed.kml")
    assert last_record(scenario("prefixed.kml")) == expected
    with zipfile.ZipFile(tmp_path / "mac.kmz", "w") as archive:
        archive.write(tmp_path / "new.kml", "doc.kml")
        archive.writestr("__MACOSX/._doc.kml", b"\0\5\x16\7")
    assert last_record(scenario("mac.kmz")) == expected

    def drawn(of_folder="", own=""):
        (tmp_path / "drawn.kml").write_text(
            f'<kml xmlns="http://www.opengis.net/kml/2.2"><Folder>{of_folder}<Placemark>{own}<ExtendedData>'
            '<Data name="radius_m"><value>90</value></Data></ExtendedData>'
            "<Point><coordinates>0.01,-0.01,0</coordinates></Point></Placemark></Folder></kml>"
        )
        return scenario("drawn.kml")

    assert last_record(drawn(own=f"<TimeStamp><when>{time}</when></TimeStamp>")) == expected
    assert last_record(drawn(of_folder=f"<TimeSpan><begin>{time}</begin></TimeSpan>")) == expected
    day = refusal(drawn(of_folder="<TimeSpan><begin>2024-08-01</begin></TimeSpan>"))
    assert 'or of its folder, is "2024-08-01", with no time of day' in day and "ignitions_time_s = 0" in day
    assert "looks like its time" in refusal(drawn(own="<description>seen at 14:10</description>"))


def test_each_hour_has_a_perimeter_of_all_that_had_burnt(tmp_path):
    land = Landscape(tmp_path)
    scenario = land.scenario(land.layers(), ticks=400, weather=CALM | dict(wind_m_s=3), start="2024-08-01T12:00Z")
    files = exported(tmp_path, "--scenario", scenario)
    arrival_s = files["arrival_s"].ReadAsArray()
    hours = json.loads((files["folder"] / "hourly_perimeters.geojson").read_text())["features"]
    assert [hour["properties"]["time"] for hour in hours] == ["2024-08-01T13:00:00Z", "2024-08-01T14:00:00Z"]
    for hour in hours:
        cells = np.count_nonzero((arrival_s > 0) & (arrival_s <= hour["properties"]["time_s"]))
        outline = ogr.CreateGeometryFromJson(json.dumps(hour["geometry"]))
        outline.AssignSpatialReference(land.crs("EPSG:4326"))
        outline.TransformTo(land.crs())
        assert math.isclose(outline.Area(), 100 * cells, rel_tol=1e-3) and hour["properties"]["area_ha"] == cells / 100


def test_a_perimeter_is_cut_at_the_antimeridian_and_only_its_holes_run_clockwise(tmp_path):
    land = Landscape(tmp_path)
    land.WEST, land.NORTH = 703_200, 5_767_000
    fuel = land.write("fuel.tif", land.values["fuel"], crs="EPSG:32660")
    settings = dict(landscape=dict(fuel=fuel, fuel_codes="us"), ignitions=[dict(x=75, y=65, radius_m=1500)])
    files = exported(tmp_path, "--scenario", write_scenario(tmp_path, 1, weather=CALM, tick_s=1, **settings))
    [feature] = json.loads((files["folder"] / "perimeter.geojson").read_text())["features"]
    polygons = feature["geometry"]["coordinates"]
    assert {round(polygon[0][0][0]) for polygon in polygons} == {-180, 180} and max(map(len, polygons)) == 2
    for polygon in polygons:
        for number, ring in enumerate(polygon):
            x, y = (np.array(ring) - ring[0]).T
            assert np.ptp(x) < 1 and (x[:-1] @ y[1:] < x[1:] @ y[:-1]) == (number > 0)


def in_chaparral(folder: Path, wind_m_s: float, **more: object) -> Path:
    settings = dict(landscape=dict(generate="uniform", fuel=4, side_m=9000), ignitions=[dict(x=100, y=150)])
    return write_scenario(folder, 480, tick_s=30, weather=CALM | dict(wind_m_s=wind_m_s), **settings | more)


def test_a_breath_of_wind_spreads_embers_little_further_than_a_calm(tmp_path: Path) -> None:
    calm, breath = (np.count_nonzero(arrivals(in_chaparral(tmp_path, wind))) for wind in (0, 0.001))
    assert calm <= breath < 1.1 * calm


def test_the_same_wind_carries_smoke_alike_at_whatever_height_it_is_given(tmp_path: Path) -> None:
    def smoke(wind_m_s: float, height: str) -> np.ndarray:
        scenario = in_chaparral(tmp_path, wind_m_s, wind_height=height, embers=dict(per_hectare=0))
        return exported(tmp_path, "--scenario", scenario)["pm25"].ReadAsArray()

    assert smoke(2 * 1.15, "10m").sum() == pytest.approx(smoke(2, "20ft").sum(), rel=0.01)
