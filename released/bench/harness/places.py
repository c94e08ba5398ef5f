"""Where forecasters look, which is mostly at a few places in the spots that grow fastest, and what they send."""

import math
import tomllib

from .documents import Document
from .monitors import INERT_INPUT

KINDS = {"point": 50, "64x64": 30, "256x256": 12, "overview": 8}
SIDES = {"point": 1, "64x64": 64, "256x256": 256}
OVERVIEW_SIDE = 256
FAVOURITES_PER_SPOT = 4
FAVOURITE_SHARE = 0.8
# The favourite places then lie just outside a wildfire's ignition, where there is both fire and smoke.
SPOT_OVER_IGNITION = 1.5


def spots_of(scenario: Document) -> list[list[list[int]]]:
    """The keys of each hotspot, or of a spot around each of a wildfire's ignitions that is a circle in cells."""
    if "hotspot" in scenario:
        return [spot["keys"] for spot in scenario["hotspot"]["spots"]]
    fire = scenario.get("wildfire", {})
    circles = [each for each in fire.get("ignitions", []) if "cell_m" in fire and each.keys() == {"x", "y", "radius_m"}]
    if not circles:
        raise ValueError(
            "forecasters and inputs need a hotspot scenario, or a wildfire that is lit in circles of cells"
        )
    scale = SPOT_OVER_IGNITION / fire["cell_m"]
    return [[[0, each["x"], each["y"], math.ceil(each["radius_m"] * scale), 0]] for each in circles]


def inert_input(scenario: Document) -> Document:
    """One that changes no tick. A wildfire is lit again where it was lit first."""
    if "hotspot" in scenario:
        return INERT_INPUT
    _, x, y, _, _ = spots_of(scenario)[0][0]
    return {"kind": "ignite", "x": x, "y": y, "radius_m": 1}


def ring_at(keys, tick):
    """A spot's (x, y, radius, hole), as docs/reference/hotspot-model.md defines them; None before it exists."""
    if tick < keys[0][0]:
        return None
    for (t0, *before), (t1, *after) in zip(keys, keys[1:]):
        if tick < t1:
            return tuple(v0 + (v1 - v0) * (tick - t0) // (t1 - t0) for v0, v1 in zip(before, after))
    return tuple(keys[-1][1:])


def square(x, y, side, step=1):
    return f"x={max(0, x - side // 2)}&y={max(0, y - side // 2)}&width={side}&height={side}&step={step}"


def overview(rings):
    left, top = (min(ring[axis] - ring[2] for ring in rings) for axis in (0, 1))
    right, bottom = (max(ring[axis] + ring[2] for ring in rings) for axis in (0, 1))
    step = max(1, math.ceil(max(right - left, bottom - top) / OVERVIEW_SIDE))
    return square((left + right) // 2, (top + bottom) // 2, step * OVERVIEW_SIDE, step)


class Places:
    def __init__(self, scenario):
        with open(scenario, "rb") as file:
            self._spots = spots_of(tomllib.load(file))
        self._ranked = {}

    def query(self, kind, tick, random):
        """The window of a query string."""
        rings = self._by_growth(tick - tick % 10)
        ring = random.choices(rings, [1 / rank**2 for rank in range(1, len(rings) + 1)])[0]
        if kind == "overview":
            return overview(rings if random.random() < 0.5 else [ring])
        x, y, radius, hole = ring
        if random.random() < FAVOURITE_SHARE:
            turn, depth = (random.randrange(FAVOURITES_PER_SPOT) + 0.4) / FAVOURITES_PER_SPOT, 0.7
        else:
            turn, depth = random.random(), random.random()
        distance, angle = hole + (radius - hole) * depth, turn * math.tau
        return square(x + round(distance * math.cos(angle)), y + round(distance * math.sin(angle)), SIDES[kind])

    def _by_growth(self, tick):
        if tick not in self._ranked:
            pairs = [(ring_at(keys, tick), ring_at(keys, tick + 10)) for keys in self._spots]
            burning = [(now, soon) for now, soon in pairs if now and now[2]]
            burning.sort(key=lambda pair: pair[0][2] ** 2 - pair[0][3] ** 2 - pair[1][2] ** 2 + pair[1][3] ** 2)
            self._ranked = {tick: [now for now, _ in burning] or [tuple(self._spots[0][0][1:])]}
        return self._ranked[tick]
