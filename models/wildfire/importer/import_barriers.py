"""Makes GeoJSON in plots of a file of barriers: the parts of its lines and outlines that are on the landscape."""

from import_ignitions import Placer, Points, Table, convert, feature_of, geometry_of, line_of, touches
from osgeo import ogr


def parts_near(line: Points, columns: int, rows: int) -> list[Points]:
    """A map of roads may be far wider than the landscape."""
    if len(line) < 2 or not touches([[[x + 1, y + 1] for x, y in line]], columns + 2, rows + 2):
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


def read(path: str, place: Placer, columns: int, rows: int) -> Table:
    def converted(feature: Table, number: int, shapes: list[tuple[Table, list[Points]]]) -> list[Table]:
        near = [
            geometry_of(shape, chains) for shape, chains in shapes if "x" in shape and touches(chains, columns, rows)
        ]
        for shape, chains in shapes:
            for chain in chains:
                near += map(line_of, parts_near(chain + chain[:1] if "perimeter" in shape else chain, columns, rows))
        return [feature_of(feature, number, near)] if near else []

    return convert(path, place, converted)
