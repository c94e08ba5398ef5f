"""When each band of a raster of weather begins to hold. A time that is stated is read, or else refused."""

import itertools
import re
from datetime import datetime, timedelta

from import_coordinates import Coordinate, coordinates_of
from import_layers import Layer

EPOCH = datetime(1970, 1, 1)
# Units of time as UDUNITS spells them, in lower case. Its months and years are no calendar's, so they are left out.
STEPS_S = {
    "weeks?": 604_800,
    "d|days?": 86_400,
    "h|hrs?|hours?": 3600,
    "mins?|minutes?": 60,
    "s|secs?|seconds?": 1,
    "ms|msecs?|milliseconds?": 1e-3,
    "us|microseconds?": 1e-6,
    "ns|nanoseconds?": 1e-9,
}
SINCE = re.compile(r"\s+(?:since|after|from|ref|@)\s+")
ORIGIN = re.compile(
    r"(\d{4}|1)-(\d\d?)-(\d\d?)(?:(?: +|t)(\d\d?)(?::(\d\d?))?(?::([\d.]+))?)?"
    r" *(?:z|utc|gmt)? *(?:([+ -])(\d\d?):?(\d\d)?)?"
)
REAL_CALENDARS = ["", "standard", "gregorian", "proleptic_gregorian"]
CALENDARS_OF_365_DAYS = ["noleap", "365_day"]
OF_ISSUE = re.compile(r"ref(erence)?[ _]?time|(?<![a-z])(init|issue|run[ _]?time)")


def step_s(unit: str) -> float | None:
    return next((seconds for names, seconds in STEPS_S.items() if re.fullmatch(names, unit.lower())), None)


def without_leap_days(origin: datetime, elapsed: timedelta) -> datetime:
    years, rest = divmod(origin.replace(year=EPOCH.year) - EPOCH + elapsed, timedelta(days=365))
    return (EPOCH + rest).replace(year=origin.year + years)


def date_of(time: Coordinate, layer: Layer) -> datetime:
    """In UTC."""
    unit, calendar = time.labels["units"], time.labels["calendar"].lower()
    step, *since = SINCE.split(unit.lower())
    if not (seconds := step_s(step)) or not (parts := ORIGIN.fullmatch(" ".join(since))):
        layer.refuse(
            f'has its {time.name} in "{unit:.80}", which is not understood; write that unit as in '
            '"hours since 2024-08-01 00:00"'
        )
    if calendar not in REAL_CALENDARS + CALENDARS_OF_365_DAYS:
        layer.refuse(f'has the calendar "{calendar:.40}", whose dates are not ours; convert it to the standard one')
    year, month, day, hour, minute, second, sign, zone_h, zone_min = parts.groups("0")
    ahead = timedelta(hours=int(zone_h), minutes=int(zone_min)) * (-1 if sign == "-" else 1)
    origin = datetime(int(year), int(month), int(day), int(hour), int(minute))
    elapsed = timedelta(seconds=round(float(second) + time.value * seconds))
    if calendar in CALENDARS_OF_365_DAYS:
        return without_leap_days(origin, elapsed) - ahead
    if calendar != "proleptic_gregorian" and origin < datetime(1582, 10, 15):
        # The standard calendar is the Julian one until then.
        centuries = (origin.year - (origin.month < 3)) // 100
        elapsed += timedelta(days=centuries - centuries // 4 - 2)
    return origin + elapsed - ahead


def is_a_date(one: Coordinate) -> bool:
    unit, name = one.labels["units"], (one.labels["standard_name"] or one.name).lower()
    is_of_time = one.labels["axis"] == "T" or re.search("time|date", name) or SINCE.search(unit.lower())
    return bool(is_of_time and unit and not step_s(unit))


def is_of_issue(one: Coordinate) -> bool:
    return bool(OF_ISSUE.search((one.labels["standard_name"] or f"{one.name} {one.labels['long_name']}").lower()))


def time_of(layer: Layer) -> datetime | None:
    """All that the band says of it must agree."""
    coordinates = coordinates_of(layer)
    dates = [one for one in coordinates if is_a_date(one)]
    times = {date_of(one, layer) for one in dates if not is_of_issue(one)}
    if valid := layer.metadata.get("GRIB_VALID_TIME"):
        times.add(EPOCH + timedelta(seconds=int(valid.split()[0])))
    if dates and not times:
        times = {date_of(one, layer) + timedelta(seconds=lead_s) for one in dates for lead_s in leads_s(layer)}
        if not times:
            layer.refuse(f'says when it was issued, in "{dates[0].name}", but not when it holds; add the valid time')
    if len(times) > 1:
        layer.refuse(f"dates band {layer.band} both {min(times)} and {max(times)}; keep only the time when it holds")
    return min(times, default=None)


def leads_s(layer: Layer) -> list[int]:
    """Its coordinates that are lengths of time."""
    return [round(one.value * step) for one in coordinates_of(layer) if (step := step_s(one.labels["units"]))]


def times_of(bands: list[Layer], band_s: float | None) -> list[str]:
    """None if no band has one. A single band holds at all times."""
    if len(bands) == 1:
        return []
    try:
        times = [f"{time.isoformat()}Z" for time in map(time_of, bands) if time]
        leads = [] if times else list(map(leads_s, bands))
    except (ValueError, OverflowError):
        bands[0].refuse("has times that are no dates; correct them")
    if 0 < len(times) < len(bands):
        bands[0].refuse(f"has dates in only {len(times)} of its {len(bands)} bands; give each one")
    for gap_s in (later - lead for pair in itertools.pairwise(leads) for lead, later in zip(*pair)):
        if band_s and gap_s not in (0, round(band_s)):
            bands[0].refuse(f"says that two of its bands are {gap_s} s apart; correct band_s, or give them dates")
    for band, (before, time) in enumerate(itertools.pairwise(times), 2):
        if time <= before:
            bands[0].refuse(f"has {time} in band {band}, after {before}; keep one band for each time, in order")
    return times


def shared_times(rasters: list[list[Layer]], band_s: float | None) -> list[str]:
    """Of the rasters that have any."""
    dated = [(bands[0], times) for bands in rasters if (times := times_of(bands, band_s))]
    for (one, times), (other, other_times) in itertools.pairwise(dated):
        if times != other_times:
            other.refuse(f"has bands of other times than {one.path}; give both the same")
    return dated[0][1] if dated else []
