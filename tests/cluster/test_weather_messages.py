"""Each message of a raster says where and when it is. That is read, or the file is refused, on both routes."""

import math
import subprocess

import netCDF4
import numpy as np
import pytest
from cluster import tickgrid
from fires import CALM, Landscape
from osgeo import gdal, osr
from test_fire_behaviour import QUIET
from test_new_weather import settings_file, snapshot_of
from test_producers import GUST, HRRR, MOISTURES, UGRD, VGRD, WDIR, WIND

pytestmark = pytest.mark.usefixtures("own_cache")

SPHERE = "+proj=longlat +R=6371229"
LAEA = "+proj=laea +lat_0=38.5 +lon_0=-97.5 +R=6371229"
ALBERS = "+proj=aea +lat_0=23 +lon_0=-96 +lat_1=29.5 +lat_2=45.5 +R=6371229"
ROTATED = "+proj=ob_tran +o_proj=longlat +lon_0=-92.403 +o_lon_p=0 +o_lat_p=31.758 +R=6371229"
WEST_WIND, OTHER_WIND = (6, 0), (0, 1)


class Files:
    """From noon, when the run starts, each has a wind of 6 m/s at 10 m from the west."""

    def __init__(self, folder):
        self.folder, self.land = folder, Landscape(folder)
        self.fuel = {"fuel": self.land.write("fuel.tif", np.full((130, 150), 102))}

    def scenario(self, weather, **more):
        lit = dict(ignitions=[dict(x=40, y=65, time_s=60)], start="2024-08-01T12:00Z", cell_m=30, tick_s=60)
        return self.land.scenario(self.fuel, ticks=40, weather=MOISTURES | weather, **QUIET | lit | more)

    def burnt(self, *words):
        done = tickgrid(*words, "--out", self.folder / "out")
        assert done.returncode in (0, 2), done.stderr
        return done.stderr if done.returncode else gdal.Open(str(self.folder / "out/arrival_s.tif")).ReadAsArray() > 0

    def on_both_routes(self, weather, **more):
        snapshot = snapshot_of(self.scenario(CALM, **more), 1)
        yield self.burnt(
            "forecast", "--from", snapshot, "--ticks=40", "--weather", settings_file(self.folder, **weather)
        )
        if not more:
            yield self.burnt("export", "--scenario", self.scenario(weather))

    def at(self, system, step=0):
        lon, lat = self.land.lon_lat(75, 65)
        return osr.CoordinateTransformation(self.land.crs(SPHERE), self.land.crs(system)).TransformPoint(
            lon + step, lat
        )

    def along(self, system):
        (x, y, _), (east_x, east_y, _) = self.at(system), self.at(system, 0.001)
        turn = math.atan2(east_y - y, (east_x - x) * (math.cos(math.radians(y)) if system == ROTATED else 1))
        return 6 * math.cos(turn), 6 * math.sin(turn)

    def message(self, parameter, value, flagged=False, hour=12, mean_h=0, system=HRRR, east_m=0):
        x, y, _ = self.at(system)
        field = gdal.GetDriverByName("MEM").Create("", 9, 9, 1, gdal.GDT_Float32)
        field.SetGeoTransform((x - 13_500 + east_m, 3000, 0, y + 13_500, 0, -3000))
        field.SetSpatialRef(self.land.crs(system))
        field.GetRasterBand(1).Fill(value)
        product = f"2 {parameter} 2 0 83 0 0 1 {hour - mean_h} 103 0 10 255 0 0"
        product += f" 2024 8 1 {hour} 0 0 1 0 0 2 1 {mean_h} 255 0" * bool(mean_h)
        options = ["DISCIPLINE=0", "IDS=CENTER=7 REF_TIME=2024-08-01T00:00:00Z", f"PDS_PDTN={8 * bool(mean_h)}"]
        options.append(f"PDS_TEMPLATE_ASSEMBLED_VALUES={product}")
        gdal.GetDriverByName("GRIB").CreateCopy(str(self.folder / "one.grib2"), field, options=options)
        data = bytearray((self.folder / "one.grib2").read_bytes())
        del data[37:42]  # The empty section that marks GDAL's copies.
        data[8:16], flags = len(data).to_bytes(8, "big"), 37 + (54 if system == LAEA else 46)
        data[flags] = data[flags] & ~8 | 8 * flagged
        return data

    def wind(self, components=WEST_WIND, **how):
        return b"".join(self.message(half, value, **how) for half, value in zip((UGRD, VGRD), components))

    def flagged(self, system):
        return self.wind(self.along(system), flagged=True, system=system)

    def grib(self, *messages, index=None, **keys):
        (self.folder / "wind.grib2").write_bytes(b"".join(messages))
        if index:
            (self.folder / "wind.grib2.idx").write_text(index)
        return dict(wind="wind.grib2") | keys

    def after_yesterdays(self):
        """A GIS has looked at an earlier file of that name."""
        self.grib(self.wind(OTHER_WIND, hour=2), self.wind(OTHER_WIND, hour=3))
        subprocess.run(["gdalinfo", "-stats", self.folder / "wind.grib2"], capture_output=True, check=True)
        return self.grib(self.wind(OTHER_WIND, hour=11), self.wind())

    def netcdf(self, hours=(11, 12, 13), labels={}, clock={}, bounds=None, lead=None, system=SPHERE, t="time"):
        x, y, _ = self.at(system)
        with netCDF4.Dataset(self.folder / "wind.nc", "w") as file:

            def variable(name, axes, values, **its_labels):
                file.createVariable(name, "f8", axes).setncatts(its_labels)
                file[name][...] = values

            for name, size in {t: 3, "y": 3, "x": 3, "two": 2}.items():
                file.createDimension(name, size)
            clock = clock | (dict(bounds="time_bnds") if bounds else {})
            variable(t, t, hours, units="hours since 2024-08-01", **clock)
            for axis, middle, name, side in [("y", y, "latitude", "north"), ("x", x, "longitude", "east")]:
                names = dict(standard_name=f"grid_{name}", units="degrees")
                names = names if system == ROTATED else dict(standard_name=name, units=f"degrees_{side}")
                variable(axis, axis, middle + np.arange(-1, 2) / 4, axis=axis.upper(), **names)
            if bounds:
                variable("time_bnds", (t, "two"), np.add.outer(hours, bounds))
            if lead:
                variable("step", (t,) if np.ndim(lead) else (), lead, units="hours")
                labels = labels | dict(coordinates="step")
            if system == ROTATED:
                pole = dict(grid_north_pole_latitude=31.758, grid_north_pole_longitude=87.597, earth_radius=6371229.0)
                variable("pole", (), 0, grid_mapping_name="rotated_latitude_longitude", **pole)
                labels = labels | dict(grid_mapping="pole")
            for name, code, *values in zip(("u10", "v10"), "xy", OTHER_WIND, self.along(system), OTHER_WIND):
                own = dict(units="m s-1", standard_name=f"{code}_wind") | labels
                variable(name, (t, "y", "x"), np.reshape(values, (3, 1, 1)) * np.ones((3, 3)), **own)
        return dict(wind="wind.nc")

    def means(self, axes=("time", "two"), first_hour=11, **labels):
        weather = self.netcdf((12, 13, 14), MEAN, clock=dict(bounds="ends"))
        with netCDF4.Dataset(self.folder / "wind.nc", "a") as file:
            ends = first_hour + np.add.outer(range(3), range(2))
            file.createVariable("ends", "f8", axes).setncatts(labels)
            file["ends"][...] = ends if axes[0] == "time" else ends.T[::-1]
        return weather

    def with_bare_lead(self, labels={}):
        weather = self.netcdf((9, 10, 11), labels)
        with netCDF4.Dataset(self.folder / "wind.nc", "a") as file:
            file.createVariable("step", "f8", ())[...] = 2
        return weather

    def geotiff(self, *names, tags={}, **keys):
        speeds = np.reshape([1, 6 / 1.15, 1], (3, 1, 1)) * np.ones((9, 10))
        self.land.write("speed.tif", speeds, plot_m=480, descriptions=names)
        raster = gdal.Open(str(self.folder / "speed.tif"), gdal.GA_Update)
        for band in range(3):
            raster.GetRasterBand(band + 1).SetMetadata({key: text.format(11 + band) for key, text in tags.items()})
        return dict(wind_m_s="speed.tif", wind_from_deg="W") | keys


def hourly(form):
    return [form.format(hour) for hour in (11, 12, 13)]


MEAN = dict(cell_methods="time: mean")
READ = {
    "means in GRIB": lambda f: f.grib(
        *(f.wind(wind, hour=hour, mean_h=3) for hour, wind in [(12, OTHER_WIND), (15, WEST_WIND), (18, OTHER_WIND)])
    ),
    "means dated by their ends": lambda f: f.netcdf((12, 13, 14), MEAN, bounds=(-1, 0)),
    "means dated by their middles": lambda f: f.netcdf((11.5, 12.5, 13.5), MEAN, bounds=(-0.5, 0.5)),
    "means over an axis of any name": lambda f: f.netcdf(
        (12, 13, 14), dict(cell_methods="t: mean"), bounds=(-1, 0), t="t"
    ),
    "bounds in units of their own": lambda f: f.means(first_hour=0, units="hours since 2024-08-01 11:00"),
    "bounds with their axes swapped": lambda f: f.means(("two", "time")),
    "moments with bounds": lambda f: f.netcdf(labels=dict(cell_methods="time: point"), bounds=(-1, 0)),
    "bounds with no method": lambda f: f.netcdf(bounds=(-1, 0)),
    "leads from one issue": lambda f: f.netcdf(lead=[1, 2, 3]),
    "a lead from each issue": lambda f: f.netcdf((9, 10, 11), clock=dict(long_name="initial time"), lead=2),
    "a rotated pole": lambda f: f.netcdf(system=ROTATED),
    "a flag after a message with none": lambda f: f.grib(f.message(GUST, 9), f.flagged(HRRR)),
    "no flag after a message with one": lambda f: f.grib(f.message(GUST, 9, True), f.wind()),
    "Lambert's azimuthal grid": lambda f: f.grib(f.flagged(LAEA)),
    "Albers's grid": lambda f: f.grib(f.flagged(ALBERS)),
    "bulletins": lambda f: f.grib(b"****0000000000****\nYEUZ98 KWBN\r\r\n".join([f.message(GUST, 9), f.flagged(HRRR)])),
    "true directions": lambda f: f.grib(f.message(WIND, 6, True), f.message(WDIR, 270, True), wind_north="true"),
    "a stale index": lambda f: f.grib(f.wind(), index="1:0:d=2024080100:REFC:entire atmosphere:anl:\n"),
    "stale statistics": Files.after_yesterdays,
    "times in names": lambda f: f.geotiff(*hourly("wind speed 2024-08-01 {}:00 UTC")),
    "times with a zone": lambda f: f.geotiff(*(f"wind speed 2024-08-01 0{hour}:00-07:00" for hour in (4, 5, 6))),
    "times in tags": lambda f: f.geotiff(tags=dict(valid_time="2024-08-01T{}:00:00Z")),
    "valid times beside leads": lambda f: f.geotiff(tags=dict(valid_time="2024-08-01T{}:00Z", forecast_hour="6")),
}
REFUSED = {
    '"1722535211" in band 1': lambda f: f.geotiff(*hourly("17225352{}"), band_s=3600),
    "beside a time that is ignored": lambda f: f.geotiff(
        *hourly("2024-08-01T{}:00Z"), tags=dict(DATE="2024-07-31"), ignore_labels=["DATE=2024-07-31"], band_s=3600
    ),
    '"forecast_hour" in band 1': lambda f: f.netcdf((9, 10, 11), dict(forecast_hour=2)),
    '"step" in band 1': Files.with_bare_lead,
    "so its time may be that of issue": lambda f: f.with_bare_lead(dict(coordinates="step")),
    "does not say over which period": lambda f: f.netcdf(labels=MEAN),
    "its times may be those of issue": lambda f: f.netcdf((9, 10, 11), lead=2),
    "which way its components point": lambda f: f.netcdf(labels=dict(standard_name="unknown"), system=ROTATED),
    'set wind_north = "true" or "grid"': lambda f: f.grib(f.message(WIND, 6, True), f.message(WDIR, 270, True)),
    "has another north": lambda f: f.grib(f.message(UGRD, 6, True), f.message(VGRD, 0)),
    "messages on different grids": lambda f: f.grib(f.wind(hour=11), f.wind(east_m=9000)),
    '"wind speed 2024-08-01 11:00" in band 1': lambda f: f.geotiff(*hourly("wind speed 2024-08-01 {}:00"), band_s=3600),
    "may be a period": lambda f: f.geotiff(*(f"wind speed 2024-08-01 {n}:00-{n + 1}:00" for n in (11, 12, 13))),
    '12:00:00" in band 1': lambda f: f.geotiff(*(f"wind 2024-08-01 {n}:00:00-{n + 1}:00:00" for n in (11, 12, 13))),
    '11:00 UTC +2" in band 1': lambda f: f.geotiff(*hourly("wind speed 2024-08-01 {}:00 UTC +2")),
    '11:00Z T+6" in band 1': lambda f: f.geotiff(*hourly("wind speed 2024-08-01 {}:00Z T+6")),
    '11:00Z_006" in band 1': lambda f: f.geotiff(*hourly("wind speed 2024-08-01 {}:00Z_006")),
    '"hour=11" in band 1': lambda f: f.geotiff(tags=dict(day="1", hour="{}"), band_s=3600),
    '"valid_end_time=': lambda f: f.geotiff(tags=dict(valid_end_time="2024-08-01T{}:00Z")),
    '"fxx=6" in band 1': lambda f: f.geotiff(tags=dict(time="2024-08-01T{}:00Z", fxx="6")),
    '"wind speed 1 Aug 11" in band 1': lambda f: f.geotiff(*hourly("wind speed 1 Aug {}"), band_s=3600),
    '"forecast_hour=11" in band 1': lambda f: f.geotiff(tags=dict(forecast_hour="{}"), band_s=3600),
    '"forecast_hour=6" in band 1': lambda f: f.geotiff(tags=dict(forecast_date="2024-08-01T{}:00Z", forecast_hour="6")),
    '"wind speed +6 h" in band 1': lambda f: f.geotiff(*["wind speed +6 h"] * 3, tags=dict(time="2024-08-01T{}:00Z")),
}


def is_the_west_winds(files, got):
    right = files.burnt("export", "--scenario", files.scenario(dict(wind_m_s=6 / 1.15, wind_from_deg=270)))
    assert not isinstance(got, str), got
    return (got & right).sum() > 0.96 * (got | right).sum()


@pytest.mark.parametrize("form", READ)
def test_what_a_raster_says_of_its_place_and_time_is_read(tmp_path, form):
    files = Files(tmp_path)
    for got in files.on_both_routes(READ[form](files)):
        assert is_the_west_winds(files, got)


@pytest.mark.parametrize("cause", REFUSED)
def test_a_raster_whose_place_or_time_is_in_doubt_is_refused(tmp_path, cause):
    files = Files(tmp_path)
    for said in files.on_both_routes(REFUSED[cause](files)):
        assert isinstance(said, str) and cause in said


@pytest.mark.parametrize("height", ["20ft", "10m"])
def test_new_rasters_are_brought_to_the_runs_height(tmp_path, height):
    files = Files(tmp_path)
    at_20_ft = files.geotiff(*hourly("20 ft wind speed 2024-08-01T{}:00Z"))
    [got] = files.on_both_routes(files.grib(files.wind()) if height == "20ft" else at_20_ft, wind_height=height)
    assert is_the_west_winds(files, got)


def named(files, name):
    files.land.write(name, np.full((9, 10), 6 / 1.15), plot_m=480)
    return dict(wind_m_s=name, wind_from_deg="W")


@pytest.mark.parametrize("name", ["speed_20240801_18.tif", "pine_08-01-2024_1800_vel.tif", "1Aug2024.tif", "t18z.tif"])
def test_a_time_that_is_only_in_a_rasters_name_is_refused(tmp_path, name):
    files = Files(tmp_path)
    as_news, in_scenario = files.on_both_routes(named(files, name))
    assert "has a time only in its name" in as_news and "first_band_s" in as_news
    assert "has a time only in its name" in in_scenario and f'ignore_labels = ["{name}"]' in in_scenario


@pytest.mark.parametrize("key", ["first_band_s", "from_s"])
def test_new_weather_with_a_time_in_its_name_is_read_once_it_is_timed(tmp_path, key):
    files = Files(tmp_path)
    assert is_the_west_winds(files, next(files.on_both_routes(named(files, "speed_20240801_12.tif") | {key: 0})))


@pytest.mark.parametrize("name, ignored", [("speed_20240801.tif",) * 2, ("marshall_10_v2_f100.tif", "other")])
def test_a_name_that_is_ignored_or_has_no_time_is_passed_over(tmp_path, name, ignored):
    files = Files(tmp_path)
    for got in files.on_both_routes(named(files, name) | dict(ignore_labels=[ignored])):
        assert is_the_west_winds(files, got)
