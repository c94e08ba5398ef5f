"""No row, ring, feature, time or datum of a vector file or an input is dropped in silence."""

import json
import zipfile

import numpy as np
import pytest
from fires import Landscape
from osgeo import gdal
from test_ignitions import NOON, burnt, refusal

pytestmark = pytest.mark.usefixtures("own_cache")


class Grass(Landscape):
    def lit_by(self, name, text=None, ticks=20):
        if text is not None:
            (self.folder / name).write_text(text)
        fuel = {"fuel": self.write("fuel.tif", np.full((130, 150), 102))}
        return self.scenario(fuel, ticks=ticks, ignitions=name, start=NOON, cell_m=30, embers=dict(per_hectare=0))

    def lit_at(self, kind, shapes, ticks=20, **properties):
        features = [feature(kind, shape, **properties) for shape in shapes]
        return self.lit_by("all.geojson", json.dumps({"type": "FeatureCollection", "features": features}), ticks)

    def square(self, first, last):
        corners = [(first, first), (first, last), (last, last), (last, first), (first, first)]
        return [self.lon_lat(*corner) for corner in corners]

    def spots(self):
        return [self.lon_lat(20.5, row) for row in (30.5, 60.5, 90.5)]

    def observing(self, perimeter, encoding="utf-8", tick=0):
        line = json.dumps({"tick": tick, "input": {"kind": "observed", "perimeter": perimeter}})
        (self.folder / "inputs").write_text(line, encoding)
        return self.lit_by([], ticks=tick + 20), "--inputs", self.folder / "inputs"


@pytest.fixture
def land(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Grass(tmp_path)


def feature(kind, coordinates, **properties):
    return {"type": "Feature", "properties": properties, "geometry": {"type": kind, "coordinates": coordinates}}


def tag(name, *contents):
    return f"<{name}>{''.join(contents)}</{name}>"


def kml(*contents):
    return f'<kml xmlns="http://www.opengis.net/kml/2.2">{tag("Document", *contents)}</kml>'


def shape(kind, points):
    return tag(kind, tag("coordinates", " ".join(f"{lon},{lat},0" for lon, lat in points)))


def test_a_kml_keeps_every_hole_of_one_boundary(land):
    rings = [land.square(10.5, 100.5), land.square(50.5, 90.5), land.square(20.5, 40.5)]
    outer, *holes = (shape("LinearRing", ring) for ring in rings)
    polygon = tag("Polygon", tag("outerBoundaryIs", outer), tag("innerBoundaryIs", *holes))
    assert burnt(land.lit_by("fire.kml", kml(tag("Placemark", polygon)), 1)) == 91**2 - 39**2 - 19**2


def test_a_kmls_links_hidden_placemarks_and_tables_are_not_ignored(land):
    point = shape("Point", land.spots()[:1])
    for quotation, odd in {
        '"spare" is hidden': tag("Placemark", tag("name", "spare"), tag("visibility", "0"), point),
        '"more.kml"': tag("NetworkLink", tag("Link", tag("href", "more.kml"))),
        '"radius_m 300"': tag("Placemark", tag("description", "<![CDATA[<td>radius_m</td><td>300</td>]]>"), point),
    }.items():
        assert quotation in refusal(land.lit_by("fire.kml", kml(tag("Placemark", point), odd)))


def test_a_gpx_track_is_lit_at_its_time(land):
    def track(*times):
        points = [f'<trkpt lon="{x}" lat="{y}">{tag("time", at)}</trkpt>' for (x, y), at in zip(land.spots(), times)]
        return land.lit_by("line.gpx", f'<gpx version="1.1" creator="unit">{tag("trk", tag("trkseg", *points))}</gpx>')

    lit, later = "2024-08-01T12:05:00Z", "2024-08-01T12:06:00Z"
    right = burnt(land.lit_at("LineString", [land.spots()], time=lit))
    assert burnt(track(lit, lit, lit)) == right < burnt(land.lit_at("LineString", [land.spots()]))
    assert "its points have times from" in refusal(track(lit, lit, later))


def test_an_inch_mark_swallows_no_ignitions(land):
    def table(remark):
        rows = [f"POINT ({lon} {lat}),{text}\n" for (lon, lat), text in zip(land.spots(), [remark, "log", "grass"])]
        return land.lit_by("spots.csv", "WKT,remark\n" + "".join(rows))

    assert burnt(table('"24"" snag"')) == burnt(land.lit_at("Point", land.spots()))
    assert "3 of its lines have a shape" in refusal(table('24" snag'))
    assert "row 2 has 'by the road' as its WKT" in refusal(table("snag\nby the road,stump"))


def test_a_file_that_lights_nothing_is_refused(land):
    assert "has no point, line or polygon" in refusal(land.lit_at("Point", []))


def test_a_shapefile_may_be_in_a_zipped_folder_or_have_a_deleted_record(land):
    two, three = (burnt(land.lit_at("Point", land.spots()[:count], remark="spot")) for count in (2, 3))
    gdal.VectorTranslate("spots.shp", "all.geojson")
    with zipfile.ZipFile("spots.zip", "w") as archive:
        for part in ("shp", "shx", "dbf", "prj"):
            archive.write(f"spots.{part}", f"today/spots.{part}")
    assert burnt(land.lit_by("spots.zip")) == three
    edited = gdal.OpenEx("spots.shp", gdal.OF_UPDATE | gdal.OF_VECTOR, open_options=["AUTO_REPACK=NO"])
    edited.GetLayer(0).DeleteFeature(2)
    del edited
    assert burnt(land.lit_by("spots.shp")) == two < three


def test_an_observation_of_another_datum_or_day_is_refused(land):
    def seen(crs, time=NOON):
        named = {"crs": {"type": "name", "properties": {"name": f"urn:ogc:def:crs:{crs}"}}}
        return land.observing(feature("Polygon", [land.square(30.2, 40.2)], time=time) | named)

    assert burnt(*seen("EPSG::4326")) == burnt(*seen("OGC:1.3:CRS84")) > 100
    assert 'EPSG::4267" is not WGS 84' in refusal(*seen("EPSG::4267"))
    assert "has the time 2024-07-30T12:00:00Z" in refusal(*seen("EPSG::4326", "2024-07-30T12:00Z"))


def test_an_observation_is_taken_only_near_its_own_time(land):
    def seen(time):
        return land.observing(feature("Polygon", [land.square(30.2, 40.2)], time=time), tick=180)

    assert len({burnt(*seen(time)) for time in (None, "", "2024-08-01T05:50-07:00", 1722517200000)}) == 1
    for time in ("2024-08-01T12:30Z", "2024-08-01T14:00Z", 1722513600000):
        assert "but the run is at 2024-08-01T13:00:00Z" in refusal(*seen(time))
    assert '"at dawn" must be a date' in refusal(*seen("at dawn"))


def test_a_large_observation_keeps_its_time(land, up):
    turns = np.linspace(0, 2 * np.pi, 5000)
    ring = [[lon + 0.003 * np.cos(at), lat + 0.003 * np.sin(at)] for lon, lat in [land.lon_lat(70, 60)] for at in turns]
    cluster = up(land.lit_by([], ticks=100_000), 1)
    cluster.await_tick(0)
    old = {"kind": "observed", "perimeter": feature("Polygon", [ring], time="2024-09-20T12:00Z")}
    with pytest.raises(Exception, match="has the time 2024-09-20T12:00:00Z"):
        cluster.gateway.add_input(old, "old")


def test_a_feature_without_geometry_adds_nothing_to_an_observation(land):
    fire, nothing = feature("Polygon", [land.square(30.2, 40.2)]), {"type": "Feature", "geometry": None}
    both = {"type": "FeatureCollection", "features": [nothing, fire]}
    assert burnt(*land.observing(both)) == burnt(*land.observing(fire))
    assert "has no polygon" in refusal(*land.observing(nothing))


def test_rings_of_cells_may_nest_and_touch_but_not_overlap(land):
    def box(west, north, east, south):
        return [[west, north], [east, north], [east, south], [west, south]]

    fire = box(20, 20, 60, 60)
    assert burnt(*land.observing([box(35, 35, 40, 40), fire, box(20, 30, 50, 50), box(60, 20, 70, 60)])) > 1400
    for other in (box(40, 40, 80, 80), box(50, 20, 70, 60), box(30, 10, 40, 70), fire):
        assert "overlaps another ring" in refusal(*land.observing([fire, other]))


def test_inputs_as_powershell_saves_them_are_read_or_refused_with_the_cause(land):
    perimeter = feature("Polygon", [land.square(30.2, 40.2)])
    assert burnt(*land.observing(perimeter, "utf-8-sig")) == burnt(*land.observing(perimeter))
    assert "perhaps UTF-16" in refusal(*land.observing(perimeter, "utf-16"))


def test_a_time_is_not_lost_in_an_archive_or_a_description(land):
    late = {"type": "FeatureCollection", "time": "2024-08-01T12:05Z", "features": [feature("Point", land.spots()[0])]}
    with zipfile.ZipFile("late.zip", "w") as archive:
        archive.writestr("late.geojson", json.dumps(late))
    assert '"time" stands beside the features' in refusal(land.lit_by("late.zip"))
    table = tag("description", "<![CDATA[<tr><td>time_s</td><td>300</td></tr>]]>")
    placemark = tag("Placemark", table, shape("Point", land.spots()[:1]))
    assert '"time_s 300"' in refusal(land.lit_by("late.kml", kml(placemark)))
