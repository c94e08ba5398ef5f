"""A raster that could be misread is refused with its cause, and the mend gives the right ground."""

import importlib

import numpy as np
import pytest
from cluster import tickgrid
from fires import CROWN_UNITS, Landscape
from harness.local import ROOT
from osgeo import gdal
from test_landscapes import last_record, refusal

pytestmark = pytest.mark.usefixtures("own_cache")

TERRAIN = ["elevation", "slope", "aspect"]


class Imports(Landscape):
    """Runs the importer in this process, which is many times quicker."""

    def ground(self, options):
        return importlib.import_module("import_landscape").read_landscape(options)[1]

    def refusal(self, options):
        with pytest.raises(SystemExit, match="2"):
            self.ground(options)
        return self.capsys.readouterr().err.splitlines()[-1]

    def is_right(self, options):
        return (self.ground(options) == self.ground(self.layers())).all()

    def named(self, names, *more):
        return {"file": self.write("stack.tif", [*self.values.values(), *more], descriptions=names)}

    def but(self, **values):
        return self.layers() | {key: self.write(f"odd{n}.tif", one) for n, (key, one) in enumerate(values.items())}

    def lcp(self, *header, **values):
        self.write("eight.tif", np.rint([*(self.values | values).values(), *np.zeros((2, 130, 150))]).astype("i2"))
        gdal.Translate("land.lcp", "eight.tif", format="LCP", creationOptions=["LINEAR_UNIT=METER", *header])
        return {"file": "land.lcp"}


@pytest.fixture
def land(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("sys.dont_write_bytecode", True)
    monkeypatch.syspath_prepend(ROOT / "models/wildfire")
    land = Imports(tmp_path)
    land.capsys = capsys
    return land


def test_bands_go_by_their_usual_names(land):
    assert land.is_right(land.named([*TERRAIN, "fuel", "tcc", "chm"]))
    assert land.is_right(land.named([f"tubbs_{key}" for key in land.values]))
    assert land.is_right(land.named([f"Band {n}" for n in range(6)]))
    assert land.is_right(land.layers() | {"canopy_cover": land.named(list(land.values))["file"]})


@pytest.mark.parametrize("name", ["canopy_height_base", "land cover", "fuel moisture", "aspen", "US_220CBH"])
def test_a_band_is_not_taken_for_a_layer_whose_name_is_part_of_its_own(land, name):
    bands = [np.full((130, 150), 9), *land.values.values()]
    assert land.is_right({"file": land.write("stack.tif", bands, descriptions=[name, *land.values])})


def test_a_band_that_may_be_a_missing_layer_is_not_dropped(land):
    stack = land.named([*TERRAIN, "fuel", "canopy", "height"])
    assert "canopy_cover = 5, or set unused_bands = [5, 6]" in refusal(land.scenario(stack))
    assert land.is_right(stack | {"canopy_cover_band": "5", "canopy_height_band": "6"})
    bare = {key: land.layers()[key] for key in [*TERRAIN, "fuel"]}
    unused = stack | {"unused_bands": [5, 6], "fuel_codes": "us", "canopy_cover_unit": "percent"}
    assert last_record(land.scenario(unused, ticks=20)) == last_record(land.scenario(bare, ticks=20))


def test_bands_that_cannot_be_told_apart_are_refused(land):
    twice = land.named([*TERRAIN, "US_FBFM40", "cc", "ch", "US_FBFM13"], np.full((130, 150), 9))
    assert "choose one, as in fuel = 4" in land.refusal(twice)
    assert land.is_right(twice | {"fuel_band": "4"})
    assert "names are not known" in land.refusal(land.named((), land.values["slope"]))
    no_fuel = land.stack("five.tif", [key for key in land.values if key != "fuel"])
    assert "names are not known" in land.refusal({"file": no_fuel, "fuel": land.layers()["fuel"]})
    assert "has 5 bands" in land.refusal(land.layers() | {"canopy_cover": no_fuel})
    others = {key: name for key, name in land.layers().items() if key != "canopy_cover"}
    assert land.is_right(others | {"file": no_fuel, "canopy_cover_band": "4"})
    assert "canopy_cover: is missing" in land.refusal(others)


def test_a_header_that_the_values_contradict_is_refused(land):
    percent, trees = np.tan(np.radians(land.values["slope"])) * 100, land.values["canopy_height"]
    for header, values, setting, unit in [
        ("SLOPE_UNIT=DEGREES", dict(slope=percent), "slope_unit", "percent"),
        ("SLOPE_UNIT=PERCENT", {}, "slope_unit", "degrees"),
        ("ELEVATION_UNIT=FEET", {}, "elevation_unit", "m"),
        ("ELEVATION_UNIT=METERS", dict(elevation=land.values["elevation"] / 0.3048), "elevation_unit", "ft"),
        ("CANOPY_COV_UNIT=CATEGORIES", {}, "canopy_cover_unit", "percent"),
        ("CANOPY_HT_UNIT=METERS_X_10", dict(canopy_height=trees / 10), "canopy_height_unit", "m"),
        ("CANOPY_HT_UNIT=METERS", {}, "canopy_height_unit", "dm"),
    ]:
        assert setting in land.refusal(land.lcp(header, **values)), header
        assert land.is_right(land.lcp(header, **values) | {setting: unit}), header


def test_crowns_are_read_in_each_unit_or_refused(land):
    trees = land.values["canopy_cover"] > 0
    usual = land.but(canopy_base_height=trees * 12, canopy_bulk_density=trees * 16)
    ground = land.ground(usual | CROWN_UNITS)
    assert (ground["base"].max(), ground["density"].max()) == (12, 16)
    metric = land.but(canopy_base_height=trees * 1.2, canopy_bulk_density=trees * 0.16)
    assert (land.ground(metric | {"canopy_base_height_unit": "m", "canopy_bulk_density_unit": "kg/m3"}) == ground).all()
    stack = land.named((), trees * 12, trees * 16)
    assert "set canopy_base_height_unit" in land.refusal(stack)
    assert (land.ground(stack | CROWN_UNITS) == ground).all()
    gdal.Translate("land.lcp", stack["file"], format="LCP", creationOptions=["LINEAR_UNIT=METER"])
    assert (land.ground({"file": "land.lcp"}) == ground).all()
    assert land.is_right(stack | {"unused_bands": "7 8"})
    assert "canopy_bulk_density: is missing" in land.refusal(land.but(canopy_base_height=trees * 12))
    too_high = land.but(canopy_base_height=trees * 40, canopy_bulk_density=trees * 16)
    assert "above the tops" in land.refusal(too_high | {"canopy_base_height_unit": "m"})
    too_dense = too_high | {"canopy_base_height_unit": "dm", "canopy_bulk_density_unit": "kg/m3"}
    assert "set canopy_bulk_density_unit" in land.refusal(too_dense)


def test_elevations_with_no_unit_are_refused_at_any_sign_of_feet(land):
    metres = land.values["elevation"]
    feet = land.but(elevation=metres / 0.3048) | {"slope_unit": "degrees"}
    assert 'set elevation_unit = "m" or "ft"' in land.refusal(feet)
    assert land.is_right(feet | {"elevation_unit": "ft"})
    alone = {key: feet[key] for key in ("fuel", "elevation")}
    assert 'set elevation_unit = "m" or "ft"' in land.refusal(alone | {"elevation": land.write("dem.tif", metres * 4)})
    for name in ("dem_m.tif", "LC20_Elev_220.tif"):
        assert land.ground(alone | {"elevation": land.write(name, metres * 4)})["slope"].max() > 45
    land.WEST, land.NORTH = 6_500_000, 2_200_000
    state_plane = {key: land.write(f"{key}.tif", land.values[key], "EPSG:2230", 100) for key in alone}
    assert 'set elevation_unit = "m" or "ft"' in land.refusal(state_plane)


def test_elevations_with_no_unit_and_no_slopes_are_refused(land):
    def alone(heights):
        return {"fuel": land.layers()["fuel"], "elevation": land.write("dem.tif", heights)}

    ramp = np.tile(100 + 30 * np.tan(np.radians(20)) * np.arange(150), (130, 1))
    assert set(land.ground(alone(ramp) | {"elevation_unit": "m"})["slope"].flat) == {20}
    for surveyed in (ramp, land.values["elevation"] / 10, ramp + land.values["elevation"] / 50):
        assert 'set elevation_unit = "m" or "ft"' in land.refusal(alone(surveyed))


def test_the_size_of_the_pixels_in_a_name_is_not_the_elevations_unit(land):
    def named(name):
        return {"fuel": land.layers()["fuel"], "elevation": land.write(name, land.values["elevation"])}

    for name in ("dem_30_m.tif", "DEM 10-metre.tif", "county_one_meter_dem.tif"):
        assert 'set elevation_unit = "m" or "ft"' in land.refusal(named(name))
    assert (land.ground(named("dem_30_m_in_metres.tif")) == land.ground(named("zone_m.tif"))).all()


def test_landfires_classes_of_height_are_named_when_they_give_the_unit(land):
    said = tickgrid("reference", land.scenario(land.layers(), ticks=1)).stderr
    assert 'taken to be in "dm"; set canopy_height_unit' in said
    told = tickgrid("reference", land.scenario(land.layers() | {"canopy_height_unit": "dm"}, ticks=1))
    assert told.returncode == 0 and "names no unit" not in told.stderr


def test_plausible_values_prove_no_unit(land):
    trees = land.values["canopy_cover"] > 0
    even = land.layers() | {"canopy_height": land.write("trees.tif", trees * 150, descriptions=["CH"])}
    assert "set canopy_height_unit" in land.refusal(even)
    for density, unit in [(0.02, "lb/ft3"), (20, "lb/ft3 x 1000")]:
        pounds = land.but(canopy_base_height=trees * 5, canopy_bulk_density=trees * density)
        pounds["canopy_base_height_unit"] = "dm"
        assert "may be in pounds; set canopy_bulk_density_unit" in land.refusal(pounds)
        assert land.ground(pounds | {"canopy_bulk_density_unit": unit})["density"].max() == 32


def test_landfires_name_gives_no_unit_to_values_that_were_converted(land):
    def named(base, density):
        trees = land.values["canopy_cover"] > 0
        return land.layers() | {
            "canopy_base_height": land.write("LC22_CBH_230.tif", trees * base),
            "canopy_bulk_density": land.write("LC22_CBD_230.tif", trees * density),
        }

    right = land.ground(named(45, 16))
    assert (right["base"].max(), right["density"].max()) == (45, 16)
    assert "set canopy_base_height_unit" in land.refusal(named(4.5, 16))
    assert (land.ground(named(4.5, 16) | {"canopy_base_height_unit": "m"}) == right).all()
    assert "set canopy_bulk_density_unit" in land.refusal(named(45, 0.16))


def test_a_fraction_of_cover_that_was_rounded_up_is_still_a_fraction(land):
    cover = land.values["canopy_cover"] / 100
    cover[100, 100] = 1.002
    assert set(land.ground(land.but(canopy_cover=cover))["cover"].flat) == {0, 40, 100}


@pytest.mark.parametrize(
    "feet",
    [[100], [70, 110], [30, 70, 110], [25, 75, 175], [20, 60, 100, 140], range(10, 150), [150], range(300)],
    ids=str,
)
def test_trees_in_feet_are_not_taken_for_decimetres(land, feet):
    layers = land.but(canopy_height=np.resize(feet, (130, 150)))
    assert "may be in feet; set canopy_height_unit" in land.refusal(layers)
    assert land.ground(layers | {"canopy_height_unit": "ft"})["height"].max() == round(max(feet) * 0.3048)


def test_very_steep_slopes_do_not_prove_metres(land):
    feet = land.values["elevation"] * 5
    steep = np.degrees(np.arctan(np.hypot(*np.gradient(feet, 30))))
    layers = land.but(elevation=feet, slope=np.rint(steep))
    assert "may be in feet; set elevation_unit" in land.refusal(layers)
    assert land.ground(layers | {"elevation_unit": "m"})["slope"].max() > 50


def test_a_crowns_base_does_not_take_the_unit_of_another_file(land):
    trees = land.values["canopy_cover"] > 0
    feet = land.but(canopy_base_height=trees * 10, canopy_bulk_density=trees * 16)
    assert "may be in feet; set canopy_base_height_unit" in land.refusal(feet)
    feet["canopy_base_height_unit"] = "ft"
    assert "may be in pounds; set canopy_bulk_density_unit" in land.refusal(feet)
    assert land.ground(feet | {"canopy_bulk_density_unit": "lb/ft3 x 1000"})["base"].max() == 30
    landfires = land.but(canopy_base_height=trees * np.resize([3, 12, 100], 150), canopy_bulk_density=trees * 16)
    assert "set canopy_base_height_unit" in land.refusal(landfires)
    measured = land.but(canopy_height=np.resize(range(400), (130, 150)))
    assert "set canopy_height_unit" in land.refusal(measured)
    assert land.ground(measured | {"canopy_height_unit": "dm"})["height"].max() == 40


def test_classes_of_cover_are_not_taken_for_percent(land):
    classes = land.values["canopy_cover"] / 20
    for form in (land.lcp(canopy_cover=classes), land.but(canopy_cover=classes)):
        assert "canopy_cover_unit" in land.refusal(form)
        assert land.ground(form | {"canopy_cover_unit": "classes"})["cover"].max() == 35
    assert land.ground(land.lcp("CANOPY_COV_UNIT=CATEGORIES", canopy_cover=classes))["cover"].max() == 35


def test_a_name_that_says_otherwise_is_heeded(land):
    feet = land.layers() | {"canopy_height": land.write("trees_ft.tif", land.values["canopy_height"] / 1.524)}
    assert "set canopy_height_unit" in land.refusal(feet)
    assert land.ground(feet | {"canopy_height_unit": "ft"})["height"].max() == 54
    base = land.write("LC22_CBH_230.tif", land.values["canopy_height"] / 2)
    assert "canopy base height" in land.refusal(land.layers() | {"canopy_height": base})
    assert land.is_right(land.layers() | {"canopy_height": land.write("ch_30m.tif", land.values["canopy_height"])})


@pytest.mark.parametrize(
    "key, mark",
    [("canopy_cover", 254), ("canopy_cover", -99), ("canopy_height", 9999), ("canopy_height", 255)]
    + [("slope", -99), ("aspect", 999), ("elevation", -999)],
)
def test_a_mark_for_no_data_is_not_taken_for_a_value(land, key, mark):
    marked = land.values[key].clip(max=150 if mark == 255 else np.inf)
    marked[5:9, 5:9] = mark
    assert f"gdal_translate -a_nodata {mark}" in land.refusal(land.but(**{key: marked}))
    unit = {"canopy_height_unit": "dm"}
    declared = land.ground(land.layers() | unit | {key: land.write("declared.tif", marked, nodata=mark)})
    assert (declared == land.ground(land.but(**{key: np.where(marked == mark, np.nan, marked)}) | unit)).all()


def test_a_mask_does_not_hide_a_declared_mark(land):
    marked = land.values["canopy_cover"].copy()
    marked[5:9, 5:9] = 99
    layers = land.layers() | {"canopy_cover": land.write("masked.tif", marked, nodata=99)}
    raster = gdal.Open("masked.tif", gdal.GA_Update)
    raster.CreateMaskBand(gdal.GMF_PER_DATASET)
    raster.GetRasterBand(1).GetMaskBand().Fill(255)
    del raster
    assert land.is_right(layers)


def test_no_two_layers_can_be_swapped(land):
    layers = land.layers()
    for one in layers:
        for other in layers.keys() - {one}:
            assert land.refusal(layers | {one: layers[other], "slope_unit": "degrees"})
            swapped = land.but(**{one: land.values[other], other: land.values[one]})
            assert land.refusal(swapped | {"slope_unit": "degrees"})


def test_terrain_in_other_units_is_refused(land):
    for key in ("slope", "aspect"):
        layers = land.but(**{key: np.radians(land.values[key])}) | {"slope_unit": "degrees"}
        del layers["elevation"]
        assert "radians" in land.refusal(layers)
    steep = {"fuel": "fuel.tif", "elevation": land.write("steep.tif", land.values["elevation"] * 10)}
    assert "set elevation_unit" in land.refusal(steep)
    assert land.ground(steep | {"elevation_unit": "dm"})["slope"].max() < 20


@pytest.mark.parametrize(
    "codes, north",
    [([2, 101, 102], 4e6), ([2, 3, 98, 101], 4e6), ([2, 3, 31], 4e6), ([102, 108, 118], 4e6)]
    + [([2, 3, 11], 6e6), ([101, 102, 108], 6e6), ([11, 21, 41, 42, 52, 90], 4e6)],
)
def test_the_codes_of_another_kind_of_map_are_refused(land, codes, north):
    land.NORTH = north
    fuel = {"fuel": land.write("map.tif", np.resize(codes, (20, 20))), "unknown_fuel": "unburnable"}
    assert 'fuel_codes = "us"' in land.refusal(fuel)
    assert land.ground(fuel | {"fuel_codes": "us"})["fuel"][0, 0] == codes[0]


@pytest.mark.parametrize("codes, north", [([2, 3, 11], 4e6), ([101, 102], 4e6), ([2, 8, 98], 4e6), ([102, 165], 6e6)])
def test_american_codes_are_taken_as_they_are(land, codes, north):
    land.NORTH = north
    assert set(land.ground({"fuel": land.write("map.tif", np.resize(codes, (20, 20)))})["fuel"].flat) == set(codes)


@pytest.mark.parametrize("crs", ["EPSG:32630", "EPSG:32755"], ids=["Spain", "Australia"])
def test_another_countrys_codes_do_not_burn_as_andersons(land, crs):
    land.NORTH, codes = 4_500_000, np.resize([2, 8, 9], (20, 20))
    fuel = {"fuel": land.write("map.tif", codes, crs)}
    assert "outside the United States" in land.refusal(fuel)
    for said in (fuel | {"fuel_codes": "us"}, {"fuel": land.write("fbfm13.tif", codes, crs)}):
        assert (land.ground(said)["fuel"] == codes).all()


def test_codes_that_their_file_calls_something_else_are_refused(land):
    assert "conversion file" in land.refusal(land.lcp("FUEL_MODEL_OPTION=NO_CUSTOM_AND_FILE"))

    def with_legend(*names):
        raster = gdal.Open(land.write("classes.tif", np.resize([1, 2], (20, 20))), gdal.GA_Update)
        raster.GetRasterBand(1).SetCategoryNames(["", *names])
        return {"fuel": "classes.tif"}

    assert 'its legend calls 1 "TL3"' in land.refusal(with_legend("TL3", "GR2"))
    assert set(land.ground(with_legend("FBFM1", "FBFM2"))["fuel"].flat) == {1, 2}


@pytest.mark.parametrize("form", ["NC", "NC2"])
def test_a_netcdf_that_lacks_its_last_bytes_is_refused(land, form):
    gdal.Translate("fuel.nc", land.layers()["fuel"], creationOptions=[f"FORMAT={form}"])
    scenario = land.scenario({"fuel": "fuel.nc"}, ticks=1)
    assert last_record(scenario)
    (land.folder / "fuel.nc").write_bytes((land.folder / "fuel.nc").read_bytes()[:-8])
    assert "is cut short" in refusal(scenario)
