"""Finds the cells of each place in a vector file, by the rules of a wildfire's named places. See places.hpp."""

import json
import math
import os
import sys
from collections.abc import Iterator
from typing import Any

try:
    import numpy as np
    from import_ignitions import Points, Refusal, Table, convert, is_empty, plain_keys, touches
    from import_places import area_of
    from osgeo import gdal, ogr, osr
except ImportError:
    print("reading them needs GDAL; install it with: apt install python3-gdal", file=sys.stderr)
    sys.exit(2)

Array = np.ndarray[Any, Any]
TILE = 64
MOST_PLACES = 10_000
USUAL_RADIUS_M = 500
# A line of this half width has a cell in each row or column that it crosses. A polygon has none that it only borders.
THINNEST_LINE, THINNEST_RIM = 0.5, 0.49
EDGES_AT_ONCE = 32


def system_named(name: str) -> osr.SpatialReference:
    crs = osr.SpatialReference()
    try:
        crs.SetFromUserInput(name)
    except RuntimeError:
        raise Refusal(f'its crs "{name:.60}" is not known; name one such as EPSG:4326')
    crs.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return crs


class Grid:
    def __init__(self, place: Table) -> None:
        self.crs, self.corner = system_named(place["crs"]), np.array([place["west_m"], place["north_m"]])
        self.width, self.height, self.cell_m = place["width"], place["height"], place["cell_m"]
        self.plot_m = place["plot_m"]

    def cells(self, points: Points, named: str | None) -> Points:
        """GeoJSON is in longitude and latitude, unless it names another system or its numbers rule that out."""
        in_degrees = all(abs(x) <= 180 and abs(y) <= 90 for x, y in points)
        crs = system_named(named or "EPSG:4326") if named or in_degrees else self.crs
        placed = np.array(osr.CoordinateTransformation(crs, self.crs).TransformPoints(points))[:, :2]
        # The last bits of a projection depend on the processor.
        plots = np.round((placed - self.corner) / (self.plot_m, -self.plot_m), 5)
        return list((plots * (self.plot_m / self.cell_m)).tolist())

    def extent(self) -> str:
        corners = [self.corner.tolist(), (self.corner + np.array([self.width, -self.height]) * self.cell_m).tolist()]
        to_degrees = osr.CoordinateTransformation(self.crs, system_named("EPSG:4326"))
        (west, north, _), (east, south, _) = to_degrees.TransformPoints(corners)
        return f"longitude {west:.4f} to {east:.4f} and latitude {south:.4f} to {north:.4f}"


def span(least: float, most: float, cells: int) -> slice:
    """Those of so many cells whose centres may lie between the two."""
    return slice(int(min(max(least - 1, 0), cells)), int(min(max(most + 1, 0), cells)))


def enclosed(edges: Array, west: int, north: int, columns: int) -> Array:
    """In a band of rows, the cells that have an odd number of edges to their west."""
    (x0, y0, x1, y1), y = edges.T, north + 0.5 + np.arange(TILE)
    row, n = np.nonzero((y0 > y[:, None]) != (y1 > y[:, None]))
    x = x0[n] + (y[row] - y0[n]) / (y1[n] - y0[n]) * (x1[n] - x0[n])
    column = np.ceil(x - west - 0.5).clip(0, columns).astype(int)
    crossings = np.bincount(row * (columns + 1) + column, minlength=TILE * (columns + 1)).reshape(TILE, -1)
    return np.array(crossings[:, :-1].cumsum(axis=1) % 2, bool)


def add_near(cells: Array, edges: Array, radius: float) -> None:
    """Edges that follow each other lie close together, so each few are compared only with the cells around them."""
    for first in range(0, len(edges), EDGES_AT_ONCE):
        some = edges[first : first + EDGES_AT_ONCE]
        rows = span(some[:, 1::2].min() - radius, some[:, 1::2].max() + radius, cells.shape[0])
        across = span(some[:, ::2].min() - radius, some[:, ::2].max() + radius, cells.shape[1])
        x0, y0, x1, y1 = some.T[:, :, None, None]
        dx, dy = x1 - x0, y1 - y0
        for west in range(across.start, across.stop, 8 * TILE):
            columns = slice(west, min(west + 8 * TILE, across.stop))
            x, y = np.r_[columns] + 0.5 - x0, np.r_[rows][:, None] + 0.5 - y0
            along = ((x * dx + y * dy) / np.maximum(dx * dx + dy * dy, 1e-300)).clip(0, 1)
            cells[rows, columns] |= (np.sqrt((x - along * dx) ** 2 + (y - along * dy) ** 2) <= radius).any(axis=0)


def tiles_of(chains: list[Points], is_filled: bool, radius: float, grid: Grid) -> Iterator[tuple[int, int, Array]]:
    """The west, the north and the cells of each tile that a shape has any in."""
    ends = [np.array(chain + chain[:1] if is_filled or len(chain) == 1 else chain) for chain in chains if chain]
    edges = np.concatenate([np.hstack([points[:-1], points[1:]]) for points in ends])
    tops, bottoms = edges[:, 1::2].min(axis=1) - radius, edges[:, 1::2].max(axis=1) + radius
    rows = span(tops.min(), bottoms.max(), grid.height)
    for north in range(rows.start // TILE * TILE, rows.stop, TILE):
        if not len(near := edges[(tops < north + TILE) & (bottoms > north)]):
            continue
        columns = span(near[:, ::2].min() - radius, near[:, ::2].max() + radius, grid.width)
        west = columns.start // TILE * TILE
        width = -(-columns.stop // TILE) * TILE - west
        cells = enclosed(near, west, north, width) if is_filled else np.zeros((TILE, width), bool)
        add_near(cells, near - (west, north, west, north), radius)
        cells[grid.height - north :], cells[:, grid.width - west :] = False, False
        for left in range(0, width, TILE):
            if cells[:, left : left + TILE].any():
                yield west + left, north, cells[:, left : left + TILE]


def place_of(shapes: list[tuple[Table, list[Points]]], radius_m: float | None, grid: Grid) -> Table | None:
    """None if it has no cell on the landscape. Its own cell is the one that is nearest to its middle."""
    tiles: dict[tuple[int, int], Array] = {}
    middles = []
    for shape, chains in shapes:
        if not touches(chains, grid.width, grid.height):
            continue
        if "x" in shape:
            chains = [[[math.floor(at) + 0.5 for at in chains[0][0]]]]
            radius = (USUAL_RADIUS_M if radius_m is None else radius_m) / grid.cell_m
        else:
            thinnest = THINNEST_LINE if "line" in shape else THINNEST_RIM
            radius = max((grid.plot_m if radius_m is None else radius_m) / grid.cell_m, thinnest)
        middles += [point for chain in chains for point in chain]
        for west, north, cells in tiles_of(chains, "perimeter" in shape, radius, grid):
            tiles[west, north] = cells | tiles.get((west, north), False)
    if not tiles:
        return None
    corners = np.array(middles).clip(0, (grid.width, grid.height))
    middle = (corners.min(axis=0) + corners.max(axis=0)) / 2
    home = min(tiles, key=lambda corner: math.dist(np.add(corner, TILE / 2), middle))
    own = np.argwhere(tiles[home])[:, ::-1] + home
    x, y = own[((own + 0.5 - middle) ** 2).sum(axis=1).argmin()].tolist()
    masks = [[*corner, np.packbits(cells, bitorder="little").tobytes().hex()] for corner, cells in tiles.items()]
    return {"x": x, "y": y, "tiles": masks}


def name_of(properties: Table) -> str:
    if is_empty(name := properties.get("name")) or isinstance(name, dict | list):
        raise Refusal('it has no property "name"; add one, or rename the one that has its name')
    try:
        return str(name).strip().encode().decode()
    except UnicodeError:
        raise Refusal("its name is not Unicode text; save the file as UTF-8")


def require_whole(path: str, collection: Table) -> None:
    for feature in collection["features"]:
        raise Refusal(
            f"{path}, feature {feature['number']}: it has no geometry; give it one, in plain numbers, or remove it"
        )
    facts = collection | collection.get("properties", {})
    matched = facts.get("numberMatched")
    if facts.get("exceededTransferLimit") is True or (isinstance(matched, int) and matched > facts["number"]):
        raise Refusal(f"{path} is only part of a download; download the rest, or ask for a smaller area")


def read(path: str, grid: Grid) -> list[Table]:
    places: dict[str, Table] = {}
    outside = []

    def add(feature: Table, number: int, shapes: list[tuple[Table, list[Points]]]) -> list[Table]:
        properties = plain_keys(feature.get("properties") or {})
        radius_m = area_of([shape for shape, _ in shapes], properties).get("radius_m")
        if not (place := place_of(shapes, radius_m, grid)):
            outside.append(json.dumps(str(properties.get("name") or f"feature {number}")[:60]))
        elif (name := name_of(properties)) in places:
            raise Refusal(f"another place is named {json.dumps(name):.60} too; give each its own name")
        elif len(places) == MOST_PLACES:
            raise Refusal(f"the landscape may have {MOST_PLACES} places; keep fewer")
        else:
            places[name] = {"name": name} | place
        return []

    require_whole(path, convert(path, grid.cells, add))
    if not places:
        raise Refusal(f"{path} has no place on the landscape, which spans about {grid.extent()}")
    if outside:
        listed = ", ".join(outside[:5]) + ", ..." * (len(outside) > 5)
        print(f"{path}: places.csv leaves out the {len(outside)} that are outside the landscape: {listed}")
    return list(places.values())


if __name__ == "__main__":
    gdal.UseExceptions()
    ogr.UseExceptions()
    osr.UseExceptions()
    gdal.PushErrorHandler("CPLQuietErrorHandler")
    try:
        found = read(sys.argv[1], Grid(json.loads(sys.argv[2])))
    except Refusal as refusal:
        print(*str(refusal).splitlines(), file=sys.stderr)
        sys.exit(2)
    with os.fdopen(3, "w") as output:
        json.dump(found, output)
