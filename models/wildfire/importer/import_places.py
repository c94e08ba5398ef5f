"""Reads a vector file as named places: points, lines or polygons, each with a property `name`."""

import json

from import_ignitions import (
    Placer,
    Points,
    Refusal,
    Table,
    convert,
    feature_of,
    geometry_of,
    is_empty,
    number_of,
    plain_keys,
    touches,
)
from import_messages import note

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


def name_of(properties: Table) -> str:
    if is_empty(name := properties.get("name")) or isinstance(name, dict | list):
        raise Refusal('it has no property "name"; add one, or rename the one that has its name')
    try:
        return str(name).strip().encode().decode()
    except UnicodeError:
        raise Refusal("its name is not Unicode text; save the file as UTF-8")


def in_plots(shape: Table, chains: list[Points]) -> Table:
    if "perimeter" in shape:
        return {"perimeter": chains}
    return {"line": chains[0]} if "line" in shape else dict(zip("xy", chains[0][0]))


def read(path: str, place: Placer, columns: float, rows: float, extent: str) -> Table:
    """The import's facts: `places` for place_area.cpp, and `places_file` with what geojson.cpp must judge."""
    places: dict[str, Table] = {}
    outside = []

    def converted(feature: Table, number: int, shapes: list[tuple[Table, list[Points]]]) -> list[Table]:
        properties = plain_keys(feature.get("properties") or {})
        area = area_of([in_plots(*shape) for shape in shapes], properties)
        if not touches([chain for _, chains in shapes for chain in chains], columns, rows):
            outside.append(json.dumps(str(properties.get("name") or f"feature {number}")[:60]))
        elif (name := name_of(properties)) in places:
            raise Refusal(f"another place is named {json.dumps(name):.60} too; give each its own name")
        else:
            places[name] = area | {"name": name}
        polygons = [geometry_of(*one) for one in shapes if "perimeter" in one[0] and touches(one[1], columns, rows)]
        return [feature_of({}, number, polygons)] if polygons else []

    to_judge = convert(path, place, converted)
    if not places:
        raise Refusal(f"{path} has no place on the landscape, which spans about {extent}")
    if outside:
        listed = ", ".join(outside[:5]) + ", ..." * (len(outside) > 5)
        note(f"{len(outside)} of the places in {path} are left out, as they are outside the landscape: {listed}")
    return {"places": list(places.values()), "places_file": to_judge}
