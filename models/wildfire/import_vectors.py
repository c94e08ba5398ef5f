"""Reads any vector file that GDAL knows as GeoJSON, whose features import_ignitions.py understands."""

import json
import os
from contextlib import suppress
from typing import Any

from osgeo import gdal, ogr, osr


def is_geojson(path: str) -> bool:
    """A file that GDAL does not know is taken for that too, so that it is refused with the place of its mistake."""
    driver = gdal.IdentifyDriverEx(name_for_gdal(path), gdal.OF_VECTOR)
    return driver is None or driver.ShortName == "GeoJSON" or path.lower().endswith(".geojson")


def name_for_gdal(path: str) -> str:
    return f"/vsizip/{path}" if path.lower().endswith(".zip") and not path.startswith("/vsi") else path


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


def read_as_geojson(path: str) -> dict[str, Any]:
    """The features of all its layers. Each names its layer's CRS."""
    dataset = open_vectors(path)
    layers = [dataset.GetLayer(n) for n in range(dataset.GetLayerCount())]
    layers = [layer for layer in layers if layer.GetGeomType() != ogr.wkbNone]
    if not layers:
        raise RuntimeError("it has no geometry; a table needs a column WKT")
    features = []
    for layer in layers:
        count = layer.GetFeatureCount()
        features += (read := [geojson_of(feature, layer.GetSpatialRef()) for feature in layer])
        if len(read) < count or gdal.GetLastErrorType() >= gdal.CE_Failure:
            raise RuntimeError("it is damaged or cut short; copy it again")
    return {"features": features}
