"""Reads any vector file that GDAL knows as GeoJSON, whose features import_ignitions.py understands."""

import json
import os
from contextlib import suppress
from typing import Any

import import_kml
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


def crs_of_layer(layer: ogr.Layer) -> osr.SpatialReference | None:
    """A GeoPackage must name one, even if it knows of none."""
    crs = layer.GetSpatialRef()
    return None if not crs or (crs.GetName() or "").startswith("Undefined") else crs


def layers_of(dataset: gdal.Dataset) -> list[ogr.Layer]:
    """Those that have features. GDAL makes layers of a GPX's tracks and again of their points."""
    driver = dataset.GetDriver().ShortName
    layers = [dataset.GetLayer(n) for n in range(dataset.GetLayerCount())]
    if not (layers := [layer for layer in layers if layer.GetGeomType() != ogr.wkbNone]):
        raise RuntimeError("it has no geometry; a table needs a column WKT")
    if driver == "ESRI Shapefile" and not any(name.lower().endswith(".dbf") for name in dataset.GetFileList()):
        raise RuntimeError("its .dbf, which has its properties, is missing; copy that too")
    layers = [one for one in layers if one.GetFeatureCount() and not (driver == "GPX" and "_points" in one.GetName())]
    if len(layers) > 1 and driver != "GPX":
        names = ", ".join(layer.GetName() for layer in layers[:8])
        raise RuntimeError(f"it has several layers ({names}); copy what is meant with ogr2ogr one.gpkg FILE LAYER")
    return layers


def features_of(dataset: gdal.Dataset) -> list[dict[str, Any]]:
    features = []
    for layer in layers_of(dataset):
        count, crs = layer.GetFeatureCount(), crs_of_layer(layer)
        features += (read := [geojson_of(feature, crs) for feature in layer])
        if len(read) < count or gdal.GetLastErrorType() >= gdal.CE_Failure:
            raise RuntimeError("it is damaged or cut short; copy it again")
    return features


def read_as_geojson(path: str) -> dict[str, Any]:
    """Each feature names its layer's CRS."""
    if "KML" not in (dataset := open_vectors(path)).GetDriver().ShortName:
        return {"features": features_of(dataset)}
    gdal.FileFromMemBuffer(flat := "/vsimem/flat.kml", import_kml.flattened(path))
    placemarks = features_of(open_vectors(flat))
    return {"features": [one | {"properties": json.loads(one["properties"]["Name"])} for one in placemarks]}
