"""Reads vector files as a scenario's ignitions and barriers. import_landscape.py places them, and events.cpp takes them."""

import json
import math
import re
from collections.abc import Callable
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from import_kml import DAY_ONLY
from import_vectors import SEVERAL_TIMES, is_geojson, is_same_crs, read_as_geojson

Table = dict[str, Any]
Points = list[list[float]]

GEOJSON_MEMBERS = {"type", "id", "bbox", "crs", "geometry", "properties", "coordinates", "geometries"}
# One word of a name, such as "Date" in "FireDiscoveryDate", or all of "FIREDATE".
TIME_WORDS = re.compile(
    r"(?!update|validate|candidate|timezone)(\w*(time|date)|(time|date)\w*)"
    r"|when|start(ed|s)?|begin|ignited|dtg|year|month|day|doy|hours?|minutes?|seconds|t|delay|elapsed"
)
# All of a name, since "min" or "hr" among other words may be a minimum or a class of fuel.
TIME_NAMES = re.compile(r"(offset|ign[a-z]*|lit|after|at)_(s|secs?|mins?|h|hrs?)|secs?|mins?|hrs?")
MONTH = (
    "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)"
)
YEAR = r"(19|20)\d\d"
# These are dates or times wherever they stand in a text.
TIME_IN_TEXT = re.compile(
    rf"(?<![\w.-])({YEAR}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.]{YEAR}|[012]?\d:[0-5]\d|\d\d? ?[ap]m\b|\d{{4,6}}z\b"
    rf"|\d\d?(st|nd|rd|th)?\W*{MONTH}\W*{YEAR}|{MONTH}\W+\d\d?(st|nd|rd|th)?\W+{YEAR})(?!\d)"
)
# These only if they are all of it: short dates, those without separators, and seconds or milliseconds since 1970.
TIME_ALONE = re.compile(
    rf"\d\d?[-/]\d\d?[-/]\d\d|\d\d\.\d\d\.\d\d|\d\d?\W?{MONTH}(\W?\d\d)?|{MONTH}\W+\d\d?"
    rf"|{YEAR}[01]\d[0-3]\d([t_ ]?(\d\d){{1,3}}z?)?|1\d{{9}}(\d{{3}})?(\.0)?"
)
ZONE_NAMES = {"tz", "timezone", "time_zone", "utc_offset"}
# A "zone" or an "offset" may be of many kinds, so its value must tell.
ZONE_VALUE = re.compile(r"UTC|(?!WES?T|EAST)[A-Z]{2,3}T|(UTC|GMT)? ?[+-]\d\d?(:?\d\d)?")
NUMBER_WORDS = {"id", "objectid", "fid", "phone", "area"}


class Refusal(Exception):
    """Its text is the cause and the mend."""


def words_of(name: str) -> list[str]:
    return [word.lower() for word in re.findall(r"[A-Z]+(?![a-z])|[A-Z]?[a-z]+|\d+", name)]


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


def is_a_time(name: str, value: Any) -> bool:
    text, words = (value if isinstance(value, str) else json.dumps(value)).strip().lower(), words_of(name)
    if any(map(TIME_WORDS.fullmatch, words)) or TIME_NAMES.fullmatch("_".join(words)):
        return bool(re.search(r"\d|noon|night|morning|evening", text))
    return bool(TIME_IN_TEXT.search(text) or (TIME_ALONE.fullmatch(text) and NUMBER_WORDS.isdisjoint(words)))


def time_of(value: Any, date: Any) -> str:
    """The model reads the text. ArcGIS writes a time as milliseconds since 1970, and others as seconds."""
    text = str(value)
    if since_1970 := re.fullmatch(r"(1\d{9})(\.\d+)?|([6-9]\d{8}|[1-3]\d{9})\d{3}(\.0)?", text):
        return datetime.fromtimestamp(int(since_1970[1] or since_1970[3]), timezone.utc).isoformat()
    return f"{date} {text}" if date and re.match(r"\s*\d\d?:", text) else text


def plain_keys(properties: Table) -> Table:
    """Radius (m) becomes radius_m."""
    return {"_".join(re.findall(r"[^\W_]+", key.lower())): value for key, value in properties.items()}


def check_description(properties: Table, name: str, unit: str = "m") -> None:
    """ArcGIS writes a KML's properties only as a table in each description."""
    text = re.sub(r"<[^<>]*>", " ", str(properties.get("description", "")))
    if stated := re.search(rf"\b{name}[ _(]+{unit}\b[\s):=]*\d+", text, re.IGNORECASE):
        raise Refusal(
            f'its description says "{" ".join(stated[0].split())}"; give that as the property "{name}_{unit}"'
        )


def settings_of(feature: Table, time_s: float | None) -> Table:
    """The properties that mean something. A feature whose time goes by another name must not be lit at the start."""
    written = {key: value for key, value in (feature.get("properties") or {}).items() if not is_empty(value)}
    properties = plain_keys(written)
    radius = {"radius_m": number_of(properties["radius_m"], "radius_m")} if "radius_m" in properties else {}
    for key in properties:
        if not radius and re.search("radius|diameter", key):
            raise Refusal(f'"{key}" looks like its radius; give that in metres as "radius_m", or remove it')
    if not radius:
        check_description(properties, "radius")
    if time_s is not None:
        return {"time_s": time_s} | radius
    if SEVERAL_TIMES in written:
        raise Refusal(
            f'its points have times from {written[SEVERAL_TIMES]}; save it as lines that each have one "time", or set '
            "wildfire.ignitions_time_s = 0 to light every feature as the run starts"
        )
    if DAY_ONLY in written:
        raise Refusal(
            f'the TimeSpan or TimeStamp of this placemark, or of its folder, is "{written[DAY_ONLY]:.40}", with no time '
            "of day; write one, as in 2024-08-01T14:00:00-07:00, or set wildfire.ignitions_time_s = 0 to light every "
            "feature as the run starts"
        )
    times: Table = {"time": time_of(properties["time"], properties.get("date"))} if "time" in properties else {}
    for key, value in properties.items():
        is_a_zone = key in ZONE_NAMES or (re.search("zone|^tz|^offset$", key) and ZONE_VALUE.fullmatch(str(value)))
        if times and is_a_zone and re.search(r"[ T]\d\d?:[\d:.]+ *([AP]M)?$", times["time"].strip().upper()):
            raise Refusal(
                f'"{key}" stands apart from its time; write the zone in the time, as in 2024-08-01T14:00-07:00'
            )
    if not times and properties.keys() >= {"tick", "time_s"}:
        raise Refusal(
            "it was exported with no date, and its time_s counts from another run's start; to light it as this run "
            f"starts, set wildfire.ignitions_time_s = 0, or {properties['time_s']} if both runs start at the same time"
        )
    if "time_s" in properties:
        times["time_s"] = number_of(properties["time_s"], "time_s")
    if not times:
        check_description(properties, "time", "s")
    members = {key: value for key, value in feature.items() if key not in GEOJSON_MEMBERS}
    for key, value in (members | written).items():
        if not times and is_a_time(key, value):
            raise Refusal(
                f'"{key}" looks like its time; rename that to "time" among its properties, or set '
                "wildfire.ignitions_time_s = 0 to light every feature as the run starts"
            )
    return times | radius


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


def check_collection(document: Table, features: list[Table]) -> None:
    """A time beside the features may be theirs, or only that of the file."""
    for key, value in (document | (document.get("properties") or {})).items():
        if key.lower() in ("time", "time_s") and not is_empty(value):
            if not all(feature.keys() & {"time", "time_s"} for feature in features):
                raise Refusal(
                    f'"{key}" stands beside the features; write it among the properties of each, or set '
                    "wildfire.ignitions_time_s = 0 to light every feature as the run starts"
                )


def cut_off_of(feature: Table, lit_s: float | None) -> Table | None:
    """When an exported fire had reached its landscape's edge: `time_s` in this run, a `time`, or neither if unknown."""
    facts = {key: value for key, value in (feature.get("properties") or {}).items() if not is_empty(value)}
    if facts.get("cut_off") != "yes":
        return None
    if lit_s is not None and facts.keys() >= {"time_s", "reached_edge_s"}:
        earlier_s = number_of(facts["time_s"], "time_s") - number_of(facts["reached_edge_s"], "reached_edge_s")
        return {"time_s": lit_s - earlier_s}
    return {"time": time_of(facts["reached_edge_at"], None)} if "reached_edge_at" in facts else {}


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
        raise Refusal(f"cannot read {path} as points, lines or polygons: {error}")


def read(
    path: str,
    time_s: float | None,
    plot_m: float,
    place: Callable[[Points, str | None], Points],
    note: Callable[[str], None],
) -> Table:
    """The import's facts `ignitions` and, for those that were exported, `earlier_cut_offs` and `earlier_rims`.

    `time_s` replaces every feature's own time. `place` makes plots of points in the CRS that the file names.
    """
    document, where = load(path), path
    ignitions: list[Table] = []
    cut_offs: list[Table] = []
    rims: dict[str, list[str]] = {}
    fire_ages: dict[str, Table] = {}
    lacks_ages = False
    empty = []
    try:
        features = document.get("features", [document])
        for number, feature in enumerate(features, 1):
            where, crs = f"{path}, feature {number}", crs_of(document, feature)
            if shapes := shapes_of(feature.get("geometry", feature), lambda points: place(points, crs)):
                settings, ages, fire_age = settings_of(feature, time_s), rim_ages_of(feature), fire_age_of(feature)
                ignitions += [shape | settings | ({} if ages else fire_age) for shape in shapes]
                cut_off = cut_off_of(feature, None if "time" in settings else settings.get("time_s"))
                if cut_off is not None and cut_off not in cut_offs:
                    cut_offs.append(cut_off)
                when = json.dumps({key: value for key, value in settings.items() if key != "radius_m"})
                if ages:
                    for (x, y), (*_, age_s) in zip(place([cell[:2] for cell in ages], None), ages):
                        rims.setdefault(when, []).append(f"{x * plot_m:.2f} {y * plot_m:.2f} {age_s}")
                if fire_age:
                    rims.setdefault(when, [])
                    fire_ages[when] = fire_age
                lacks_ages |= ages is None and not fire_age
            else:
                empty.append(number)
        where = path
        check_collection(document, ignitions)
        if lacks_ages:
            note(f"{path} has lost part of its rim_ages, so the front may start up to a cell behind; use the GeoJSON")
        if cut_offs:
            note(f"{path} is of a fire that the landscape's edge had cut off, so it lacks whatever burnt beyond that")
    except Refusal as refusal:
        raise Refusal(f"{where}: {refusal}")
    except (ValueError, LookupError, TypeError, AttributeError, RuntimeError) as error:
        cause = f"it has no {error}" if isinstance(error, KeyError) else error
        raise Refusal(f"{where} is not GeoJSON of points, lines or polygons, as ogr2ogr -f GeoJSON makes ({cause})")
    if not ignitions:
        raise Refusal(f"{path} has no point, line or polygon; add one, or leave ignitions out of the scenario")
    if empty:
        count = f"{len(empty)} of its {len(features)} features"
        note(f"{path} has no geometry in {count}, which light nothing; the first is number {empty[0]}")
    earlier = {
        "earlier_cut_offs": cut_offs,
        "earlier_rims": [
            json.loads(when) | {"ages": " ".join(cells)} | fire_ages.get(when, {}) for when, cells in rims.items()
        ],
    }
    return {"ignitions": ignitions} | {key: facts for key, facts in earlier.items() if facts}
