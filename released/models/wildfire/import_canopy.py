"""The cover, the height and the crowns of the trees."""

import import_values
import numpy as np
from import_bands import CROWNS
from import_layers import Array, Layer, METRES, ask_for_unit, burnable, check_cover, unit_of_heights, whole
from import_messages import Options, choice, note

KG_M3 = {"kg/m3": 1, "kg/m3 x 100": 0.01, "lb/ft3": 16.0185, "lb/ft3 x 1000": 0.0160185}
DENSEST_KG_M3 = 2
TIMBER_FUELS = [8, 9, 10, *range(161, 190)]
# The middles of its classes of height, before 2016 and since.
LANDFIRES_HEIGHTS_DM = [{25, 75, 175, 375, 500}, set(range(30, 511, 40))]
HEIGHT_UNITS = '"m", "ft", or "dm" for metres x 10 as in LANDFIRE,'


def are_landfires_trees(heights: Array) -> bool:
    """All are its classes. One or two might be by chance, and low ones might be classes of feet."""
    found = set(np.unique(heights[heights > 0])[:20].tolist())
    cannot_be_feet = max(found, default=0) * METRES["ft"] > import_values.TALLEST_STAND_M
    return len(found) >= 3 and cannot_be_feet and any(found <= classes for classes in LANDFIRES_HEIGHTS_DM)


def unit_of_trees(layer: Layer, values: Array, options: Options) -> str:
    """Where the signs leave a doubt, the user must say."""
    unit, tallest = unit_of_heights(layer, options, "CANOPY_HT_UNIT_NAME"), np.nanmax(values, initial=0)
    if "canopy_height_unit" in options or tallest <= 0:
        return unit or "dm"
    if layer.scale != 1 and unit in ("", "dm", "ft/10"):
        layer.refuse(f"has a scale of {layer.scale:g}; set canopy_height_unit to the unit that its heights then have")
    # GDAL gives the unit of a vertical coordinate system to every band.
    if layer.vertical_unit and unit in ("m", "ft") and tallest > 60:
        layer.refuse(f'may have "{unit}" only from its vertical coordinate system; set canopy_height_unit')
    import_values.check_trees(values * METRES[unit or "dm"], unit or "dm", layer.refuse)
    if not unit and not are_landfires_trees(values):
        ask_for_unit(layer, HEIGHT_UNITS)
    elif not unit:
        note(f'{layer.path} names no unit, so it is taken to be in "dm"; set canopy_height_unit if it is not')
    return unit or "dm"


def read_cover(layer: Layer, values: Array, fuel: Array, options: Options) -> Array:
    check_cover(layer, values, fuel)
    stated = {"0": "classes", "1": "percent"}.get(layer.metadata.get("CANOPY_COV_UNIT"), layer.stated_unit(""))
    import_values.check_range(values[fuel], 0, 100.5, "cover", layer.refuse)
    unit = choice(options, "canopy_cover_unit", import_values.COVER_UNITS, "")
    if not unit:
        unit = import_values.cover_unit(
            values[fuel], stated if stated in import_values.COVER_UNITS else "", layer.refuse
        )
        if unit == "fraction":
            note(f"{layer.path} is never above 1, so it is taken as a fraction")
    if most := {"fraction": 1.005, "classes": 4}.get(unit):
        import_values.check_range(values[fuel], 0, most, "such cover", layer.refuse, "correct canopy_cover_unit or ")
    return whole(import_values.cover_in_percent(np.nan_to_num(values), unit), 100)


def read_base_m(layer: Layer, values: Array, trees_m: Array, options: Options) -> Array:
    """For the plots that have trees."""
    unit = unit_of_heights(layer, options, "CBH_UNIT_NAME")
    if not unit and layer.scale != 1:
        layer.refuse(f"has a scale of {layer.scale:g}; set canopy_base_height_unit to the unit that it then has")
    if not unit and np.nan_to_num(values).any():
        ask_for_unit(layer, HEIGHT_UNITS)
    import_values.check_for_marks(values, layer.refuse)
    base_m: Array = values * METRES[unit or "m"]
    import_values.check_range(base_m, 0, import_values.TALLEST_M, "base of a crown", layer.refuse)
    # LANDFIRE gives 10 m to broadleaves of any height, so that their crowns do not catch.
    if (share := (base_m > np.maximum(trees_m + 1, 10.5)).mean()) > 0.1:
        layer.refuse(f'is above the tops of {share:.0%} of the trees if it is in "{unit}"; set canopy_base_height_unit')
    return base_m


def read_density_kg_m3(layer: Layer, values: Array, options: Options) -> Array:
    """For the plots that have trees."""
    stated = layer.stated_unit("CBD_UNIT_NAME").replace("^", "").replace("\u00b3", "3")
    unit = choice(options, "canopy_bulk_density_unit", KG_M3, stated)
    if not unit and not layer.is_landfires:
        ask_for_unit(layer, '"kg/m3", "kg/m3 x 100" as in LANDFIRE, "lb/ft3" or "lb/ft3 x 1000"')
    unit = unit or "kg/m3 x 100"
    if unit not in KG_M3:
        layer.refuse(f'is in "{unit}", which is not known; set canopy_bulk_density_unit to one of: ' + ", ".join(KG_M3))
    most = DENSEST_KG_M3 / KG_M3[unit]
    import_values.check_range(values, 0, most, "canopy", layer.refuse, "set canopy_bulk_density_unit or ")
    return values * KG_M3[unit]


def lay_crowns(ground: Array, layers: dict[str, Layer], values: Array, options: Options) -> None:
    """A plot that lacks either value has no crowns."""
    trees = burnable(ground["fuel"]) & (ground["cover"] > 0)
    for key in CROWNS:
        check_cover(layers[key], values[key], trees)
    base, density = (values[key][trees] for key in CROWNS)
    if not np.nan_to_num(density).any():
        return
    base_m = read_base_m(layers["canopy_base_height"], base, ground["height"][trees], options)
    density_kg_m3 = read_density_kg_m3(layers["canopy_bulk_density"], density, options)
    ground["base"][trees] = whole(base_m * 10, 255)
    ground["density"][trees] = whole(density_kg_m3 * 100, 255) * ~np.isnan(base_m)


def note_missing_crowns(ground: Array) -> None:
    is_forest = (burnable(ground["fuel"]) & (ground["cover"] > 0)) | np.isin(ground["fuel"], TIMBER_FUELS)
    if is_forest.any() and not ground["density"].any():
        note(
            "there is no crown fire, so a fire in its forest may be far too small; give canopy_cover, "
            "canopy_base_height and canopy_bulk_density"
        )


def lay_canopy(ground: Array, layers: dict[str, Layer], values: Array, options: Options) -> None:
    if "canopy_cover" not in layers:
        return
    fuel = burnable(ground["fuel"])
    ground["cover"] = read_cover(layers["canopy_cover"], values["canopy_cover"], fuel, options)
    if "canopy_height" in layers:
        layer, heights = layers["canopy_height"], values["canopy_height"][fuel]
        check_cover(layer, values["canopy_height"], fuel & (ground["cover"] > 0))
        import_values.check_for_marks(heights, layer.refuse)
        metres = METRES[unit_of_trees(layer, heights, options)]
        # Heights from lidar dip a little below the ground.
        least, most = -2 / metres, import_values.TALLEST_M / metres
        import_values.check_range(heights, least, most, "tree", layer.refuse, "set canopy_height_unit or ")
        ground["height"] = whole(values["canopy_height"] * metres, 150)
    else:
        note("there is no canopy height, so trees are taken to be 15 m tall")
        ground["height"] = 15
    if "canopy_bulk_density" in layers:
        lay_crowns(ground, layers, values, options)
