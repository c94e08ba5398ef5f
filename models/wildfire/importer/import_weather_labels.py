"""What a raster of weather says that it holds, in which unit, and at what height.

Each label is absent, in the table of import_labels.py, or refused with a quotation. Labels that disagree are refused.
"""

import itertools
import json
import math
import os
import re
from typing import NoReturn

import import_labels as known
import import_messages
from import_bands import words_of
from import_coordinates import coordinates_of
from import_grib import check_grid
from import_labels import DIRECTION, MOISTURE, SPEED, U, V, Quantity
from import_layers import METRES, Layer, unit_named
from import_messages import Options, note
from import_weather_times import check_times

HIGHEST_MIDFLAME_M = 3
FROM_10_M_TO_20_FT = 1 / 1.15  # As in options.cpp.


def stated_unit(layer: Layer) -> str:
    return str(layer.metadata.get("GRIB_UNIT", layer.unit))


def plain_unit(unit: str) -> str:
    return re.sub(r"[ *^._()\[\]]|clockwise|from.(true.)?north", "", unit.lower())


def speed_unit_named(name: str) -> str | None:
    return next((key for key, (pattern, _) in known.SPEED_UNITS.items() if re.fullmatch(pattern, name)), None)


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
            mend = f"name it as {unit}" if unit else "convert it to m/s, km/h, mph or knots"
            layer.refuse(f'says by its {"header" if stated else "name"} that it is in "{sign}"; {mend}')


def codes_of(metadata: dict[str, str]) -> list[str]:
    """Their values come from a standard's table. cfgrib writes "unknown" where CF's has none."""
    codes = [metadata.get(label, "").strip() for label in ("standard_name", "GRIB_ELEMENT")]
    return [code for code in codes if code.lower() not in ("", "unknown")]


def is_code_of(quantity: Quantity, code: str) -> bool:
    return bool(re.fullmatch(quantity.codes, code.lower().replace(" ", "_")))


def statistic_of(metadata: dict[str, str]) -> str | None:
    """In the file's own words, unless the band holds the value itself or its mean."""
    for label, plain in known.PLAIN_STATISTICS.items():
        if (stated := metadata.get(label, "").strip()) and not re.fullmatch(plain, stated.lower()):
            return stated
    if (template := metadata.get("GRIB_PDS_PDTN", "0")) not in known.GRIB_TEMPLATES:
        return f"GRIB's product template 4.{template}"
    if place := known.GRIB_TEMPLATES[template]:
        code = "".join(metadata.get("GRIB_PDS_TEMPLATE_ASSEMBLED_VALUES", "").split()[place : place + 1])
        return None if code == "0" else f"the {known.GRIB_STATISTICS.get(code, 'statistic ' + code)} over a period"
    return None


def words_in(text: str) -> list[str]:
    """A version, as in wind_v2, is no component. Nor is a speed that comes from both, and 10 min is no minimum."""
    words = " ".join(words_of(re.sub(r"(?i)(?<=[\W_\d])v\d(?![\dm])|\d[ _-]?min(ute)?s?(?![a-z])", " ", text)))
    words = re.sub(r"\b(speed|direction)\b(.*) from (the )?u (and )?v( wind)?( components?)?", r"\1\2", words)
    return re.sub(r"\b(blows to|to direction)\b", lambda pair: pair[0].replace(" ", ""), words).split()


def quantities_in(words: list[str], among: list[Quantity]) -> list[Quantity]:
    return [one for one in among if any(re.fullmatch(one.words, word) for word in words)]


def check_quantity(wanted: Quantity, layer: Layer, options: Options) -> None:
    ignored = options.get("ignore_labels", "").splitlines()

    def refuse(label: str, holds: Quantity | None) -> NoReturn:
        mend = 'name all the files of the wind, as in wind = ["u.nc", "v.nc"]' if holds in (U, V) else ""
        if holds:
            layer.refuse(
                f'is called "{label:.80}", so it seems to hold {holds.title}; {mend or "name a raster of " + wanted.title}'
            )
        listed = json.dumps([*ignored, label], ensure_ascii=False)
        layer.refuse(
            f'has the label "{label:.80}" in band {layer.band}, which is not understood; name a raster of '
            f"{wanted.title}, or if this is one, set ignore_labels = {listed} in the weather's table"
        )

    if (statistic := statistic_of(layer.metadata)) and statistic not in ignored:
        layer.refuse(
            f'says "{statistic:.80}" of band {layer.band}, so that is not {wanted.title} itself; name a raster of that. '
            "If the file has the wind's components too, as HRRR's have, name it as wind = \"FILE\""
        )
    codes = [code for code in codes_of(layer.metadata) if code not in ignored]
    everything = [*known.USELESS, U, V, SPEED, DIRECTION, MOISTURE]
    # "Wind speed and direction" may be either, but "wind speed of gust" is no speed.
    partner = {SPEED: DIRECTION, DIRECTION: SPEED}.get(wanted, wanted)

    def rival_in(words: list[str], among: list[Quantity]) -> Quantity | None:
        others = [word for word in words if not re.fullmatch(wanted.words, word)]
        found = quantities_in(others, among)
        return next((one for one in found if one != partner or others == words), None)

    for code in codes:
        if not is_code_of(wanted, code):
            refuse(
                code, next((one for one in everything if is_code_of(one, code)), rival_in(words_in(code), everything))
            )
    # GDAL words a GRIB's texts from its code. A variable's name may be anything: fg is ECMWF's gust and KNMI's mean.
    texts = [layer.metadata.get("long_name", "")]
    texts += [] if codes else [layer.metadata.get(label, "") for label in ("NETCDF_VARNAME", "GRIB_COMMENT")]
    texts += [] if "GRIB_ELEMENT" in layer.metadata else [layer.source.GetRasterBand(layer.band).GetDescription()]
    texts = [text for text in texts if text not in ignored]
    for text in texts:
        if rival := rival_in(words := words_in(text), everything):
            refuse(text, rival)
        if not all(re.fullmatch(f"{wanted.words}|{partner.words}|{known.PLAIN_WORDS}", word) for word in words):
            refuse(text, None)
    # A file's name is no label, and has words of its owner's. It counts only if nothing else says what the file holds.
    name = os.path.splitext(os.path.basename(layer.path))[0]
    if not codes and name not in ignored and not any(quantities_in(words_in(text), [wanted]) for text in texts):
        words = [word for word in words_in(name) if word not in ("x", "y", "th", "dd", "ff", "si", "vs", "mc", "peak")]
        if rival := rival_in(words, everything):
            layer.refuse(
                f"seems by its name to hold {rival.title}; name a raster of {wanted.title}, or rename this one"
            )


def check_labels(wanted: Quantity, bands: list[Layer], options: Options) -> None:
    """But for the unit of a speed."""
    check_times(bands, options)
    for layer in bands:
        check_grid(layer)
        check_quantity(wanted, layer, options)
        if wanted.units and (unit := stated_unit(layer)) and not re.fullmatch(wanted.units, plain_unit(unit)):
            ours = "percent" if wanted == MOISTURE else "degrees"
            layer.refuse(f'says by its header that it is in "{unit:.40}"; give {wanted.title} in {ours}')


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
    names = [layer.metadata.get(label, "") for label in ("NETCDF_VARNAME", "GRIB_ELEMENT")]
    names.append(layer.source.GetRasterBand(layer.band).GetDescription())
    for text in (text.lower().replace("_", " ") for text in texts + names):
        for words in re.finditer(known.HEIGHT_IN_WORDS, text):
            signs[words[0]] = float(words[1]) * METRES.get(unit_named(words[2]), math.nan)
        signs |= {words[0]: math.nan for words in re.finditer(known.PRESSURE_IN_WORDS, text)}
    for named in filter(None, (re.fullmatch(known.HEIGHT_IN_CODE, name.lower()) for name in names)):
        signs = signs or {named[0]: float(named[1] or named[2])}
    return signs


def wind_height_named(metres: float) -> str | None:
    usual = next((name for name, height_m in known.HEIGHTS_M.items() if abs(metres - height_m) < 0.15), None)
    return "midflame" if 0 < metres <= HIGHEST_MIDFLAME_M else usual


def factor_for_height(bands: list[Layer], options: Options) -> float:
    """What makes these speeds those at the run's wind_height, which is that of its live winds too."""
    signs = {sign: wind_height_named(metres) for layer in bands for sign, metres in heights_m_of(layer).items()}
    heights, told, of_run = set(signs.values()), options.get("wind_height"), options.get("news.wind_height")
    wanted = of_run or told or "20ft"
    height = min(heights, key=str) if len(heights) == 1 else None
    given = told or height or wanted
    if heights <= {given} and given == wanted:
        return 1
    if heights <= {given} and {given, wanted} == {"10m", "20ft"}:
        if bands and not told:
            way = (
                "10 m, which are reduced to those at 20 ft"
                if given == "10m"
                else "20 ft, which are raised to those at 10 m"
            )
            note(f"{bands[0].path} has the winds at {way}")
        return FROM_10_M_TO_20_FT if given == "10m" else 1 / FROM_10_M_TO_20_FT
    if of_run and heights <= {given}:
        import_messages.refuse(
            "weather",
            f"the height of its winds is {given}, but the run's is {wanted}, and the two differ with the fuel; give "
            "winds at the run's height",
        )
    setting = "wind_height" if of_run else "wildfire.wind_height"
    mend = f'set {setting} = "{height}" if that is meant' if height else "give those at 10 m or at 20 ft"
    said = " and ".join(f'"{sign}"' for sign in list(signs)[:3])
    bands[0].refuse(f"says that its winds are those at {said}; {mend}")
