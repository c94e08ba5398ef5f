"""The files under a landscape's rasters: which they are, and whether they can be read whole."""

import math
import os
import re
import struct
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import import_bands
import import_netcdf
from import_messages import Options, refuse, setting_of
from import_vectors import files_of_vectors
from osgeo import gdal

# Of these formats it is known which files they read. An import of any other is not cached.
CACHED_FORMATS = {"GTiff", "LCP", "VRT", "AAIGrid", "AIG", "EHdr", "ENVI", "GPKG", "HFA", "netCDF", "PNG", "Zarr"}
# GDAL reports a read of these that fails. Files of any other format are read to their ends to learn that.
REPORTING_FORMATS = {"GTiff", "EHdr", "VRT"}
# How much of the rest of its files an import reads all the same.
MOST_BYTES_TO_TRY = 2 << 30
OVERVIEW_FILES = (".ovr", ".rrd", ".rde")
NO_FILE = "/dev/null/unknown"


def open_file(name: str) -> gdal.Dataset:
    """GDAL would believe an .idx or an .aux.xml beside a GRIB. Either may be of another file that had the same name."""
    if not gdal.IdentifyDriverEx(name, gdal.OF_RASTER, ["GRIB"]):
        return gdal.Open(name)
    gdal.SetThreadLocalConfigOption("GDAL_PAM_ENABLED", "NO")
    try:
        return gdal.OpenEx(name, gdal.OF_RASTER | gdal.OF_VERBOSE_ERROR, open_options=["USE_IDX=NO"])
    finally:
        gdal.SetThreadLocalConfigOption("GDAL_PAM_ENABLED", None)


def source_name(dataset: gdal.Dataset, file: ElementTree.Element) -> str:
    """A relative one is beside the .vrt itself, and not beside a link to it. A driver's name may come before it."""
    own, name = dataset.GetDescription(), file.text or ""
    # A vrt:// is in no folder, so GDAL has rewritten the names of its sources to start from the working one.
    if file.get("relativeToVRT") != "1" or own.lower().startswith("vrt://"):
        return name
    folder = os.path.dirname(os.path.realpath(own) if os.path.islink(own) else own)
    if os.path.exists(plain := os.path.join(folder, name)):
        return plain
    driver, path = map(str, re.findall(r'([A-Z0-9]+:"?|)(.*)', name, re.DOTALL)[0])
    return driver + os.path.join(folder, path)


def vrt_sources(dataset: gdal.Dataset) -> Iterator[tuple[str, str, float]]:
    """The name of each, the overview that it is opened at, and how many of its pixels go to one along a side."""
    for source in ElementTree.fromstring(dataset.GetMetadata("xml:VRT")[0]).iter():
        for file in source.findall("SourceFilename") + source.findall("SourceDataset"):
            level = source.findtext("OpenOptions/OOI[@key='OVERVIEW_LEVEL']", "").upper()
            given, made, shrinking = source.find("SrcRect"), source.find("DstRect"), 1.0
            if given is not None and made is not None:
                shrinking = max(float(given.attrib[side]) / float(made.attrib[side]) for side in ("xSize", "ySize"))
            yield source_name(dataset, file), level, shrinking


def has_overview_for(dataset: gdal.Dataset, shrinking: float) -> bool:
    """GDAL will take one that is a fifth coarser than it needs."""
    bands = [dataset.GetRasterBand(n + 1) for n in range(dataset.RasterCount)]
    widths = [band.GetOverview(n).XSize for band in bands for n in range(band.GetOverviewCount())]
    return shrinking > 1 and max(widths, default=0) * shrinking * 1.25 >= dataset.RasterXSize


def overviews_read_by(dataset: gdal.Dataset, shrinking: float = 1, within: tuple[str, ...] = ()) -> Iterator[str]:
    """The rasters under a .vrt whose overviews it would give in place of their pixels, however it is read itself."""
    if dataset.GetDriver().ShortName != "VRT" or (path := os.path.realpath(dataset.GetDescription())) in within:
        return
    for name, level, own_shrinking in vrt_sources(dataset):
        with suppress(RuntimeError):  # A part that is missing is refused when it is read.
            source, in_all = open_file(name), shrinking * own_shrinking
            if level not in ("NONE", "-1") and (level or has_overview_for(source, in_all)):
                yield name
            yield from overviews_read_by(source, in_all, (*within, path))


def open_raster(key: str, path: str) -> gdal.Dataset:
    try:
        dataset = open_file(path)
    except RuntimeError as error:
        refuse(setting_of(key), f"cannot read {path} as a raster; paths are relative to the scenario ({error})")
    if dataset.RasterCount == 0:
        names = " or ".join(name for name, _ in dataset.GetSubDatasets()[:3])
        refuse(setting_of(key), f"{path} has no band of its own; name one of the rasters in it: {names}")
    for name in overviews_read_by(dataset):
        refuse(
            setting_of(key),
            f"{path} would be read from the overviews of {name}, which may be averaged or out of date; name that raster "
            "itself, or make each .vrt with -oo OVERVIEW_LEVEL=NONE, or with gdalwarp's -ovr NONE",
        )
    return dataset


def rasters_in(path: str) -> list[str]:
    """A netCDF has one for each of its variables. Whatever cannot be opened is left to open_raster()."""
    with suppress(RuntimeError):
        if (dataset := open_file(path)).RasterCount == 0:
            names = [name for name, _ in dataset.GetSubDatasets()]
            for name in names[:1]:
                require_whole(open_file(name))
            return names or [path]
    return [path]


def file_on_disk(name: str) -> str:
    """The archive that holds a raster such as /vsizip/land.zip/fuel.tif. Any other name is left as it is."""
    inner, archived = re.subn(r"^(/vsi(zip|tar|gzip)/)+", "", name)
    holders = [path for path in (Path(inner), *Path(inner).parents) if archived and path.is_file()]
    return str(holders[0]) if holders else name


def parts_of(dataset: gdal.Dataset) -> list[str]:
    """GDAL's own list leaves out each source of a .vrt whose name is not a plain path, such as GPKG:file:table."""
    parts, driver = dataset.GetFileList() or [], dataset.GetDriver().ShortName
    if driver not in CACHED_FORMATS or (driver == "Zarr" and not os.path.isdir(dataset.GetDescription())):
        return [NO_FILE]
    if driver == "VRT":
        for element in ElementTree.fromstring(dataset.GetMetadata("xml:VRT")[0]).iter():
            if element.tag in ("SourceFilename", "SourceDataset"):
                folder = os.path.dirname(dataset.GetDescription()) if element.get("relativeToVRT") == "1" else ""
                parts.append(os.path.join(folder, element.text or ""))
            elif element.tag in ("GeoLocTransformer", "RPCTransformer"):
                parts.append(NO_FILE)
    return parts


def bytes_at(name: str, offset: int, count: int) -> bytes:
    """Fewer if the file ends first."""
    if not (file := gdal.VSIFOpenL(name, "rb")):
        return b""
    try:
        gdal.VSIFSeekL(file, offset, os.SEEK_SET)
        return gdal.VSIFReadL(1, count, file) or b""
    except RuntimeError:
        return b""
    finally:
        gdal.VSIFCloseL(file)


def holds_only_overviews(ige: str, dataset: gdal.Dataset) -> bool:
    """Its header gives the sides of the first raster that it holds."""
    sides = bytes_at(ige, 31, 8)
    return len(sides) == 8 and 0 < math.prod(struct.unpack("<II", sides)) < dataset.RasterXSize * dataset.RasterYSize


def require_whole(dataset: gdal.Dataset) -> None:
    """ENVI, classic netCDF and the .ige of an .img read as zeros beyond the end of the file, which must at least have
    room for the pixels."""
    driver, files, start = dataset.GetDriver().ShortName, dataset.GetFileList() or [""], 0
    name, sides = files[0], [dataset.RasterXSize, dataset.RasterYSize]
    spilt = [file for file in files if file.lower().endswith(".ige")]
    if driver == "ENVI":
        header = dataset.GetMetadata("ENVI")
        start = int(re.findall(r"\d*", header.get("header_offset", ""))[0] or 0)
        name = f"/vsigzip/{name}" if header.get("file_compression") == "1" else name
    elif driver == "HFA" and spilt and not holds_only_overviews(spilt[0], dataset):
        blocks = dataset.GetRasterBand(1).GetBlockSize()
        name, sides = spilt[0], [-(-side // block) * block for side, block in zip(sides, blocks)]
    elif driver != "netCDF" or not dataset.RasterCount or bytes_at(name, 0, 3) != b"CDF":
        return
    band = dataset.GetRasterBand(1)
    bits = int(band.GetMetadataItem("NBITS", "IMAGE_STRUCTURE") or gdal.GetDataTypeSize(band.DataType))
    needed = start + math.prod(sides) * dataset.RasterCount * bits // 8
    if driver == "netCDF":
        needed = max(needed, import_netcdf.length_of(lambda offset, count: bytes_at(name, offset, count)))
    if not bytes_at(name, needed - 1, 1):
        refuse("landscape", f"{name} is cut short of the {needed} bytes that its header describes; copy it again")


def files_of_rasters(names: Iterable[str]) -> tuple[set[str], set[str]]:
    """With their sidecars, and the rasters under mosaics. A name that is no file's prevents caching.

    The second set is of those whose failed reads GDAL may not report.
    """
    seen, pending = set(), list(names)
    sidecars: set[str] = set()
    unreported: set[str] = set()
    while pending:
        if (name := pending.pop()) in seen:
            continue
        seen.add(name)
        # It may be a sidecar, or a part of a mosaic that is missing.
        with suppress(RuntimeError):
            dataset = open_file(name)
            # GDAL opens any file as ENVI if a header of its name lies beside it.
            if name not in sidecars:
                require_whole(dataset)
            if dataset.GetDriver().ShortName != "VRT":
                sidecars.update((dataset.GetFileList() or [])[1:])
            if dataset.GetDriver().ShortName not in REPORTING_FORMATS:
                unreported.update(file for file in dataset.GetFileList() or [] if not file.endswith(OVERVIEW_FILES))
            pending += parts_of(dataset)
    return set(map(file_on_disk, seen)), set(map(file_on_disk, unreported))


def sources_of(options: Options) -> tuple[list[str], set[str]]:
    rasters = [key for key in options if key in ("file", *import_bands.LAYERS) or key.startswith("weather.")]
    files, unreported = files_of_rasters(options[key] for key in rasters)
    for key in options.keys() & {"ignitions", "barriers", "places"}:
        files.update(map(file_on_disk, files_of_vectors(options[key])))
    if os.path.isfile(options.get("crs", "")):
        files.add(options["crs"])
    return sorted(files), unreported


def versions_of(sources: Iterable[Any]) -> dict[Any, tuple[int, int]]:
    files = [*sources, *(file for source in sources if os.path.isdir(source) for file in Path(source).rglob("*"))]
    return {file: (os.stat(file).st_ino, os.stat(file).st_mtime_ns) for file in files if os.path.isfile(file)}


def require_readable(files: Iterable[Any], unreported: Collection[Any]) -> None:
    """A fault that lasts makes two readings agree. A huge file is spared only if GDAL would have reported the fault."""
    bytes_left = MOST_BYTES_TO_TRY
    for name in sorted(files, key=os.path.getsize):
        if (bytes_left := bytes_left - os.path.getsize(name)) < 0 and name not in unreported:
            continue
        try:
            with open(name, "rb") as file:
                while file.read(1 << 24):
                    pass
        except OSError as error:
            refuse("landscape", f"cannot read {name}: {error.strerror}")
