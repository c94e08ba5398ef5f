"""Makes GeoJSON in plots of a vector file, such as a scenario's ignitions. geojson.cpp judges what it says."""

import json
import math
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

from import_messages import note
from import_vectors import is_geojson, is_same_crs, read_as_geojson
from osgeo import osr

Table = dict[str, Any]
Points = list[list[float]]
# Makes plots of points in the CRS that a file names, if it names one.
Placer = Callable[[Points, str | None], Points]

OF_THE_FORMAT = {"type", "bbox", "crs", "geometry", "coordinates", "geometries", "features", "number", "imported"}


class Refusal(Exception):
    """Its text is the cause and the mend."""


def is_empty(value: Any) -> bool:
    """A table's empty cell is written in each of these ways."""
    return value is None or value != value or (isinstance(value, str) and not value.strip())


def number_of(value: Any, name: str) -> float:
    """A whole number stays one, since what is imported is part of a run's identity."""
    try:
        if not isinstance(value, bool) and math.isfinite(float(value)):
            return value if isinstance(value, int) else float(value)
    except (ValueError, TypeError, OverflowError):
        pass
    raise Refusal(f"{name} must be a number, not {json.dumps(value):.40}")


def shapes_of(geometry: Table | None, place: Callable[[Points], Points]) -> list[Table]:
    def placed(points: list[list[Any]]) -> Points:
        if not all(isinstance(point, list) and len(point) >= 2 for point in points):
            raise Refusal("each position must be [longitude, latitude]")
        return place([[number_of(value, "a coordinate") for value in point[:2]] for point in points])

    if geometry is None:
        return []
    kind = geometry["type"].strip().lower()
    if kind == "geometrycollection":
        return [shape for part in geometry["geometries"] for shape in shapes_of(part, place)]
    if not (coordinates := geometry["coordinates"]):
        return []
    if kind.startswith("multi"):
        return [shape for part in coordinates for shape in shapes_of({"type": kind[5:], "coordinates": part}, place)]
    if kind == "point":
        return [dict(zip("xy", placed([coordinates])[0]))]
    if kind == "linestring":
        return [{"line": placed(coordinates)}]
    if kind == "polygon":
        return [{"perimeter": [placed(ring) for ring in coordinates]}]
    raise Refusal(f'its geometry must be points, lines or polygons, not "{geometry["type"]:.40}"')


def plain_keys(properties: Table) -> Table:
    """Radius (m) becomes radius_m."""
    return {"_".join(re.findall(r"[^\W_]+", key.lower())): value for key, value in properties.items()}


def crs_of(document: Table, feature: Table) -> str | None:
    """The file, the feature and its geometry may each name one. Old programs give a code, and not a name."""
    names = set()
    parts: list[Table] = [document, feature, feature.get("geometry") or {}]
    for crs in (part["crs"] for part in parts if part.get("crs")):
        named = crs.get("properties") or {} if isinstance(crs, dict) else {}
        if "name" not in named and "code" not in named:
            raise Refusal('its crs has no name; write "crs": {"type": "name", "properties": {"name": "EPSG:32611"}}')
        names.add(named["name"] if "name" in named else f"EPSG:{named['code']}")
    for other in sorted(names)[1:]:
        if not is_same_crs(min(names), other):
            raise Refusal(f'its crs is both "{min(names):.60}" and "{other:.60}"; keep one')
    return min(names, default=None)


def cut_off_of(feature: Table, lit_s: float | None) -> Table | None:
    """When an exported fire had reached its landscape's edge: `time_s` in this run, a `time`, or neither if unknown."""
    facts = {key: value for key, value in (feature.get("properties") or {}).items() if not is_empty(value)}
    if facts.get("cut_off") != "yes":
        return None
    if lit_s is not None and facts.keys() >= {"time_s", "reached_edge_s"}:
        earlier_s = number_of(facts["time_s"], "time_s") - number_of(facts["reached_edge_s"], "reached_edge_s")
        return {"time_s": lit_s - earlier_s}
    return {"time": str(facts["reached_edge_at"])} if "reached_edge_at" in facts else {}


def rim_ages_of(feature: Table) -> Points | None:
    """An export's longitudes, latitudes and ages. None if they are cut short, as in a shapefile."""
    text = str((feature.get("properties") or {}).get("rim_ages") or ".")
    if not text.endswith("."):
        return None
    cells, lon, lat = [], 0, 0
    for cell in text[:-1].split():
        if not (numbers := re.fullmatch(r"(-?\d{1,10}),(-?\d{1,10}),(\d{1,10})", cell)):
            raise Refusal(f'its rim_ages has "{cell:.40}", which no export writes; remove that property')
        lon, lat = lon + int(numbers[1]), lat + int(numbers[2])
        cells.append([lon / 1e7, lat / 1e7, int(numbers[3])])
    return cells


def fire_age_of(feature: Table) -> Table:
    """An export's `fire_age_s`, if it has one."""
    if is_empty(value := (feature.get("properties") or {}).get("fire_age_s")):
        return {}
    if not 0 <= (age_s := number_of(value, "fire_age_s")) <= 1e9:
        raise Refusal(f"its fire_age_s is {age_s}, which no export writes; remove that property")
    return {"fire_age_s": round(age_s)}


def load(path: str) -> Any:
    try:
        if not is_geojson(path):
            return read_as_geojson(path)
        return json.loads(Path(path).read_bytes())
    except OSError as error:
        raise Refusal(f"cannot read {path}; paths are relative to the scenario ({error.strerror})")
    except UnicodeDecodeError:
        raise Refusal(f"{path} is not Unicode text; save it as UTF-8, or convert it with ogr2ogr -f GeoJSON")
    except (ValueError, RecursionError) as error:
        raise Refusal(f"{path} is not JSON ({error}); correct it there, or convert it with ogr2ogr -f GeoJSON")
    except RuntimeError as error:
        cause = str(error) or "one of its rows has something else in place of a shape; correct or remove that"
        raise Refusal(f"cannot read {path} as points, lines or polygons: {cause}")


def strict(value: Any, depth: int = 4) -> Any:
    """What any reader of JSON takes."""
    if isinstance(value, dict) and depth:
        return {strict(key): strict(one, depth - 1) for key, one in value.items() if not is_empty(one)}
    if isinstance(value, list) and depth:
        return [strict(one, depth - 1) for one in value]
    if value is None or (isinstance(value, int | float) and abs(value) < 1e18):
        return value
    return str(value).encode(errors="replace").decode()


def members_of(part: Table) -> Table:
    return dict(strict({key: value for key, value in part.items() if key not in OF_THE_FORMAT}))


def chains_of(shape: Table) -> list[Points]:
    """A copy."""
    chains = shape.get("perimeter") or [shape["line"] if "line" in shape else [[shape["x"], shape["y"]]]]
    return [list(chain) for chain in chains]


def geometry_of(shape: Table, chains: list[Points]) -> Table:
    if "perimeter" in shape:
        return {"type": "Polygon", "coordinates": chains}
    return line_of(chains[0]) if "line" in shape else {"type": "Point", "coordinates": chains[0][0]}


def line_of(points: Points) -> Table:
    return {"type": "LineString", "coordinates": points}


def feature_of(feature: Table, number: int, geometries: list[Table], **imported: Any) -> Table:
    geometry = {"type": "GeometryCollection", "geometries": geometries}
    return members_of(feature) | {"type": "Feature", "number": number, "geometry": geometry, "imported": imported}


def collection_of(document: Table, features: list[Table]) -> Table:
    """Its `number` counts those that are left out too."""
    members = members_of(document) | {"number": len(document["features"])} if "features" in document else {}
    return members | {"type": "FeatureCollection", "features": features}


def place_anywhere(points: Points, crs: str | None, place: Placer) -> Points:
    """A point on the far side of the Earth may have no place in the landscape's projection, and is then infinite."""
    try:
        return place(points, crs)
    except RuntimeError:
        osr.DontUseExceptions()
        try:
            return place(points, crs)
        finally:
            osr.UseExceptions()


def convert(
    path: str, place: Placer, converted: Callable[[Table, int, list[tuple[Table, list[Points]]]], list[Table]]
) -> Table:
    """`converted` is given each feature, its number, and each of its shapes with its chains of plots."""
    document, where = load(path), path
    try:
        features, chains_by_crs = [], dict[tuple[str | None, bool], list[Points]]()
        for number, feature in enumerate(document.get("features", [document]), 1):
            where, crs = f"{path}, feature {number}", crs_of(document, feature)
            shapes = shapes_of(feature.get("geometry", feature), lambda points: points)
            features.append((feature, number, placed := [(one, chains_of(one)) for one in shapes]))
            for chain in (chain for _, chains in placed for chain in chains):
                may_be_degrees = all(abs(x) <= 180 and abs(y) <= 90 for x, y in chain)
                chains_by_crs.setdefault((crs, may_be_degrees), []).append(chain)
        # All at once, since a projection takes long to prepare.
        for (crs, _), chains in chains_by_crs.items():
            plots = iter(place_anywhere([point for chain in chains for point in chain], crs, place))
            for chain in chains:
                chain[:] = [next(plots) for _ in chain]
        kept = []
        for feature, number, placed in features:
            where = f"{path}, feature {number}"
            kept += converted(feature, number, placed) if placed else [feature_of(feature, number, [])]
        return collection_of(document, kept)
    except Refusal as refusal:
        raise Refusal(f"{where}: {refusal}")
    except (ValueError, LookupError, TypeError, AttributeError, RuntimeError) as error:
        cause = f"it has no {error}" if isinstance(error, KeyError) else error
        raise Refusal(f"{where} is not GeoJSON of points, lines or polygons, as ogr2ogr -f GeoJSON makes ({cause})")


def touches(chains: list[Points], columns: float, rows: float) -> bool:
    xs, ys = zip(*(point for chain in chains for point in chain))
    return all(map(math.isfinite, xs + ys)) and max(xs) >= 0 and min(xs) < columns and max(ys) >= 0 and min(ys) < rows


class EarlierFire:
    """What exported perimeters say of the run that made them. `time_s` replaces their own times."""

    def __init__(self, path: str, time_s: float | None, plot_m: float, place: Placer) -> None:
        self.path, self.time_s, self.plot_m, self.place = path, time_s, plot_m, place
        self.cut_offs: list[Table] = []
        self.rims: dict[str, Table] = {}

    def when_of(self, feature: Table) -> Table:
        properties = plain_keys(strict(feature.get("properties") or {}))
        if self.time_s is None and isinstance(properties.get("time"), str):
            return {"time": properties["time"]}
        return {"time_s": number_of(properties.get("time_s", 0), "time_s") if self.time_s is None else self.time_s}

    def add(self, feature: Table) -> Table:
        """Returns the age of the whole fire, if its rim's ages are lost."""
        if not (feature.get("properties") or {}).keys() & {"cut_off", "rim_ages", "fire_age_s"}:
            return {}
        when, ages, fire_age = self.when_of(feature), rim_ages_of(feature), fire_age_of(feature)
        if (cut_off := cut_off_of(feature, when.get("time_s"))) is not None and cut_off not in self.cut_offs:
            note(f"{self.path} is of a fire that the landscape's edge had cut off, so it lacks what burnt beyond that")
            self.cut_offs.append(cut_off)
        if ages or fire_age:
            rim = self.rims.setdefault(json.dumps(when), when | {"ages": []})
            rim |= fire_age
            for (x, y), (*_, age_s) in zip(self.place([cell[:2] for cell in ages], None), ages) if ages else []:
                rim["ages"].append(f"{x * self.plot_m:.2f} {y * self.plot_m:.2f} {age_s}")
        elif ages is None:
            note(f"{self.path} has lost part of its rim_ages, so the front may start a cell behind; use the GeoJSON")
        return {} if ages else fire_age

    def facts(self) -> Table:
        rims = [rim | {"ages": " ".join(rim["ages"])} for rim in self.rims.values()]
        return {key: facts for key, facts in [("earlier_cut_offs", self.cut_offs), ("earlier_rims", rims)] if facts}


def read(path: str, time_s: float | None, grid: Any, extent: str, place: Placer) -> Table:
    """The import's facts `ignitions` and, for those that were exported, `earlier_cut_offs` and `earlier_rims`."""
    earlier = EarlierFire(path, time_s, grid.plot_m, place)
    outside: list[str] = []

    def converted(feature: Table, number: int, shapes: list[tuple[Table, list[Points]]]) -> list[Table]:
        within, features = [], []
        for shape, plots in shapes:
            if touches(plots, grid.columns, grid.rows):
                within.append(geometry_of(shape, plots))
            elif not outside:  # Of a whole country's features, one is enough to be refused.
                mend = "write the longitude first, or remove the feature"
                outside.append(f"{chains_of(shape)[0][0]} is outside the landscape, which spans about {extent}; {mend}")
                features.append(feature_of(feature, number, [], outside=outside[0]))
        brief = feature | {"properties": (feature.get("properties") or {}) | {"rim_ages": None}}
        return features + [feature_of(brief, number, within, **earlier.add(feature))] if within else features

    ignitions = convert(path, place, converted)
    if not ignitions["features"]:
        raise Refusal(f"{path} has no point, line or polygon; add one, or leave ignitions out of the scenario")
    if outside and len(ignitions["features"]) == 1:
        raise Refusal(f"{path}, feature {ignitions['features'][0]['number']}: {outside[0]}")
    return {"ignitions": ignitions} | earlier.facts()
