"""Reads a vector file as firebreaks that stand from the start: its lines, and the outlines of its polygons."""

from collections.abc import Callable

from import_ignitions import (
    Points,
    Refusal,
    Table,
    check_description,
    crs_of,
    is_empty,
    load,
    number_of,
    plain_keys,
    shapes_of,
)
from import_messages import note
from osgeo import ogr

WIDEST_M = 20_000


def parts_near(line: Points, columns: int, rows: int) -> list[Points]:
    """A map of roads may be far wider than the landscape."""
    if len(line) < 2:
        return []
    box, whole = ogr.Geometry(ogr.wkbPolygon), ogr.Geometry(ogr.wkbLineString)
    rim = ogr.Geometry(ogr.wkbLinearRing)
    for corner in [(-1, -1), (columns + 1, -1), (columns + 1, rows + 1), (-1, rows + 1), (-1, -1)]:
        rim.AddPoint_2D(*corner)
    box.AddGeometry(rim)
    for x, y in line:
        whole.AddPoint_2D(x, y)
    near = ogr.ForceToMultiLineString(whole.Intersection(box))
    parts = [near.GetGeometryRef(n).GetPoints() or [] for n in range(near.GetGeometryCount())]
    return [[[round(x, 5), round(y, 5)] for x, y in part] for part in parts if len(part) > 1]


def width_of(feature: Table) -> Table:
    properties = plain_keys({k: value for k, value in (feature.get("properties") or {}).items() if not is_empty(value)})
    if "width_m" in properties:
        if not 0 <= (width_m := number_of(properties["width_m"], "width_m")) <= WIDEST_M:
            raise Refusal(f"width_m must be from 0 to {WIDEST_M}, not {width_m}")
        return {"width_m": width_m}
    for key in properties:
        if "width" in key:
            raise Refusal(f'"{key}" looks like its width; give that in metres as "width_m", or remove it')
    check_description(properties, "width")
    return {}


def read(path: str, place: Callable[[Points, str | None], Points], columns: int, rows: int) -> list[Table]:
    """`place` makes plots of points in a CRS that the file names."""
    document, where = load(path), path
    barriers: list[Table] = []
    try:
        for number, feature in enumerate(document.get("features", [document]), 1):
            where, crs = f"{path}, feature {number}", crs_of(document, feature)
            if not (shapes := shapes_of(feature.get("geometry", feature), lambda points: place(points, crs))):
                note(f"{path} has features with no geometry, which stop no fire")
            for shape in shapes:
                if "x" in shape:
                    raise Refusal("a point stops no fire; keep only lines and polygons")
                for line in [ring + ring[:1] for ring in shape.get("perimeter", [])] or [shape["line"]]:
                    barriers += [{"line": part} | width_of(feature) for part in parts_near(line, columns, rows)]
    except Refusal as refusal:
        raise Refusal(f"{where}: {refusal}")
    except (ValueError, LookupError, TypeError, AttributeError, RuntimeError) as error:
        raise Refusal(f"{where} is not a line or a polygon ({error})")
    return barriers
