"""Reads a vector file as named places: its points, each with a property `name`."""

from collections.abc import Callable

from import_ignitions import Points, Refusal, Table, crs_of, is_empty, load, plain_keys, shapes_of


def read(path: str, place: Callable[[Points, str | None], Points]) -> list[Table]:
    """`place` makes plots of points in a CRS that the file names."""
    document, where = load(path), path
    places: list[Table] = []
    try:
        for number, feature in enumerate(document.get("features", [document]), 1):
            where, crs = f"{path}, feature {number}", crs_of(document, feature)
            shapes = shapes_of(feature.get("geometry", feature), lambda points: place(points, crs))
            if len(shapes) != 1 or "x" not in shapes[0]:
                raise Refusal("a place is one point; give its centroid, or remove the feature")
            if is_empty(name := plain_keys(feature.get("properties") or {}).get("name")):
                raise Refusal('it has no property "name"; add one, or rename the one that has its name')
            places.append(shapes[0] | {"name": str(name).encode().decode()})
    except Refusal as refusal:
        raise Refusal(f"{where}: {refusal}")
    except UnicodeError:
        raise Refusal(f"{where}: its name is not Unicode text; save the file as UTF-8")
    except (ValueError, LookupError, TypeError, AttributeError, RuntimeError) as error:
        raise Refusal(f"{where} is not a point ({error})")
    return places
