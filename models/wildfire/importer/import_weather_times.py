"""When each band of a raster of weather begins to hold. A time that is stated is read, or else refused."""

import itertools
import json
import math
import os
import re
from contextlib import suppress
from datetime import datetime, timedelta

from import_coordinates import Coordinate, bounds_of, coordinates_of, variable_of
from import_grib import period_s_of
from import_labels import GRIB_TEMPLATES, PERIOD, TAGS_OF_TIMES, TIME_IN_NAME, TIME_IN_WORDS, WHOLE_TIME
from import_layers import Layer
from import_messages import Options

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
OF_END = re.compile(r"(?<![a-z])(end|until|expir)")
SECONDS_SINCE_1970 = r"(?<![\d.])1\d{9}(\d{3})?(?!\d)"  # or milliseconds
NAMES_OF_LEADS = ["lead", "lead_time", "leadtime", "step", "forecast_hour", "forecast_period"]
# cfgrib's and THREDDS's.
LABELS_OF_MEANS = ["GRIB_stepType", "Grib_Statistical_Interval_Type", "Grib2_Statistical_Process_Type"]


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


def texts_with_times(layer: Layer) -> list[str]:
    """Its name, and the tags of the band or of its file that are named as a time is."""
    tags = layer.source.GetMetadata() | layer.metadata
    texts = [layer.source.GetRasterBand(layer.band).GetDescription(), tags.get("long_name", "")]
    found = [text for text in texts if re.search(f"{TIME_IN_WORDS}|{SECONDS_SINCE_1970}", text.lower())]
    is_tag = re.compile(TAGS_OF_TIMES).fullmatch
    return found + [f"{key}={text}" for key, text in tags.items() if is_tag(key.lower()) and re.search("[1-9]", text)]


def place_of(text: str) -> str:
    """The tag that one of texts_with_times() is, or "" for a name. To ignore one band's is to ignore all bands'."""
    key = text.partition("=")[0]
    return key if re.fullmatch(TAGS_OF_TIMES, key.lower()) else ""


def time_in(text: str) -> datetime | None:
    """In UTC, if it has one whole time with its zone, and no sign of another."""
    if not (parts := re.search(WHOLE_TIME, text := text.lower())) or OF_ISSUE.search(text) or OF_END.search(text):
        return None
    *numbers, sign, zone_h, zone_min = parts.groups("0")
    ahead = timedelta(hours=int(zone_h), minutes=int(zone_min)) * (-1 if sign == "-" else 1)
    with suppress(ValueError, OverflowError):
        time = datetime.strptime(" ".join(numbers), "%Y %m %d %H %M %S") - ahead
        return None if re.search(TIME_IN_WORDS, text.replace(parts[0], " ")) else time
    return None


def are_periods(texts: set[str]) -> bool:
    """Such as 12:00-13:00, which reads as a time and its zone. forecast_times.cpp judges a table's times likewise."""
    found = sorted(parts.groups() for text in texts if (parts := re.search(PERIOD, text.lower())))
    if len({end for *_, end in found}) > 2:
        return True
    overlaps = any(day == later[0] and end > later[1] for (day, _, end), later in itertools.pairwise(found))
    return bool(found) and all(begin < end for _, begin, end in found) and not overlaps


def is_mean_over_time(layer: Layer) -> bool:
    methods = re.findall(r"((?:\w+: *)+)(\w+)", layer.metadata.get("cell_methods", "").lower())
    others = [layer.metadata.get(label, "").lower() for label in LABELS_OF_MEANS]
    axes = [
        "time|da(y|te)|step",
        *(rf"\b{re.escape(one.name.lower())}:" for one in coordinates_of(layer) if is_a_date(one)),
    ]
    is_mean = any(method == "mean" and re.search("|".join(axes), names) for names, method in methods)
    return is_mean or bool({"avg", "average"} & {*others})


def check_times(bands: list[Layer], options: Options) -> None:
    """Reads the times that labels have in words, and refuses any other sign of one that time_of() cannot read."""
    ignored = options.get("ignore_labels", "").splitlines()

    def refuse(layer: Layer, label: str, cause: str, mend: str) -> None:
        if label not in ignored and "news.first_band_s" not in options:
            listed = json.dumps([*ignored, label], ensure_ascii=False)
            layer.refuse(f'has "{label:.80}" in band {layer.band}, {cause}, set ignore_labels = {listed} {mend}')

    written = [texts_with_times(layer) for layer in bands]
    vouched_for = {place_of(text) for texts in written for text in texts if text in ignored}
    has_periods = are_periods({text for texts in written for text in texts})
    for layer, texts in zip(bands, written):
        dates = [one for one in coordinates_of(layer) if is_a_date(one)]
        if is_mean_over_time(layer) and dates and not any(bounds_of(layer, one) for one in dates):
            label = next(layer.metadata[key] for key in ["cell_methods", *LABELS_OF_MEANS] if layer.metadata.get(key))
            cause = "but does not say over which period; give its times bounds. Or, if each is its period's beginning"
            refuse(layer, label, cause, "in the weather's table")
        for label in unread_leads(layer) if may_be_of_issue(layer) else []:
            refuse(
                layer,
                label,
                "so its time may be that of issue; add the valid time. Or, if it is that",
                "in the weather's table",
            )
        if dates or "GRIB_VALID_TIME" in layer.metadata:
            continue
        if vouched_for:
            for text in (text for text in texts if time_in(text) and place_of(text) not in vouched_for):
                cause = "beside a time that is ignored; remove that from the file. Or, to time the bands yourself"
                refuse(layer, text, cause, "in the weather's table")
            continue
        for text in (text for text in texts if has_periods and re.search(PERIOD, text.lower())):
            cause = "which may be a period; write its beginning as in 2024-08-01T14:00Z. Or, to time the bands yourself"
            refuse(layer, text, cause, "in the weather's table")
        layer.written_times = {time for text in texts if (time := time_in(text))}
        # Beside a lead, or a time that cannot be read, any other time may be that of issue.
        is_settled = any(time_in(text) and "valid" in text.lower() for text in texts)
        for text in (text for text in texts if not time_in(text) and not is_settled):
            cause = "which seems to be its time; write that as in 2024-08-01T14:00Z. Or, to time the bands yourself"
            refuse(layer, text, cause, "in the weather's table")
    with suppress(ValueError, OverflowError):  # dates_of() refuses those.
        check_leads(bands)
    if not vouched_for and not any(dates_of(bands)):
        check_name(bands[0], options)


def check_name(layer: Layer, options: Options) -> None:
    """Of a raster whose bands have no time. One in its name may be when it holds, was issued or was saved."""
    name, ignored = os.path.basename(layer.path), options.get("ignore_labels", "").splitlines()
    is_timed = name in ignored or "news.first_band_s" in options or "news.from_s" in options
    if is_timed or not re.search(TIME_IN_NAME, name.lower()):
        return
    listed = f"set ignore_labels = {json.dumps([*ignored, name], ensure_ascii=False)} in the weather's table"
    layer.refuse(
        "has a time only in its name, which is not read; "
        + (
            "give first_band_s in a .toml, as the seconds from the run's start to its first band"
            if "news.now_s" in options
            else f"if its first band holds from the run's start, {listed}"
        )
    )


def may_be_of_issue(layer: Layer) -> bool:
    """Whether it has a date that says neither that it is when the band was issued, nor when it holds."""
    dates = [one for one in coordinates_of(layer) if is_a_date(one)]
    is_named = any(is_of_issue(one) or "valid" in f"{one.name} {one.labels['long_name']}".lower() for one in dates)
    return bool(dates) and not is_named and "GRIB_VALID_TIME" not in layer.metadata


def unread_leads(layer: Layer) -> list[str]:
    """The names of its attributes and variables that seem to be leads, but are no coordinates with a unit of time."""
    source = layer.source
    tags = (source.GetMetadata() | layer.metadata).items()
    names = {key.lower().removeprefix("nc_global#") for key, text in tags if re.search("[1-9]", text)}
    names -= {"step"}  # As an attribute, it may be the grid's.
    if source.GetDriver().ShortName == "netCDF":
        path = source.GetFileList()[0]
        names |= {name for name in NAMES_OF_LEADS if any(variable_of(path, name, 1, source.RasterCount)[2])}
    names -= {one.name for one in coordinates_of(layer) if is_a_date(one)}
    return [] if leads_s(layer) else [name for name in NAMES_OF_LEADS if name in names]


def check_leads(bands: list[Layer]) -> None:
    """Beside a lead, a plain `time` may be that of issue. It is not if all the bands then have one such time."""
    issues = set()
    for layer in bands:
        if may_be_of_issue(layer):
            date = next(one for one in coordinates_of(layer) if is_a_date(one))
            issues |= {(lead_s, date_of(date, layer) - timedelta(seconds=lead_s)) for lead_s in leads_s(layer)}
    leads = {lead_s for lead_s, _ in issues}
    if leads - {0} and (len(leads) == 1 or len({issue for _, issue in issues}) > 1):
        bands[0].refuse(
            f"has a lead of {max(leads)} s, so its times may be those of issue; give them the standard_name "
            "forecast_reference_time if they are, and the name valid_time if they say when it holds"
        )


def beginning_of(time: Coordinate, layer: Layer) -> datetime:
    """A mean holds from its period's beginning. Any other value is of its moment, even if that has bounds."""
    ends = bounds_of(layer, time) if is_mean_over_time(layer) else []
    return min(date_of(one, layer) for one in ends or [time])


def time_of(layer: Layer) -> datetime | None:
    """All that the band says of it must agree."""
    coordinates = coordinates_of(layer)
    dates = [one for one in coordinates if is_a_date(one)]
    times = {beginning_of(one, layer) for one in dates if not is_of_issue(one)} | layer.written_times
    if valid := layer.metadata.get("GRIB_VALID_TIME"):
        # A mean is dated by its period's end.
        if (period_s := period_s_of(layer, GRIB_TEMPLATES.get(layer.metadata.get("GRIB_PDS_PDTN", "0")))) is None:
            layer.refuse(f"has a mean in band {layer.band}, over a period that is not understood; name other rasters")
        times.add(EPOCH + timedelta(seconds=int(valid.split()[0]) - period_s))
    if dates and not times:
        times = {date_of(one, layer) + timedelta(seconds=lead_s) for one in dates for lead_s in leads_s(layer)}
        if not times:
            layer.refuse(f'says when it was issued, in "{dates[0].name}", but not when it holds; add the valid time')
    if len(times) > 1:
        layer.refuse(f"dates band {layer.band} both {min(times)} and {max(times)}; keep only the time when it holds")
    return min(times, default=None)


def leads_s(layer: Layer) -> list[int]:
    """Its coordinates that are lengths of time."""
    return [
        round(one.value * step)
        for one in coordinates_of(layer)
        if (step := step_s(one.labels["units"])) and math.isfinite(one.value)
    ]


def dates_of(bands: list[Layer]) -> list[datetime | None]:
    try:
        return list(map(time_of, bands))
    except (ValueError, OverflowError):
        bands[0].refuse("has times that are no dates; correct them")


def in_order_of_time(bands: list[Layer]) -> list[Layer]:
    return [band for _, band in sorted(zip(dates_of(bands), bands), key=lambda pair: pair[0] or EPOCH)]


def times_of(bands: list[Layer], band_s: float | None) -> list[str]:
    """None if no band has one."""
    times = [f"{time.isoformat()}Z" for time in dates_of(bands) if time]
    leads = [] if times else list(map(leads_s, bands))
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
    """Of the rasters that have any, and more than one band."""
    dated = [(bands[0], times) for bands in rasters if len(bands) > 1 and (times := times_of(bands, band_s))]
    for (one, times), (other, other_times) in itertools.pairwise(dated):
        if times != other_times:
            other.refuse(f"has bands of other times than {one.path}; give both the same")
    return dated[0][1] if dated else []
