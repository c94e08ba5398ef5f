"""What a raster of weather says that it holds, in which unit, and at what height.

Each label is absent, understood, or refused with a quotation. Labels that disagree are refused.
"""

import itertools
import math
import os
import re

from import_bands import words_of
from import_coordinates import coordinates_of
from import_layers import METRES, Layer, unit_named
from import_messages import Options, note
from import_sources import bytes_at

# These match a unit in lower case, without spaces, brackets or the signs for powers.
SPEED_UNITS = {
    "wind_m_s": "mps|m(et(er|re)s?)?(/|per)?s(ec(ond)?)?(-1)?",
    "wind_km_h": "km?ph|(km|kilomet(er|re)s?)(/|per)?h(r|our)?(-1)?",
    "wind_mph": "mph|mi(les?)?(/|per)?h(r|our)?(-1)?",
    "knots": "kts?|knots?",
}
SPEED, DIRECTION, MOISTURE = "the wind's speed", "the direction that the wind comes from", "a fuel's moisture"
OTHER_UNITS = {DIRECTION: ("degrees", "(arc)?(deg(rees?)?|°)(t|true)?"), MOISTURE: ("percent", "%|percent(age)?|pct")}
# The values of these labels come from a standard's table, so any other is another quantity. gridMET has its own.
STANDARD_NAMES = {
    "standard_name": {
        SPEED: "wind_speed|vs",
        DIRECTION: "wind_(from_)?direction|th",
        MOISTURE: r".*fuel_moisture.*|fm\d+",
    },
    "GRIB_ELEMENT": {SPEED: "wind|windspd|ws|10si", DIRECTION: "wdir|winddir|dwi|10wdir", MOISTURE: r"d?fm\w*"},
}
# These match among the words of a free text.
WORDS = {
    "gusts": "(wind)?gusts?|i fg|fg|wsgsmax",
    "a component of the wind": "components?|(east|north)ward|zonal|meridional|[uv](grd|as|wnd|wind)|^[uv]$"
    "|[uv] wind|wind [uv]$",
    "where the wind blows to": "to direction|towards?|blows to",
    "the air's humidity": "humidity|rh",
    SPEED: "(wind)?(speed|spd)|vel",
    DIRECTION: "(wind|w)?dir(ection)?|ang",
    MOISTURE: "moisture",
}
HEIGHTS_M = {"20ft": 6.096, "10m": 10}
HIGHEST_MIDFLAME_M = 3
FROM_10_M_TO_20_FT = 1 / 1.15  # As in options.cpp.
HEIGHT_IN_WORDS = re.compile(
    r"(?<![\w.])(\d+(?:\.\d+)?)[ -]?(m|met(?:er|re)s?|ft|f[eo]+t)\b(?![ -]*(?:res|grid|cell|/))"
)
# ECMWF's, NASA's and WRF's names for a variable, such as si10 and WS50M.
HEIGHT_IN_NAME = re.compile(r"(?:si|ws|wspd|wind_?speed|wind(?=_?\d+m))_?(\d{1,3}|1000|\d+(?=m))(?:m|maboveground)?")
PRESSURE_IN_WORDS = re.compile(r"(?<![\w.])\d+ ?(hpa|mb|mbar|millibars?)\b")


def stated_unit(layer: Layer) -> str:
    return str(layer.metadata.get("GRIB_UNIT", layer.unit))


def plain_unit(unit: str) -> str:
    return re.sub(r"[ *^._()\[\]]|clockwise|from.(true.)?north", "", unit.lower())


def speed_unit_named(name: str) -> str | None:
    return next((key for key, pattern in SPEED_UNITS.items() if re.fullmatch(pattern, name)), None)


def check_speed_unit(key: str, layer: Layer) -> None:
    """The file's name counts only if its header says nothing."""
    if stated := stated_unit(layer):
        signs = {stated: speed_unit_named(plain_unit(stated))}
    else:
        words = words_of(layer.name)
        names = words + ["/".join(pair) for pair in itertools.pairwise(words)]
        signs = {name: unit for name in names if (unit := speed_unit_named(name))}
    for sign, unit in signs.items():
        if key not in signs.values():
            mend = f"name it as {unit}" if unit and unit != "knots" else "convert it to m/s, km/h or mph"
            layer.refuse(f'says by its {"header" if stated else "name"} that it is in "{sign}"; {mend}')


def check_quantity(wanted: str, layer: Layer) -> None:
    """The file's name counts only if its header says nothing."""
    is_stated = False
    for label, names in STANDARD_NAMES.items():
        if stated := layer.metadata.get(label, "").strip():
            if not (is_stated := bool(re.fullmatch(names[wanted], stated.lower().replace(" ", "_")))):
                layer.refuse(f'has the {label} "{stated:.80}" in band {layer.band}; name a raster of {wanted}')
    texts = [layer.metadata.get(label, "") for label in ("long_name", "NETCDF_VARNAME", "GRIB_COMMENT")]
    texts.append(layer.source.GetRasterBand(layer.band).GetDescription())
    if not (is_stated or any(map(quantities_in, texts))):
        texts.append(os.path.splitext(os.path.basename(layer.path))[0])
    for text in texts:
        # It is ECMWF's name for gusts, but KNMI's for the mean.
        found = set() if is_stated and text == "fg" else quantities_in(text)
        # "Wind speed and direction" may be either, but "wind speed of gust" is no speed.
        if others := found - {SPEED, DIRECTION} - {wanted} if wanted in found else found:
            layer.refuse(f'is called "{text:.80}", so it seems to hold {min(others)}; name a raster of {wanted}')
    if wanted == SPEED and re.search(r"time: *(max|min)imum", methods := layer.metadata.get("cell_methods", "")):
        layer.refuse(f'has the cell_methods "{methods:.80}"; name a raster of the sustained wind')


def quantities_in(text: str) -> set[str]:
    """A version, as in wind_v2, is no component. Nor is a speed or a direction that comes from both of them."""
    words = " ".join(words_of(re.sub(r"(?i)(?<=[\W_\d])v\d(?![\dm])", " ", text)))
    words = re.sub(r"\b(speed|direction)\b(.*) from (the )?u (and )?v( wind)?( components?)?", r"\1\2", words)
    return {quantity for quantity, pattern in WORDS.items() if re.search(rf"\b({pattern})\b", words)}


def has_winds_along_its_grid(grib: str) -> bool:
    """By the flags in section 3 of a GRIB2's first message, which GDAL does not show."""
    at, flags_by_template = 16, {1: 54, 20: 46, 30: 46}  # Rotated, polar and Lambert's grids.
    if not re.fullmatch(b"GRIB...\x02", bytes_at(grib, 0, 8), re.DOTALL):
        return False
    for _ in range(3):
        if len(section := bytes_at(grib, at, 55)) == 55 and section[4] == 3:
            flags = flags_by_template.get(int.from_bytes(section[12:14], "big"))
            return bool(flags and section[flags] & 0x08)
        at += int.from_bytes(section[:4], "big")
    return False


def check_labels(key: str, bands: list[Layer]) -> None:
    wanted = SPEED if key in SPEED_UNITS else DIRECTION if key == "wind_from_deg" else MOISTURE
    for layer in bands:
        check_quantity(wanted, layer)
        if wanted == SPEED:
            check_speed_unit(key, layer)
        elif (unit := stated_unit(layer)) and not re.fullmatch(OTHER_UNITS[wanted][1], plain_unit(unit)):
            layer.refuse(f'says by its header that it is in "{unit:.40}"; give {wanted} in {OTHER_UNITS[wanted][0]}')
    if wanted == DIRECTION and has_winds_along_its_grid(bands[0].path):
        bands[0].refuse("says that its winds are relative to its grid; give their directions from true north")


def heights_m_of(layer: Layer) -> dict[str, float]:
    """By the words that state each. It is NaN for a level that is no height above the ground."""
    signs = {}
    if (level := layer.metadata.get("GRIB_SHORT_NAME", "0-SFC")) != "0-SFC":
        signs[level] = float(above[1]) if (above := re.fullmatch(r"(\d+(\.\d+)?)-HTGL", level)) else math.nan
    for one in coordinates_of(layer):
        name = (one.labels["standard_name"] or one.name).lower()
        if one.labels["axis"] == "Z" or one.labels["positive"] or re.search("height|lev|press|isobar|alt|^z$", name):
            metres = METRES.get(unit_named(one.labels["units"]), math.nan)
            if (one.name, one.value) != ("surface", 0):
                signs[str(one)] = math.nan if re.search("altitude|depth|sea|msl", name) else one.value * metres
    texts = [layer.metadata.get(label, "") for label in ("long_name", "description", "level_desc", "level", "height")]
    if re.fullmatch(r"\d+(\.\d*)?", bare := texts[-1].strip()):
        unit = layer.metadata.get("height_units", "").strip()
        metres = METRES.get(unit_named(unit or ("ft" if float(bare) == 20 else "m")), math.nan)
        signs[f"height = {bare} {unit}".strip()] = float(bare) * metres
    for text in [*texts, layer.source.GetRasterBand(layer.band).GetDescription()]:
        for words in HEIGHT_IN_WORDS.finditer(text.lower().replace("_", " ")):
            signs[words[0]] = float(words[1]) * METRES.get(unit_named(words[2]), math.nan)
    for text in [*texts, layer.metadata.get("NETCDF_VARNAME", "")]:
        signs |= {words[0]: math.nan for words in PRESSURE_IN_WORDS.finditer(text.lower().replace("_", " "))}
    if named := HEIGHT_IN_NAME.fullmatch(layer.metadata.get("NETCDF_VARNAME", "").lower()):
        signs = signs or {named[0]: float(named[1])}
    return signs


def wind_height_named(metres: float) -> str | None:
    usual = next((name for name, height_m in HEIGHTS_M.items() if abs(metres - height_m) < 0.15), None)
    return "midflame" if 0 < metres <= HIGHEST_MIDFLAME_M else usual


def factor_for_height(bands: list[Layer], options: Options) -> float:
    """What makes these speeds those at the run's wind_height, which is that of its live winds too."""
    signs = {sign: wind_height_named(metres) for layer in bands for sign, metres in heights_m_of(layer).items()}
    heights, wanted = set(signs.values()), options.get("wind_height")
    if heights <= {wanted or "20ft"}:
        return 1
    if heights == {"10m"} and not wanted:
        note(f"{bands[0].path} has the winds at 10 m, which are reduced to those at 20 ft")
        return FROM_10_M_TO_20_FT
    height = heights.pop() if len(heights) == 1 else None
    mend = f'set wildfire.wind_height = "{height}" if that is meant' if height else "give those at 10 m or at 20 ft"
    said = " and ".join(f'"{sign}"' for sign in list(signs)[:3])
    bands[0].refuse(f"says that its winds are those at {said}; {mend}")
