"""docs/reference/hotspot-model.md taken literally, to judge small scenarios. It shares nothing with the model."""

import json
from collections import defaultdict
from dataclasses import dataclass, field

from harness.places import ring_at

U32 = 0xFFFFFFFF


def mix(v):
    v &= U32
    v = (v ^ v >> 16) * 0x85EBCA6B & U32
    v = (v ^ v >> 13) * 0xC2B2AE35 & U32
    return v ^ v >> 16


def checksum(cells):
    """Of (x, y, heat, trace) rows."""
    return f"{sum((heat + x & U32) * (trace + y & U32) for x, y, heat, trace in cells) % 2**64:016x}"


def covered(spot, tick):
    cx, cy, radius, hole = ring_at(spot["keys"], tick) or (0, 0, 0, 0)
    span = range(-radius, radius + 1)
    return [(cx + dx, cy + dy) for dx in span for dy in span if hole**2 <= dx**2 + dy**2 < radius**2]


def spot(*keys, rounds=1):
    return {"rounds": rounds, "keys": [list(key) for key in keys]}


@dataclass
class Hotspot:
    spots: list = field(default_factory=list)
    ticks: int = 60
    seed: int = 1
    ember_rate: int = 3000
    ember_reach: int = 100

    def write(self, folder):
        lines = ['model = "hotspot"', f"seed = {self.seed}", f"ticks = {self.ticks}", "[hotspot]"]
        lines += [f"ember_rate = {self.ember_rate}", f"ember_reach = {self.ember_reach}"]
        for each in self.spots:
            lines += ["[[hotspot.spots]]", f"rounds = {each['rounds']}", f"keys = {json.dumps(each['keys'])}"]
        path = folder / "scenario.toml"
        path.write_text("\n".join(lines) + "\n")
        return path

    def run(self):
        """Yields each tick's record, with its (x, y, heat, trace) `rows`."""
        cells, embers = {}, {}
        for tick in range(self.ticks):
            cells = self._step(tick, cells, embers)
            embers = self._throw(cells)
            rows = [(*position, *state) for position, state in cells.items()]
            totals = {"cells": len(cells), "embers": sum(map(len, embers.values())), "checksum": checksum(rows)}
            yield {"tick": tick, "totals": totals, "rows": rows}

    def _step(self, tick, before, embers):
        rounds, ignited = defaultdict(int), set()
        for each in self.spots:
            for position in covered(each, tick):
                rounds[position] = max(rounds[position], each["rounds"])
                if each["keys"][0][0] == tick:
                    ignited.add(position)
        after = {}
        for (x, y), times in rounds.items():
            near = [before.get(sender) for sender in ((x - 1, y), (x + 1, y), (x, y - 1), (x, y + 1))]
            if not ((x, y) in before or any(near) or (x, y) in embers or (x, y) in ignited):
                continue
            heat, trace = before.get((x, y)) or (mix(x + mix(y + self.seed)), 0)
            for payload in sorted(embers.get((x, y), ())):
                trace = mix(trace + payload)
            heat += trace + tick + sum(weight * sender[0] for weight, sender in zip((3, 5, 7, 11), near) if sender)
            for _ in range(times):
                heat = mix(heat)
            after[x, y] = heat, (trace << 5 | trace >> 27) + heat & U32
        return after

    def _throw(self, cells):
        embers, span = defaultdict(list), 2 * self.ember_reach + 1
        for (x, y), (heat, trace) in cells.items():
            if trace >> 16 < self.ember_rate:
                r = mix(trace ^ heat)
                dx, dy = ((half * span >> 16) - self.ember_reach for half in (r & 0xFFFF, r >> 16))
                embers[x + dx, y + dy].append(heat)
        return embers


def steady_fire(ticks, radius=150):
    """A few dozen tiles around the seam at 2^20, drifting a little."""
    seam = 1 << 20
    return Hotspot([spot((0, seam, seam, radius, 0), (ticks, seam + 40, seam - 30, radius, 0))], ticks)
