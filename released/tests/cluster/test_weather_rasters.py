"""What a raster of weather says of itself is understood, or refused with a quotation."""

import math

import numpy as np
import pytest
from fires import CALM, Landscape, exported, write_scenario
from osgeo import gdal
from test_fire_behaviour import QUIET, Winds
from test_landscapes import last_record, refusal

pytestmark = pytest.mark.usefixtures("own_cache")

HOURS = {"units": "hours since 2024-08-01"}
REAL = gdal.ExtendedDataType.Create(gdal.GDT_Float64)


class Forecast(Winds):
    """A netCDF that is calm but for the hour from noon, when the run starts."""

    name = "wind"

    def netcdf(self, times=(11, 12, 13), clock=HOURS, labels={}, speeds=(1, 6, 1), height=None, mapped=True, **more):
        dataset = gdal.GetDriverByName("netCDF").CreateMultiDimensional(str(self.land.folder / "wind.nc"))
        root = dataset.GetRootGroup()

        def variable(name, dimensions, its_labels, number=REAL):
            array = root.CreateMDArray(name, dimensions, number)
            for key, value in its_labels.items():
                kind = gdal.ExtendedDataType.CreateString() if isinstance(value, str) else REAL
                array.CreateAttribute(key, [], kind).Write(value)
            return array

        def axis(name, values, its_labels):
            dimension = root.CreateDimension(name, None, None, len(values))
            variable(name, [dimension], its_labels).Write(np.array(values, "f8"))
            return dimension

        axes = [axis("time", times, clock)]
        axes += [axis("level", [height[0]], {"units": height[1], "positive": "up"})] if height else []
        axes += [axis("lat", [33.5, 33.75, 34], {"units": "degrees_north", "standard_name": "latitude"})]
        axes += [axis("lon", [-117.75, -117.5, -117.25], {"units": "degrees_east", "standard_name": "longitude"})]
        number = gdal.ExtendedDataType.Create(gdal.GDT_Int16)
        wind = variable(self.name, axes, {"units": "m/s"} | labels, number)
        wind.SetNoDataValueDouble(-32767)
        if mapped:
            wind.SetSpatialRef(self.land.crs("EPSG:4326"))
        wind.Write(np.repeat(np.array(speeds, "f8"), 9).reshape([one.GetSize() for one in axes]))
        return self.scenario(dict(wind_m_s="wind.nc"), start="2024-08-01T12:00Z", **more)


@pytest.fixture
def forecast(tmp_path):
    made = Forecast(tmp_path)
    made.right = last_record(made.netcdf())
    assert made.right == last_record(made.netcdf(speeds=(6, 6, 6))) != last_record(made.netcdf(speeds=(6, 1, 6)))
    return made


SOUND = {
    "THREDDS's unit": dict(clock={"units": "Hour since 2024-08-01T00:00:00Z"}),
    "no leap days": dict(times=(5099, 5100, 5101), clock={"units": "hours since 2024-01-01", "calendar": "noleap"}),
    "NCEP's Julian origin": dict(times=(17738411, 17738412, 17738413), clock={"units": "hours since 1-1-1 00:00:0.0"}),
    "packed": dict(speeds=(-17233, 32767, -17233), labels={"scale_factor": 1e-4, "add_offset": 2.7233}),
    "no grid mapping": dict(mapped=False),
    "gridMET's name": dict(labels={"standard_name": "vs"}),
    "from components": dict(labels={"long_name": "wind speed from u and v components"}),
    "a version": dict(labels={"long_name": "wind_v2"}),
    "at 20 feet": dict(height=(20, "ft")),
}


@pytest.mark.parametrize("form", SOUND)
def test_a_netcdf_is_read_as_the_cf_conventions_say(forecast, form):
    assert last_record(forecast.netcdf(**SOUND[form])) == forecast.right


def test_winds_at_ten_metres_are_reduced(forecast):
    told = last_record(forecast.netcdf(wind_height="10m"))
    assert last_record(forecast.netcdf(height=(10, "m"), wind_height="10m")) == told
    reduced = last_record(forecast.netcdf(labels={"scale_factor": 1 / 1.15}))
    assert last_record(forecast.netcdf(height=(10, "m"))) == reduced != forecast.right


def test_a_label_that_is_not_understood_is_quoted(forecast):
    for quotation, form in {
        '"months since 2024-01-01"': dict(clock={"units": "months since 2024-01-01"}),
        '"360_day"': dict(clock=HOURS | {"calendar": "360_day"}),
        "when it was issued": dict(clock=HOURS | {"standard_name": "forecast_reference_time"}),
        '"level = 80 m"': dict(height=(80, "m")),
        '"level = 850 hPa"': dict(height=(850, "hPa")),
        '"level = 10 m"': dict(height=(10, "m"), wind_height="20ft"),
        '"80 m"': dict(labels={"level": "80 m above ground"}),
        '"850 mb"': dict(labels={"level": "850 mb"}),
        '"height = 80"': dict(labels={"height": 80.0}),
        '"height = 20 m"': dict(labels={"height": 20.0, "height_units": "m"}),
        '"height = 10 ft"': dict(labels={"height": 10.0, "height_units": "ft"}),
        '"wind_speed_of_gust"': dict(labels={"standard_name": "wind_speed_of_gust"}),
        '"U wind component"': dict(labels={"long_name": "U wind component"}),
    }.items():
        assert quotation in refusal(forecast.netcdf(**form))


@pytest.mark.parametrize("key, element", [("wind_m_s", "GUST"), ("wind_m_s", "UGRD"), ("wind_from_deg", "VGRD")])
def test_a_gribs_element_must_be_the_one_that_is_wanted(tmp_path, key, element):
    winds = Winds(tmp_path)
    name = winds.raster("grib.tif", speeds=[5], labels=lambda band: dict(GRIB_ELEMENT=element))
    assert f'"{element}"' in refusal(winds.scenario({key: name}))


def test_a_south_wind_drives_the_fire_to_true_north_at_the_side_of_a_wide_landscape(tmp_path):
    land = Landscape(tmp_path)
    land.WEST, land.NORTH, x, y = 200_000, 7_200_000, 19_900, 180
    fuel = {"fuel": land.write("fuel.tif", np.full((200, 20_000), 102, "i2")), "fuel_codes": "us"}
    weather = CALM | dict(wind_m_s=11, wind_from_deg=180)
    scenario = write_scenario(
        tmp_path, 70, landscape=fuel, weather=weather, ignitions=[dict(x=x, y=y)], tick_s=60, **QUIET
    )
    rows, columns = np.nonzero(exported(tmp_path, "--scenario", scenario)["arrival_s"].ReadAsArray())
    (lon, lat), (to_lon, to_lat) = land.lon_lat(x, y), land.lon_lat(columns.mean(), rows.mean())
    assert y - rows.mean() > 30
    assert abs(math.degrees(math.atan2((to_lon - lon) * math.cos(math.radians(lat)), to_lat - lat))) < 1.5


def test_a_year_is_no_height_and_a_component_no_version(forecast: Forecast) -> None:
    forecast.name = "ws_2024"
    assert last_record(forecast.netcdf()) == forecast.right
    forecast.name = "V2"
    assert "a component of the wind" in refusal(forecast.netcdf())
