"""Files with the labels of real producers give the fire of clean ones, and so does following a refusal's advice."""

import json
import math
import re

import numpy as np
import pytest
from fires import CALM, CROWN_UNITS, Landscape, exported
from osgeo import gdal, osr
from test_fire_behaviour import QUIET
from test_landscapes import last_record, refusal
from test_weather_files import LITTER, fire, station
from test_weather_files import refusal as refusal_of_table
from test_weather_rasters import Forecast
from test_weather_tables import LIVE, beside

pytestmark = pytest.mark.usefixtures("own_cache")

MOISTURES = {key: value for key, value in CALM.items() if key.endswith("_pct")}
HRRR = "+proj=lcc +lat_0=38.5 +lon_0=-97.5 +lat_1=38.5 +lat_2=38.5 +R=6371229"
WDIR, WIND, UGRD, VGRD, GUST = 0, 1, 2, 3, 22


class Producer(Forecast):
    """Its wind at noon is 6 m/s at 10 m, from 240 degrees."""

    EAST, NORTH = 6 * math.sin(math.radians(60)), 6 * math.cos(math.radians(60))

    def of(self, **weather):
        settings = dict(weather=MOISTURES | weather, start="2024-08-01T12:00Z", tick_s=20)
        return self.land.scenario(self.fuel, ticks=60, **QUIET | settings)

    def is_right(self, **weather):
        def shape(scenario):
            return exported(self.land.folder, "--scenario", scenario)["arrival_s"].ReadAsArray() > 0

        got, right = shape(self.of(**weather)), shape(self.of(wind_m_s=6 / 1.15, wind_from_deg=240))
        return (got & right).sum() > 0.97 * (got | right).sum()

    def grib(self, name, hour, *fields, follows_grid=False):
        """Each field is its parameter, its height, its value, and whether that is the hour's greatest."""
        path, crs = self.land.folder / name, self.land.crs(HRRR)
        x, y, _ = osr.CoordinateTransformation(self.land.crs(), crs).TransformPoint(self.land.WEST, self.land.NORTH)
        for parameter, height, value, is_maximum in fields:
            field = gdal.GetDriverByName("MEM").Create("", 9, 9, 1, gdal.GDT_Float32)
            field.SetGeoTransform((x - 12_000, 3000, 0, y + 12_000, 0, -3000))
            field.SetSpatialRef(crs)
            field.GetRasterBand(1).Fill(value)
            values = f"2 {parameter} 2 0 83 0 0 1 {hour - 10 - is_maximum} 103 0 {height} 255 0 0"
            values += f" 2024 8 1 {hour} 0 0 1 0 2 2 1 1 255 0" * is_maximum
            options = ["DISCIPLINE=0", "IDS=CENTER=7 REF_TIME=2024-08-01T10:00:00Z", f"PDS_PDTN={8 * is_maximum}"]
            options += [f"PDS_TEMPLATE_ASSEMBLED_VALUES={values}", f"APPEND_SUBDATASET={path.exists()}"]
            gdal.GetDriverByName("GRIB").CreateCopy(str(path), field, options=options)
        data, at = bytearray(path.read_bytes()), 16
        while data[at + 4] != 3:
            at += int.from_bytes(data[at : at + 4], "big")
        data[at + 46] = data[at + 46] & ~8 | 8 * follows_grid
        path.write_bytes(data)
        return name

    def hrrr(self, hour, factor):
        # NCEP's own formula: the grid's north is turned by the cone's constant times the difference in longitude.
        turn = math.sin(math.radians(38.5)) * math.radians(self.land.lon_lat(75, 65)[0] + 97.5)
        u = factor * (self.EAST * math.cos(turn) - self.NORTH * math.sin(turn))
        v = factor * (self.EAST * math.sin(turn) + self.NORTH * math.cos(turn))
        fields = [(GUST, 10, 14, 0), (UGRD, 80, 9, 0), (VGRD, 80, 9, 0), (UGRD, 10, u, 0), (VGRD, 10, v, 0)]
        return self.grib(f"hrrr.t10z.wrfsfcf{hour - 10:02}.grib2", hour, *fields, (WIND, 10, 9, 1), follows_grid=True)

    def era5(self, name, value):
        self.name = f"{name}10"
        labels = dict(units="m s**-1", standard_name="unknown", GRIB_stepType="instant", scale_factor=value / 6)
        clock = dict(units="seconds since 1970-01-01", calendar="proleptic_gregorian", standard_name="time")
        labels |= dict(long_name=f"10 metre {name.upper()} wind component")
        self.netcdf([1722510000 + 3600 * hour for hour in range(3)], clock, labels, mapped=False)
        return (self.land.folder / "wind.nc").rename(self.land.folder / f"{name}.nc").name


@pytest.fixture
def producer(tmp_path):
    return Producer(tmp_path)


def test_hrrrs_files_need_no_setting(producer):
    assert producer.is_right(wind=[producer.hrrr(13, 0.2), producer.hrrr(11, 0.2), producer.hrrr(12, 1)])


def test_hrrrs_hourly_maximum_is_not_the_wind(producer):
    hrrr = producer.hrrr(12, 1)
    said = refusal(producer.of(wind_m_s=f"vrt://{hrrr}?bands=6", wind_from_deg=240))
    assert "the maximum over a period" in said and 'wind = "FILE"' in said
    assert "no bands of" in refusal(producer.of(wind=f"vrt://{hrrr}?bands=1,6"))
    assert producer.is_right(wind=hrrr)


@pytest.mark.parametrize("copy", ["copy.tif", "copy.grib2"])
def test_a_copy_of_hrrrs_components_asks_for_their_north(producer, tmp_path, copy):
    gdal.Translate(str(tmp_path / copy), str(tmp_path / producer.hrrr(12, 1)))
    assert 'set wind_north = "grid"' in refusal(producer.of(wind=copy))
    assert producer.is_right(wind=copy, wind_north="grid")
    assert not producer.is_right(wind=copy, wind_north="true")


def test_hrrrs_components_are_not_eastward_because_cfgrib_says_so(producer, tmp_path):
    hrrr = str(tmp_path / producer.hrrr(12, 1))
    for band, name, code in [(4, "u10", "eastward_wind"), (5, "v10", "northward_wind")]:
        field = gdal.Translate("", hrrr, format="MEM", bandList=[band])
        labels = dict(NETCDF_VARNAME=name, standard_name=code, units="m s**-1", GRIB_gridType="lambert")
        field.GetRasterBand(1).SetMetadata(labels | dict(GRIB_uvRelativeToGrid="1"))
        gdal.Translate(str(tmp_path / f"{name}.nc"), field)
    assert 'set wind_north = "grid"' in refusal(producer.of(wind=["u10.nc", "v10.nc"]))
    assert producer.is_right(wind=["u10.nc", "v10.nc"], wind_north="grid")


def test_an_hour_that_lacks_any_of_its_wind_is_refused(producer):
    hours = [producer.hrrr(11, 0.2), producer.grib("part.grib2", 12, (GUST, 10, 14, 0)), producer.hrrr(13, 0.2)]
    assert "part.grib2 lacks the wind" in refusal(producer.of(wind=hours))
    halves = [
        producer.grib(f"{hour}.grib2", hour, (half, 10, 4, 0), follows_grid=True)
        for hour, half in [(12, UGRD), (11, VGRD)]
    ]
    assert "only one half of the wind at 2024-08-01 11:00" in refusal(producer.of(wind=halves))


def test_ndfds_files_need_no_setting(producer):
    for hour, speed in [(11, 1), (12, 6), (15, 1)]:
        speeds, directions = (
            producer.grib(f"ds.{name}.bin", hour, field)
            for name, field in [("wspd", (WIND, 10, speed, 0)), ("wdir", (WDIR, 10, 240, 0))]
        )
    assert producer.is_right(wind=[speeds, directions])
    assert producer.is_right(wind_m_s=speeds, wind_from_deg=directions)


def test_era5s_files_need_no_setting(producer):
    u, v = producer.era5("u", producer.EAST), producer.era5("v", producer.NORTH)
    assert 'as in wind = ["u.nc", "v.nc"]' in refusal(producer.of(wind_m_s=u, wind_from_deg=240))
    assert "list the files that have them" in refusal(producer.of(wind=u))
    assert producer.is_right(wind=[u, v])


@pytest.mark.parametrize("name", ["10m_wind_speed", "wind_speed_10m", "si10"])
def test_a_height_in_a_name_counts_in_a_copy_too(producer, tmp_path, name):
    producer.name = name
    producer.netcdf(labels=dict(standard_name="unknown"))
    gdal.Translate(str(tmp_path / "copy.tif"), str(tmp_path / "wind.nc"))
    for path in ("wind.nc", "copy.tif"):
        assert producer.is_right(wind_m_s=path, wind_from_deg=240)


@pytest.mark.parametrize(
    "labels",
    [dict(long_name="Windgeschwindigkeit"), dict(long_name="wind speed anomaly"), dict(standard_name="viento")],
    ids=str,
)
def test_a_label_that_is_not_in_the_table_is_refused_until_it_is_vouched_for(producer, labels):
    producer.netcdf(labels=labels, height=(10, "m"))
    weather = dict(wind_m_s="wind.nc", wind_from_deg=240)
    [advice] = re.findall(r"set ignore_labels = (\[.*\])", refusal(producer.of(**weather)))
    assert producer.is_right(**weather, ignore_labels=json.loads(advice))


def test_a_mean_of_ten_minutes_is_no_minimum(producer):
    producer.netcdf(labels=dict(long_name="10-min mean wind speed"), height=(10, "m"))
    assert producer.is_right(wind_m_s="wind.nc", wind_from_deg=240)


@pytest.mark.parametrize(
    "label, value",
    [
        ("cell_methods", "area: mean time: standard_deviation"),
        ("GRIB_stepType", "max"),
        ("Grib_Statistical_Interval_Type", "Maximum"),
        ("long_name", "Daily maximum wind speed"),
    ],
)
def test_no_statistic_is_taken_for_the_wind(producer, label, value):
    assert f'"{value}"' in refusal(producer.netcdf(labels={label: value}))


# Each is its lines above the readings, one reading of 30 C, 20%, 2 mm of rain and 10 knots from 270, and its height.
TABLES = {
    "FEMS": (
        "StationName,DateTime,Temperature(F),RelativeHumidity(%),Precipitation(mm),WindSpeed(kph),"
        "WindAzimuth(degrees),GustSpeed(kph),GustAzimuth(degrees)",
        "PINE,2024-08-01T{}:00:00Z,86,20,2,18.52,270,40,250",
        None,
    ),
    "Synoptic": (
        "# STATION: PINC1\nStation_ID,Date_Time,air_temp_set_1,relative_humidity_set_1,wind_speed_set_1,"
        "wind_direction_set_1,wind_gust_set_1,precip_accum_set_1\n,,Celsius,%,knots,Degrees,knots,Millimeters",
        "PINC1,2024-08-01T{}:00:00Z,30,20,10,270,22,{total}",
        None,
    ),
    "Environment Canada": (
        '"Climate ID","Date/Time (LST)","Year","Month","Day","Time (LST)","Temp (°C)","Temp Flag","Rel Hum (%)",'
        '"Precip. Amount (mm)","Wind Dir (10s deg)","Wind Dir Flag","Wind Spd (km/h)","Wind Chill"',
        '"1163781","2024-08-01 {0}:00","2024","08","01","{0}:00","30","","20","2","27","","18.52",""',
        "10m",
    ),
    "Open-Meteo": (
        "latitude,longitude,elevation,utc_offset_seconds,timezone\n33.8,-117.5,400,0,GMT\n\ntime,temperature_2m (°C),"
        "relative_humidity_2m (%),precipitation (mm),wind_speed_10m (km/h),wind_direction_10m (°),wind_gusts_10m (km/h)",
        "2024-08-01T{}:00,30,20,2,18.52,270,40",
        "10m",
    ),
    "an airport": ("station,valid,tmpf,relh,drct,sknt,p01i", "RAL,2024-08-01 {}:00,86,20,270,10,0.07874", "10m"),
}


@pytest.mark.parametrize("name", TABLES)
def test_a_producers_table_needs_only_the_live_moistures(tmp_path, name):
    def after(headings, line, **more):
        lines = [line.format(hour, total=600 + 2 * hour) for hour in (10, 11, 12)]
        (tmp_path / "pine.csv").write_text("\n".join([headings, *lines]))
        return fire(tmp_path, dict(file="pine.csv") | LIVE, **LITTER, **more)["totals"]["burnt_cells"]

    headings, line, height = TABLES[name]
    clean = "time,temp_c,rh_pct,rain_since_last_mm,wind_km_h,wind_from_deg", "2024-08-01 {}:00,30,20,2,18.52,270"
    assert after(headings, line) == pytest.approx(after(*clean, wind_height=height or "20ft"), rel=0.01)


def test_tens_of_degrees_are_not_taken_for_degrees(tmp_path):
    def series(heading, form):
        lines = [f"2024-08-01T1{n}:00Z,5,{form.format(tens)}" for n, tens in enumerate([27, 26, 28, 24])]
        return beside(tmp_path, f"time,wind_m_s,{heading}", *lines)

    right = fire(tmp_path, series("wind_from_deg", "{}0"))
    assert "give it the heading wind_from_tens_deg" in refusal_of_table(tmp_path, series("wind_from_deg", "{}"))
    assert fire(tmp_path, series("wind_from_tens_deg", "{}")) == right
    assert fire(tmp_path, series("wind_from_deg", "{}.0")) != right


@pytest.mark.parametrize("heading, speed", [("wind_m_s", 5.1), ("wind_km_h", 19), ("wind_mph", 12)])
def test_a_column_of_knots_must_agree_with_another_of_the_speed(tmp_path, heading, speed):
    def with_knots(knots):
        return beside(tmp_path, f"time,{heading},wind_knots,wind_from_deg", f"2024-08-01T10:00Z,{speed},{knots},270")

    assert fire(tmp_path, with_knots(10))["totals"]["burnt_cells"] > 0
    assert "keep one of the columns" in refusal_of_table(tmp_path, with_knots(20))


@pytest.mark.parametrize("heading", ["PET_mm", "ET0 (mm)"])
def test_evaporation_is_no_rain(tmp_path, heading):
    assert fire(tmp_path, station(tmp_path, heading, 4 * [1])) == fire(tmp_path, station(tmp_path, "rain_mm", 4 * [0]))


@pytest.mark.parametrize("hour, totals", [(2.5, [0, 1, 1.5]), (2, [0, 1, 1.5]), (2, [1, 0, 1.5])], ids=str)
def test_the_hour_of_a_reset_shows_one_that_more_rain_hides(tmp_path, hour, totals):
    def after(heading, rain, **more):
        return fire(tmp_path, station(tmp_path, heading, rain) | more, **LITTER, start="2024-08-01T12:00-07:00")

    right = after("rain_since_last_mm", [0, totals[1], 1.5] + 9 * [0])
    assert after("rain_so_far_mm", totals + 9 * [1.5], rain_reset_hour=hour) == right


def test_a_reset_on_one_day_shows_that_rain_may_hide_anothers(tmp_path):
    def totals(next_day):
        return station(tmp_path, "rain_so_far_mm", [0, 2, 0] + 22 * [0] + [1] + 9 * [next_day])

    assert "line 28: rain_so_far_mm may have been reset unseen" in refusal_of_table(tmp_path, totals(1.5), **LITTER)
    assert fire(tmp_path, totals(1), **LITTER)


@pytest.mark.parametrize("name, more_m", [("my_slpd.tif", 0), ("LC20_SlpD_220.tif", 4500)])
def test_a_name_vouches_for_metres_only_if_it_and_the_land_can_be_landfires(tmp_path, name, more_m):
    land = Landscape(tmp_path)
    layers = dict(fuel=land.write("fuel.tif", land.values["fuel"]), slope=land.write(name, land.values["slope"]))
    layers["elevation"] = land.write("elevation.tif", land.values["elevation"] + more_m)
    assert 'set elevation_unit = "m" or "ft"' in refusal(land.scenario(layers))


@pytest.mark.parametrize("key", ["canopy_cover", "canopy_height", "slope"])
def test_each_layer_must_cover_the_fuel(tmp_path, key):
    land = Landscape(tmp_path)
    right = last_record(land.scenario(land.layers(), ticks=10))
    assert "since it ends short of it" in refusal(
        land.scenario(land.layers() | {key: land.write("part.tif", land.values[key][:, :145])})
    )
    assert (
        last_record(land.scenario(land.layers() | {key: land.write("part.tif", land.values[key][:, :149])}, ticks=10))
        == right
    )


def test_a_gap_in_the_canopy_is_treeless_only_if_no_zero_says_that(tmp_path):
    land = Landscape(tmp_path)
    right, cover = last_record(land.scenario(land.layers(), ticks=10)), land.values["canopy_cover"]

    def without(gap):
        return land.scenario(
            land.layers() | {"canopy_cover": land.write("gaps.tif", np.where(gap, -9999, cover))}, ticks=10
        )

    assert last_record(without(cover == 0)) == right
    assert "fill them, with 0 where there are no trees" in refusal(without(np.arange(150) > 12))


@pytest.mark.parametrize("key", ["canopy_height", "canopy_base_height", "canopy_bulk_density"])
def test_a_gap_among_the_trees_is_refused_if_open_land_has_zeros(tmp_path, key):
    land = Landscape(tmp_path)
    trees = land.values["canopy_cover"] > 0
    land.values |= dict(canopy_base_height=trees * 5, canopy_bulk_density=trees * 25)
    land.values[key] = np.where(np.arange(150) < 60, -9999, land.values[key])
    assert "fill them, with 0 where there are no trees" in refusal(land.scenario(land.layers() | CROWN_UNITS))


def test_landfires_trees_do_not_vouch_for_slopes_from_a_users_own_feet(tmp_path):
    land = Landscape(tmp_path)
    layers = land.layers()
    gdal.DEMProcessing(str(tmp_path / "slope.tif"), str(tmp_path / "elevation.tif"), "slope", computeEdges=True)
    assert 'set elevation_unit = "m" or "ft"' in refusal(land.scenario(layers))


def test_gentle_slopes_that_were_made_from_feet_are_refused_even_with_their_unit(tmp_path):
    land = Landscape(tmp_path)
    feet = land.values["elevation"] / 4 / 0.3048
    too_steep_deg = np.degrees(np.arctan(np.hypot(*np.gradient(feet, 30))))
    layers = dict(fuel=land.values["fuel"], elevation=feet, slope=too_steep_deg)
    landscape = {key: land.write(f"{key}.tif", values) for key, values in layers.items()} | dict(slope_unit="degrees")
    assert "set elevation_unit" in refusal(land.scenario(landscape))
    land.write("slope.tif", 1.3 * too_steep_deg)  # as from finer elevations
    assert "leave it out" in refusal(land.scenario(landscape | dict(elevation_unit="ft")))


def test_slopes_that_were_made_from_feet_do_not_prove_metres(tmp_path):
    land = Landscape(tmp_path)
    layers = {key: land.write(f"{key}.tif", land.values[key]) for key in ("fuel", "elevation", "slope")}
    for more in ({}, dict(slope_unit="degrees")):
        assert 'set elevation_unit = "m" or "ft"' in refusal(land.scenario(layers | more))
        assert "slope" in refusal(land.scenario(layers | dict(elevation_unit="ft") | more))
    assert "leave it out" in refusal(land.scenario(layers | dict(elevation_unit="ft", slope_unit="degrees")))
    assert last_record(land.scenario(layers | dict(elevation_unit="m"), ticks=10))["totals"]["burnt_cells"] > 0


@pytest.mark.parametrize("whole", [np.rint, np.floor, np.asarray])
def test_feet_that_were_whole_metres_do_not_pass_beside_landfires_trees(tmp_path, whole):
    land = Landscape(tmp_path)
    land.values["elevation"] = feet = whole(np.rint(land.values["elevation"] / 4) / 0.3048)
    land.values["slope"] = np.rint(np.degrees(np.arctan(np.hypot(*np.gradient(feet, 30)))))
    assert 'set elevation_unit = "m" or "ft"' in refusal(land.scenario(land.layers()))


AS_IF = {
    "rain beside precipitation": (
        "time,temperature_2m (°C),relative_humidity_2m (%),rain (mm),precipitation (mm),wind_speed_10m (km/h),"
        "wind_direction_10m (°)",
        "2024-08-01T{}:00,30,20,0,2,18.52,270",
        "Open-Meteo",
    ),
    "a trace": (TABLES["an airport"][0], "RAL,2024-08-01 {}:00,86,20,270,10,T", ("T", "0")),
    "no gauge": (
        TABLES["Environment Canada"][0] + ',"Precip. Amount Flag"',
        TABLES["Environment Canada"][1].replace('"20","2"', '"20",""') + ',""',
        ('"20",""', '"20","0"'),
    ),
    "times without colons": (TABLES["an airport"][0], "RAL,20240801T{}0000,86,20,270,10,0.07874", "an airport"),
}


@pytest.mark.parametrize("name", AS_IF)
def test_a_rarer_form_of_a_producers_table_gives_the_usual_ones_fire(tmp_path, name):
    def after(headings, line):
        (tmp_path / "pine.csv").write_text("\n".join([headings, *map(line.format, (10, 11, 12))]))
        return fire(tmp_path, dict(file="pine.csv") | LIVE, **LITTER)

    headings, line, usual = AS_IF[name]
    assert after(headings, line) == after(*(TABLES[usual][:2] if usual in TABLES else (headings, line.replace(*usual))))
