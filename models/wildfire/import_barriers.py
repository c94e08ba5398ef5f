"""Reads a vector file as firebreaks that stand from the start: its lines, and the outlines of its polygons."""

from collections.abc import Callable

from import_ignitions import Points, Refusal, Table, crs_of, is_empty, load, number_of, shapes_of
from import_messages import note
from osgeo import ogr


def parts_near(line: Points, columns: int, rows: int) -> list[Points]:
    """A map of roads may be far wider than the landscape."""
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
    properties = {key.lower(): value for key, value in (feature.get("properties") or {}).items()}
    return {} if is_empty(properties.get("width_m")) else {"width_m": number_of(properties["width_m"], "width_m")}


def read(path: str, place: Callable[[Points, str | None], Points], columns: int, rows: int) -> list[Table]:
    """`place` makes plots of points in a CRS that the file names."""
    document, where = load(path), path
    barriers: list[Table] = []
    try:
        for number, feature in enumerate(document.get("features", [document]), 1):
            where, crs = f"{path}, feature {number}", crs_of(document) or crs_of(feature)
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
