"""Reads a vector file as named places: points, lines or polygons, each with a property `name`."""

from collections.abc import Callable

from import_ignitions import Points, Refusal, Table, crs_of, is_empty, load, number_of, plain_keys, shapes_of

WIDEST_M = 20_000


def area_of(shapes: list[Table], properties: Table) -> Table:
    """One feature's shapes, and its `radius_m` if it has one."""
    if len(shapes) > 1 and any("x" in shape for shape in shapes):
        raise Refusal("a place is one point, or any lines and polygons; give its centroid, or remove the feature")
    area = shapes[0] if "x" in shapes[0] else {"parts": shapes}
    given = {key: value for key, value in properties.items() if "radius" in key and not is_empty(value)}
    if "radius_m" in given:
        if not 0 <= (radius_m := number_of(given["radius_m"], "radius_m")) <= WIDEST_M:
            raise Refusal(f"radius_m must be from 0 to {WIDEST_M}, not {radius_m}")
        return area | {"radius_m": radius_m}
    if given:
        raise Refusal(f'"{min(given)}" looks like its radius; give that in metres as "radius_m", or remove it')
    return area


def may_lie_within(place: Table, columns: int, rows: int) -> bool:
    """The model looks more closely at lines and polygons."""
    chains = [chain for part in place.get("parts", []) for chain in part.get("perimeter") or [part["line"]]]
    xs, ys = zip(*[point for chain in chains for point in chain] or [(place["x"], place["y"])])
    return bool(max(xs) >= 0 and min(xs) < columns and max(ys) >= 0 and min(ys) < rows)


def read(path: str, place: Callable[[Points, str | None], Points]) -> list[Table]:
    """`place` makes plots of points in a CRS that the file names."""
    document, where = load(path), path
    places: list[Table] = []
    try:
        for number, feature in enumerate(document.get("features", [document]), 1):
            where, crs = f"{path}, feature {number}", crs_of(document, feature)
            shapes = shapes_of(feature.get("geometry", feature), lambda points: place(points, crs))
            if not shapes:  # geojson.cpp refuses it, or leaves it out.
                continue
            area = area_of(shapes, properties := plain_keys(feature.get("properties") or {}))
            if is_empty(name := properties.get("name")):
                raise Refusal('it has no property "name"; add one, or rename the one that has its name')
            places.append(area | {"name": str(name).encode().decode()})
    except Refusal as refusal:
        raise Refusal(f"{where}: {refusal}")
    except UnicodeError:
        raise Refusal(f"{where}: its name is not Unicode text; save the file as UTF-8")
    except (ValueError, LookupError, TypeError, AttributeError, RuntimeError) as error:
        raise Refusal(f"{where} is not a point, a line or a polygon ({error})")
    return places
