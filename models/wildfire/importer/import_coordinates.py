"""Where a band of a netCDF lies in time and in height, by the coordinates that the CF conventions give it."""

import array
import functools
from dataclasses import dataclass

from import_layers import Layer
from osgeo import gdal

LABELS = ["units", "calendar", "standard_name", "long_name", "axis", "positive", "bounds"]


@dataclass
class Coordinate:
    name: str
    labels: dict[str, str]  # Each of LABELS, which is empty if it is absent.
    value: float

    def __str__(self) -> str:
        return f"{self.name} = {self.value:g} {self.labels['units']:.80}".strip()


@functools.cache
def variable_of(path: str, name: str, *sizes: int) -> tuple[dict[str, str], list[str], list[float]]:
    """Its labels, dimensions and values, if it has one of those sizes. GDAL shows a raster only the coordinates that are its dimensions."""
    dataset = gdal.OpenEx(path, gdal.OF_MULTIDIM_RASTER)
    root = dataset.GetRootGroup()
    variable = root.OpenMDArray(name) if name in root.GetMDArrayNames(["SHOW_ALL=YES"]) else None
    if not variable or variable.GetDataType().GetClass() != gdal.GEDTC_NUMERIC:
        return {}, [], []
    if variable.GetTotalElementsCount() not in sizes:
        return {}, [], []
    labels = {one.GetName(): str(one.Read()) for one in variable.GetAttributes()} | {"units": variable.GetUnit()}
    values = array.array("d", variable.Read(buffer_datatype=gdal.ExtendedDataType.Create(gdal.GDT_Float64)))
    return labels, [one.GetName() for one in variable.GetDimensions()], list(values)


def coordinates_of(layer: Layer) -> list[Coordinate]:
    source, found = layer.source, []
    axes = [key.removeprefix("NETCDF_DIM_") for key in layer.metadata if key.startswith("NETCDF_DIM_")]
    for name in axes:
        labels = {key: (source.GetMetadataItem(f"{name}#{key}") or "").strip() for key in LABELS}
        if any(labels.values()):
            try:
                found.append(Coordinate(name, labels, float(written := layer.metadata[f"NETCDF_DIM_{name}"])))
            except ValueError:
                layer.refuse(f'has "{written:.40}" as the {name} of band {layer.band}; write a number there')
    is_netcdf = source.GetDriver().ShortName == "netCDF"
    for name in layer.metadata.get("coordinates", "").split() if is_netcdf else []:
        labels, dimensions, values = variable_of(source.GetFileList()[0], name, 1, source.RasterCount)
        if values and name not in axes and set(dimensions) <= set(axes):
            labels = {key: labels.get(key, "").strip() for key in LABELS}
            found.append(Coordinate(name, labels, values[(layer.band - 1) % len(values)]))
    return found


def bounds_of(layer: Layer, one: Coordinate) -> list[Coordinate]:
    """The two ends of the band's cell along that coordinate, if the file has them."""
    source = layer.source
    if not one.labels["bounds"] or source.GetDriver().ShortName != "netCDF":
        return []
    labels, dimensions, values = variable_of(source.GetFileList()[0], one.labels["bounds"], 2, 2 * source.RasterCount)
    cells = max(len(values) // 2, 1)
    at = (layer.band - 1) % cells
    is_transposed = bool(dimensions) and f"NETCDF_DIM_{dimensions[-1]}" in layer.metadata
    ends = values[at::cells] if is_transposed else values[2 * at : 2 * at + 2]
    # xarray may count them from a time of their own.
    own = {key: labels[key].strip() for key in ("units", "calendar") if labels.get(key)}
    return [Coordinate(one.labels["bounds"], one.labels | own, end) for end in ends]
