"""The cover and the height of the trees."""


import import_values
import numpy as np
from import_layers import Array, Layer, METRES, burnable, check_cover, unit_of_heights, whole
from import_messages import Options, choice, note


def unit_of_trees(layer: Layer, values: Array, options: Options) -> str:
    """LANDFIRE's, unless something else is said. Where the signs leave a doubt, the user must say."""
    unit, tallest = unit_of_heights(layer, options, "CANOPY_HT_UNIT_NAME"), np.nanmax(values, initial=0)
    if "canopy_height_unit" in options or tallest <= 0:
        return unit or "dm"
    if layer.scale != 1 and unit in ("", "dm", "ft/10"):
        layer.refuse(f"has a scale of {layer.scale:g}; set canopy_height_unit to the unit that its heights then have")
    # GDAL gives the unit of a vertical coordinate system to every band.
    if layer.vertical_unit and unit in ("m", "ft") and tallest > 60:
        layer.refuse(f'may have "{unit}" only from its vertical coordinate system; set canopy_height_unit')
    import_values.check_trees(values * METRES[unit or "dm"], unit or "dm", layer.refuse)
    if not unit:
        note(
            f"{layer.path} names no unit for its trees, so they are taken to be in decimetres, and the tallest is "
            f"{tallest * METRES['dm']:.1f} m; set canopy_height_unit if they are in feet or metres"
        )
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
