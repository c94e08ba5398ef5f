"""Tells which band of a raster is which layer. No band is dropped or guessed at where that could change the fire."""

import re
from collections.abc import Callable, Collection
from typing import NoReturn

Refuse = Callable[[str], NoReturn]

# In the order of a FARSITE landscape's bands. A pattern must match all of a name, but for the words of ASIDES.
LAYERS = {
    "elevation": "elev|elevations?|dem|dtm|altitude",
    "slope": "slp[dp]?|slopes?",
    "aspect": "asp|aspects?",
    "fuel": "(fbfm|fm|(firebehaviou?r|surface)?fuels?(models?|codes?|types?)?)+",
    "canopy_cover": "t?cc|(forest|tree)?(canopy)?cover",
    "canopy_height": "chm?|(forest|tree)?(canopy|stand|tree)(height|ht)",
    "canopy_base_height": "cbh|(forest)?(canopy|crown)?base(height|ht)",
    "canopy_bulk_density": "cbd|(forest)?(canopy|crown)?bulkdensity",
}
CROWNS = ["canopy_base_height", "canopy_bulk_density"]
# Layers that come in the same stacks, and that the model has no use for.
OTHERS = {
    "ground fuel": "duff|cwd|coarsewoody(debris)?",
    "kind of vegetation": "[ef]v[tch]|fccs|fdist|bps",
}
UNIT_WORDS = {
    "m": "m|met(er|re)s?",
    "dm": "dm",
    "cm": "cm",
    "ft": "ft|feet",
    "degrees": "deg(rees?)?",
    "percent": "percent|pct",
}
ASIDES = "|".join(["us|conus|ak|hi|prvi|l[acfh]|landfire|band|srtm|in|x", *UNIT_WORDS.values()])


def words_of(name: str) -> list[str]:
    return re.findall(r"[^\W\d_]+", re.sub(r"(?<![a-z])f(13|40)", " fbfm ", name.lower()))


def meaning_of(words: list[str]) -> str | None:
    name = "".join(word for word in words if not re.fullmatch(ASIDES, word))
    return next((key for key, pattern in (LAYERS | OTHERS).items() if re.fullmatch(pattern, name)), None)


def meanings_of(names: list[str]) -> list[str | None]:
    """A word that every band has, such as the place's name, says nothing of any."""
    words = [words_of(name) for name in names]
    shared = set(words[0]).intersection(*words)
    return [meaning_of(own) or meaning_of([word for word in own if word not in shared]) for own in words]


def units_in(name: str) -> set[str]:
    """The unit in "30m" is that of the pixels, and the one in "m x 10" is not the values' own."""
    name = re.sub(r"\d ?(m|cm|ft|feet|met(er|re)s?)(?![a-z])|[a-z]+[ _]?[x*][ _]?10", " ", name.lower())
    return {unit for unit, pattern in UNIT_WORDS.items() for word in words_of(name) if re.fullmatch(pattern, word)}


def band_of_layer(key: str, names: list[str], refuse: Refuse) -> int:
    """For a raster that the scenario names as one layer."""
    matching = [band for band, meaning in enumerate(meanings_of(names), 1) if meaning == key or len(names) == 1]
    if len(matching) != 1:
        refuse(f"has {len(names)} bands; name it as file, and give the band's number, as in {key} = 1")
    return matching[0]


def check_canopy_name(key: str, file_name: str, band_name: str, refuse: Refuse) -> None:
    """The layers of a canopy have like values, so only their names tell them apart. The file's has the last word."""
    for words in (words_of(file_name), words_of(band_name)):
        phrases = [words[first : first + count] for first in range(len(words)) for count in (1, 2)]
        meanings = {meaning for meaning in map(meaning_of, phrases) if meaning and meaning.startswith("canopy")}
        if key in meanings:
            return
        if meanings:
            refuse(f"is named as the {min(meanings).replace('_', ' ')}; name the right raster, or rename this to {key}")


def is_in_farsite_order(names: list[str], numbered: dict[str, int], elsewhere: Collection[str]) -> bool:
    """The sixth of seven bands may be the duff, and a short stack may leave out the layers that have their own files."""
    are_unnamed = len({tuple(words_of(name)) for name in names}) == 1
    agrees = all(band == list(LAYERS).index(key) + 1 for key, band in numbered.items())
    may_have_gaps = len(names) < 8 and any(key in elsewhere for key in list(LAYERS)[: len(names)])
    return are_unnamed and agrees and len(names) >= 5 and len(names) != 7 and not may_have_gaps


def bands_of_stack(
    names: list[str],
    numbered: dict[str, int],
    elsewhere: Collection[str],
    unused: Collection[int],
    refuse: Refuse,
    note: Callable[[str], None],
) -> dict[str, int]:
    """The scenario has `numbered` some layers' bands, called some `unused`, and has the layers `elsewhere` in other files."""
    wanted = [key for key in LAYERS if key not in numbered and key not in elsewhere]
    meanings, reason = meanings_of(names), "by their names"
    if is_in_farsite_order(names, numbered, elsewhere):
        meanings = [list(LAYERS)[n] if n < len(LAYERS) else "other" for n in range(len(names))]
        reason = "in FARSITE's order, as they have no names"
    elif meanings == [None] and "fuel" in wanted:
        return {"fuel": 1} | numbered
    free = {band: meaning for band, meaning in enumerate(meanings, 1) if band not in [*numbered.values(), *unused]}
    bands: dict[str, int] = {}
    for key in wanted:
        matching = [band for band, meaning in free.items() if meaning == key]
        if len(matching) > 1:
            refuse(f"has the {key} in bands {listed(matching, names)}; choose one, as in {key} = {matching[0]}")
        bands |= {key: band for band in matching}
    unknown, missing = [band for band in free if not free[band]], [key for key in wanted if key not in bands]
    missing = [key for key in missing if key not in CROWNS]
    if any(key in wanted and key not in bands for key in CROWNS) and (alone := bands.keys() & CROWNS):
        note(f"a crown fire needs both {' and '.join(CROWNS)}, so band {bands.pop(alone.pop())} is not used")
    if unknown and missing:
        refuse(
            f"has bands whose names are not known, {listed(unknown, names)}, and none for {', '.join(missing)}; "
            f"give each layer's number, as in {missing[0]} = {unknown[0]}, or set unused_bands = {[*unused, *unknown]}"
        )
    if bands:
        note(f"{reason}, the bands are: " + ", ".join(f"{key} = {band}" for key, band in bands.items()))
    return bands | numbered


def listed(bands: list[int], names: list[str]) -> str:
    return " and ".join(f'{band} ("{names[band - 1]:.40}")' for band in bands[:8])
