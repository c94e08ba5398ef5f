"""What a raster of weather says of itself: its unit, the height of its wind, and the time of each band."""

import itertools
import re
from datetime import datetime, timedelta, timezone

from import_bands import words_of
from import_layers import Layer

# These match a unit in lower case, without spaces, brackets or the signs for powers.
SPEED_UNITS = {
    "wind_m_s": "mps|m(et(er|re)s?)?(/|per)?s(ec(ond)?)?(-1)?",
    "wind_km_h": "km?ph|(km|kilomet(er|re)s?)(/|per)?h(r|our)?(-1)?",
    "wind_mph": "mph|mi(les?)?(/|per)?h(r|our)?(-1)?",
    "knots": "kts?|knots?",
}
# A unit of time in the CF conventions, which netCDF files follow.
SINCE = re.compile(
    r"(day|hour|minute|second)s? since ((?:1[6-9]|2\d)\d\d)-(\d\d?)-(\d\d?)(?:[ T](\d\d?)(?::(\d\d?))?(?::([\d.]+))?)?"
    r" ?(?:Z|UTC|GMT)? ?(?:([+-])(\d\d?):?(\d\d)?)?"
)


def speed_unit_named(name: str) -> str | None:
    return next((key for key, pattern in SPEED_UNITS.items() if re.fullmatch(pattern, name)), None)


def check_speed_unit(key: str, layer: Layer) -> None:
    """The file's name counts only if its header says nothing."""
    if stated := layer.metadata.get("GRIB_UNIT", layer.unit):
        signs = {stated: speed_unit_named(re.sub(r"[ *^._\[\]]", "", stated.lower()))}
    else:
        words = words_of(layer.name)
        names = words + ["/".join(pair) for pair in itertools.pairwise(words)]
        signs = {name: unit for name in names if (unit := speed_unit_named(name))}
    for sign, unit in signs.items():
        if key not in signs.values():
            mend = f"name it as {unit}" if unit and unit != "knots" else "convert it to m/s, km/h or mph"
            layer.refuse(f'says by its {"header" if stated else "name"} that it is in "{sign}"; {mend}')


def is_at_10_m(layer: Layer) -> bool:
    is_named_so = re.search(r"\b10[ -]?m(et(er|re)s?)?\b", layer.metadata.get("long_name", ""))
    return bool(is_named_so) or layer.metadata.get("GRIB_SHORT_NAME") == "10-HTGL"


def seconds_since_1970(layer: Layer) -> int | None:
    if valid := layer.metadata.get("GRIB_VALID_TIME"):
        return int(valid.split()[0])
    for name, value in layer.metadata.items():
        unit = layer.source.GetMetadataItem(name.removeprefix("NETCDF_DIM_") + "#units") or ""
        if name.startswith("NETCDF_DIM_") and (since := SINCE.fullmatch(unit.strip())):
            step, year, month, day, hour, minute, second, sign, zone_h, zone_min = since.groups("0")
            zone = timezone(timedelta(hours=int(zone_h), minutes=int(zone_min)) * (-1 if sign == "-" else 1))
            origin = datetime(int(year), int(month), int(day), int(hour), int(minute), tzinfo=zone)
            return round(origin.timestamp() + float(second) + timedelta(**{f"{step}s": float(value)}).total_seconds())
    return None


def times_of(bands: list[Layer]) -> list[str]:
    """None unless each band has one. A single band holds at all times."""
    try:
        seconds = [one for one in map(seconds_since_1970, bands) if one is not None]
        times = [f"{datetime.fromtimestamp(one, timezone.utc):%Y-%m-%dT%H:%M:%SZ}" for one in seconds]
    except (ValueError, OverflowError, OSError):
        bands[0].refuse("has times that are no dates; correct them")
    if len(times) < max(len(bands), 2):
        return []
    for band, (before, time) in enumerate(itertools.pairwise(times), 2):
        if time <= before:
            bands[0].refuse(f"has {time} in band {band}, after {before}; keep one band for each time, in order")
    return times


def shared_times(rasters: list[list[Layer]]) -> list[str]:
    """Of the rasters that have any."""
    dated = [(bands[0], times) for bands in rasters if (times := times_of(bands))]
    for (one, times), (other, other_times) in itertools.pairwise(dated):
        if times != other_times:
            other.refuse(f"has bands of other times than {one.path}; give both the same")
    return dated[0][1] if dated else []
