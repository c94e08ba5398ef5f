"""Reads any vector file that GDAL knows as GeoJSON, whose features import_ignitions.py understands."""

import functools
import json
import os
import re
import struct
from contextlib import suppress
from typing import Any

import import_kml
from osgeo import gdal, ogr, osr

# The property for a track whose points have different times.
SEVERAL_TIMES = "GPX times"
WKT = re.compile(rb"(POINT|STRING|POLYGON)\s*Z?M?\s*\([\s(]*[-+.\d]+[\s,]+[-+.\d]", re.IGNORECASE)
FORMATS_OF_ONE_FILE = ["GeoJSON", "GeoJSONSeq", "ESRIJSON", "TopoJSON", "KML", "GPX", "GML", "FlatGeobuf", "DXF"]


def is_geojson(path: str) -> bool:
    """A file that GDAL does not know is taken for that too, so that it is refused with the place of its mistake."""
    if is_zip(path):
        return False
    driver = gdal.IdentifyDriverEx(name_for_gdal(path), gdal.OF_VECTOR)
    return driver is None or driver.ShortName == "GeoJSON" or path.lower().endswith(".geojson")


def is_zip(path: str) -> bool:
    return path.lower().endswith(".zip") and os.path.isfile(path)


def holds_shapes(name: str) -> bool:
    """A table of attributes does not, nor does metadata in JSON or in a shapefile's XML."""
    if name.lower().endswith((".shp", ".gpkg", ".gdb", ".geojson", ".kmz", ".tab", ".mif")):
        return True
    if ".shp." in name.lower() and name.lower().endswith(".xml"):
        return False
    if name.lower().endswith(".csv"):
        return bool(WKT.search(bytes_of(name)))
    is_folder = gdal.VSIStatL(name).IsDirectory()
    return not is_folder and bool(gdal.IdentifyDriverEx(name, gdal.OF_VECTOR, FORMATS_OF_ONE_FILE))


def name_for_gdal(path: str) -> str:
    """GDAL looks only at the top of an archive."""
    if not is_zip(path):
        return path
    top = f"/vsizip/{path}"
    names = [name.rstrip("/") for name in gdal.ReadDirRecursive(top) or []]
    # macOS packs each file's attributes too, under a name that begins with a dot.
    maps = [name for name in names if not os.path.basename(name).startswith(".") and holds_shapes(f"{top}/{name}")]
    if len(maps) > 1:
        raise RuntimeError(f"it has several layers ({', '.join(maps[:8])}); unpack it, and name the one that is meant")
    if maps and maps[0].lower().endswith((".shp", ".gpkg", ".gdb", "json")):
        return f"{top}/{maps[0]}"
    if not gdal.IdentifyDriverEx(top, gdal.OF_VECTOR):
        raise RuntimeError("no shapefile is found in it; unpack it, and name the file that is meant")
    return top


def bytes_of(name: str) -> bytes:
    if not (file := gdal.VSIFOpenL(name, "rb")):
        raise RuntimeError(f"cannot open {name}")
    try:
        return bytes(gdal.VSIFReadL(1, gdal.VSIStatL(name).size, file) or b"")
    finally:
        gdal.VSIFCloseL(file)


def open_vectors(path: str) -> gdal.Dataset:
    return gdal.OpenEx(name_for_gdal(path), gdal.OF_VECTOR)


def files_of_vectors(path: str) -> list[str]:
    """GDAL does not list what a .vrt reads, so a name that is no file's then prevents caching."""
    with suppress(RuntimeError):
        if not is_geojson(path):
            dataset = open_vectors(path)
            is_local = os.path.exists(path) and dataset.GetDriver().ShortName != "OGR_VRT"
            return [path, *(dataset.GetFileList() or [])] if is_local else [os.path.join(os.devnull, "unknown")]
    return [path]


def geojson_of(feature: ogr.Feature, crs: osr.SpatialReference | None) -> dict[str, Any]:
    geometry = feature.GetGeometryRef()
    lines = geometry and json.loads(geometry.GetLinearGeometry().ExportToJson(["SIGNIFICANT_FIGURES=17"]))
    named = {"crs": {"properties": {"name": crs.ExportToWkt()}}} if crs else {}
    return {"geometry": lines, "properties": feature.items()} | named


def crs_of_layer(layer: ogr.Layer) -> osr.SpatialReference | None:
    """A GeoPackage must name one, even if it knows of none."""
    crs = layer.GetSpatialRef()
    return None if not crs or (crs.GetName() or "").startswith("Undefined") else crs


@functools.cache
def is_same_crs(one: str, other: str) -> bool:
    """GeoJSON has the east first, whatever the order of its system's axes."""
    systems = [osr.SpatialReference(), osr.SpatialReference()]
    loosely = ["IGNORE_DATA_AXIS_TO_SRS_AXIS_MAPPING=YES", "CRITERION=EQUIVALENT_EXCEPT_AXIS_ORDER_GEOGCRS"]
    with suppress(RuntimeError):
        for system, name in zip(systems, (one, other)):
            system.SetFromUserInput(name)
        return bool(systems[0].IsSame(systems[1], loosely))
    return False


def layers_of(dataset: gdal.Dataset) -> list[ogr.Layer]:
    """Those that have features. GDAL makes layers of a GPX's tracks and again of their points."""
    driver = dataset.GetDriver().ShortName
    layers = [dataset.GetLayer(n) for n in range(dataset.GetLayerCount())]
    if not (layers := [layer for layer in layers if layer.GetGeomType() != ogr.wkbNone]):
        raise RuntimeError("it has no geometry; a table needs a column WKT")
    if driver == "ESRI Shapefile" and not any(name.lower().endswith(".dbf") for name in dataset.GetFileList()):
        raise RuntimeError("its .dbf, which has its properties, is missing; copy that too")
    layers = [one for one in layers if one.GetNextFeature() and not (driver == "GPX" and "_points" in one.GetName())]
    if len(layers) > 1 and driver != "GPX":
        names = ", ".join(layer.GetName() for layer in layers[:8])
        raise RuntimeError(f"it has several layers ({names}); copy what is meant with ogr2ogr one.gpkg FILE LAYER")
    return layers


def deleted_records(dataset: gdal.Dataset, layer: ogr.Layer) -> int:
    """A shapefile keeps them, and counts them, until it is repacked."""
    for name in dataset.GetFileList() or []:
        if os.path.basename(name).lower() == f"{layer.GetName()}.dbf".lower() and len(table := bytes_of(name)) >= 12:
            count, start, size = struct.unpack("<IHH", table[4:12])
            return table[start :: size or 1][:count].count(b"*")
    return 0


def check_rows(table: bytes, features: list[dict[str, Any]]) -> None:
    """GDAL reads on from a stray quotation mark to the next, and takes a shape that it cannot read for none."""
    for number, feature in enumerate(features, 1):
        for key, value in feature["properties"].items():
            if key.upper() == "WKT" and (value or "").strip() and not feature["geometry"]:
                raise RuntimeError(
                    f"its row {number} has {value!a:.60} as its WKT; write a shape such as POINT (-117.5 33.8)"
                )
    written = sum(bool(WKT.search(line)) for line in table.splitlines())
    if (read := sum(bool(feature["geometry"]) for feature in features)) < written or b"\0" in table:
        raise RuntimeError(
            f"{written} of its lines have a shape, of which {read} can be read; correct their WKT, and remove any "
            'NUL or stray quotation mark, as in 24" snag'
        )


def add_times_of_points(dataset: gdal.Dataset, kind: str, lines: list[dict[str, Any]]) -> None:
    """In a GPX, a track or a route has no time but those of its points."""
    times: dict[int, set[str]] = {}
    for point in dataset.GetLayerByName(f"{kind}_points"):
        if time := point.GetField("time"):
            times.setdefault(point.GetField(f"{kind}_fid"), set()).add(time)
    for number, own in times.items():
        span = f"{min(own)} to {max(own)}"
        lines[number]["properties"] |= {"time": min(own)} if len(own) == 1 else {SEVERAL_TIMES: span}


def features_of(dataset: gdal.Dataset) -> list[dict[str, Any]]:
    features, driver = [], dataset.GetDriver().ShortName
    for layer in layers_of(dataset):
        count, crs = layer.GetFeatureCount(), crs_of_layer(layer)
        layer.ResetReading()
        features += (read := [geojson_of(feature, crs) for feature in layer])
        has_failed = gdal.GetLastErrorType() >= gdal.CE_Failure
        if has_failed or (len(read) < count and len(read) + deleted_records(dataset, layer) < count):
            raise RuntimeError("it is damaged or cut short; copy it again")
        if driver == "GPX" and layer.GetName() in ("tracks", "routes"):
            add_times_of_points(dataset, layer.GetName()[:-1], read)
    if driver == "CSV":
        check_rows(bytes_of(dataset.GetDescription()), features)
    return features


def read_as_geojson(path: str) -> dict[str, Any]:
    """Each feature names its layer's CRS."""
    driver = (dataset := open_vectors(path)).GetDriver().ShortName
    if driver == "GeoJSON":
        return dict(json.loads(bytes_of(name_for_gdal(path))))
    if "KML" not in driver:
        return {"features": features_of(dataset)}
    gdal.FileFromMemBuffer(flat := "/vsimem/flat.kml", import_kml.flattened(path))
    placemarks = features_of(open_vectors(flat))
    return {"features": [one | {"properties": json.loads(one["properties"]["Name"])} for one in placemarks]}
