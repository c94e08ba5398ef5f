"""Ignitions mean the same however their file is packed, and however it names its coordinate system."""

import json
import zipfile
from pathlib import Path
from subprocess import CompletedProcess

import pytest
from cluster import tickgrid
from fires import Landscape
from osgeo import gdal

pytestmark = pytest.mark.usefixtures("own_cache")


def lit_by(land: Landscape, name: str) -> CompletedProcess[str]:
    fuel = land.write("fuel.tif", land.values["fuel"])
    return tickgrid("reference", land.scenario(dict(fuel=fuel), ticks=5, ignitions=name))


def test_two_names_of_one_crs_agree(tmp_path: Path) -> None:
    plain = lit_by(land := Landscape(tmp_path), "lit.geojson")

    def named(*names: str) -> CompletedProcess[str]:
        feature = json.loads((tmp_path / "lit.geojson").read_text())
        for part, name in zip((feature, feature["geometry"]), names):
            part["crs"] = dict(type="name", properties=dict(name=name))
        (tmp_path / "named.geojson").write_text(json.dumps(feature))
        return lit_by(land, "named.geojson")

    both = named("EPSG:4326", "urn:ogc:def:crs:OGC:1.3:CRS84")
    assert (both.returncode, both.stdout) == (0, plain.stdout), both.stderr
    assert "its crs is both" in named("EPSG:4326", "EPSG:4267").stderr


def test_a_zip_hides_neither_a_second_file_nor_an_encoding(tmp_path: Path) -> None:
    lit_by(land := Landscape(tmp_path), "lit.geojson")
    gdal.VectorTranslate(str(tmp_path / "lit.shp"), str(tmp_path / "lit.geojson"))
    with zipfile.ZipFile(tmp_path / "two.zip", "w") as archive:
        for path in tmp_path.glob("lit.*"):
            archive.write(path, path.name)
    assert "several layers" in lit_by(land, "two.zip").stderr
    feature = json.loads((tmp_path / "lit.geojson").read_text()) | dict(properties=dict(name="Ca\u00f1ada"))
    (tmp_path / "latin.geojson").write_text(json.dumps(feature, ensure_ascii=False), "latin-1")
    with zipfile.ZipFile(tmp_path / "latin.zip", "w") as archive:
        archive.write(tmp_path / "latin.geojson", "latin.geojson")
    for name in "latin.geojson", "latin.zip":
        assert "save it as UTF-8" in lit_by(land, name).stderr


@pytest.mark.parametrize("name, form", [("b.json", "GeoJSON"), ("b.kml", "KML"), ("b.fgb", "FlatGeobuf")])
def test_no_shapes_in_a_zip_are_passed_over(tmp_path: Path, name: str, form: str) -> None:
    def zipped(archive_name: str, *patterns: str) -> str:
        with zipfile.ZipFile(tmp_path / archive_name, "w") as archive:
            archive.writestr("metadata.json", '{"title": "Fire", "type": "dataset"}')
            archive.writestr("a.shp.iso.xml", '<?xml version="1.0"?>\n<M xmlns:gml="http://www.opengis.net/gml/3.2"/>')
            archive.writestr("notes/crews.csv", "crew,size\nPine,20\n")
            for path in (path for pattern in patterns for path in tmp_path.glob(pattern)):
                archive.write(path, path.name)
        return archive_name

    lit_by(land := Landscape(tmp_path), "lit.geojson")
    gdal.VectorTranslate(str(tmp_path / "a.shp"), str(tmp_path / "lit.geojson"))
    gdal.VectorTranslate(str(tmp_path / name), str(tmp_path / "lit.geojson"), format=form)
    assert f"several layers (a.shp, {name})" in lit_by(land, zipped("two.zip", "a.*", name)).stderr
    alone = lit_by(land, zipped("one.zip", name if form == "GeoJSON" else "a.*"))
    assert (alone.returncode, alone.stdout) == (0, lit_by(land, "lit.geojson").stdout), alone.stderr
