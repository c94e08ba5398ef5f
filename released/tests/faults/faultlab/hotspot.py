"""Hotspot, written from docs/reference/hotspot-model.md alone. It has no tiles: cells are a sorted list of places."""

import tomllib

import numpy as np

U32 = np.uint32
ROW = 1 << 32  # a place is y * ROW + x
NEIGHBOURS = ((-1, 3), (1, 5), (-ROW, 7), (ROW, 11))  # (offset of the place, weight of its message)


def mix(v):
    v = (v ^ (v >> U32(16))) * U32(0x85EBCA6B)
    v = (v ^ (v >> U32(13))) * U32(0xC2B2AE35)
    return v ^ (v >> U32(16))


def shape_at(keys, tick):
    """A spot's (x, y, radius, hole), at or after its first key."""
    for (t0, *before), (t1, *after) in zip(keys, keys[1:]):
        if tick < t1:
            return [v0 + (v1 - v0) * (tick - t0) // (t1 - t0) for v0, v1 in zip(before, after)]
    return keys[-1][1:]


def covered_places(x, y, radius, hole):
    offsets = np.arange(-radius, radius + 1, dtype=np.int32)
    d2 = offsets[:, None] ** 2 + offsets[None, :] ** 2
    rows, columns = np.nonzero((hole * hole <= d2) & (d2 < radius * radius))
    return (rows + (y - radius)) * ROW + columns + (x - radius)


def find(places, wanted):
    """For each wanted place: whether the sorted `places` has it; and where those are that it has."""
    if len(places) == 0:
        return np.zeros(len(wanted), bool), np.zeros(0, int)
    index = np.minimum(np.searchsorted(places, wanted), len(places) - 1)
    found = places[index] == wanted
    return found, index[found]


class Hotspot:
    def __init__(self, scenario_text, input_log):
        scenario = tomllib.loads(scenario_text)
        self.seed = U32(scenario["seed"])
        self.ember_rate = scenario["hotspot"]["ember_rate"]
        self.ember_reach = scenario["hotspot"]["ember_reach"]
        self.spots = [(spot["rounds"], spot["keys"]) for spot in scenario["hotspot"]["spots"]]
        for line in input_log:
            spot = line["input"]["spot"]
            self.spots.append((spot["rounds"], [[tick + line["tick"], *rest] for tick, *rest in spot["keys"]]))
        self.tick = -1
        self.places = self.ember_places = np.zeros(0, np.int64)
        self.heat = self.trace = self.ember_payloads = np.zeros(0, U32)

    def step(self):
        """Advances by a tick, and returns its totals."""
        self.tick += 1
        places, rounds, ignited = self._cover()
        x, y = (places % ROW).astype(U32), (places // ROW).astype(U32)
        heat, trace = mix(x + mix(y + self.seed)), np.zeros(len(places), U32)
        kept, index = find(self.places, places)
        heat[kept], trace[kept] = self.heat[index], self.trace[index]
        active = ignited | kept | self._apply_embers(places, trace)
        heat += trace + U32(self.tick)
        for offset, weight in NEIGHBOURS:
            heard, index = find(self.places, places + offset)
            heat[heard] += self.heat[index] * U32(weight)
            active |= heard
        for done in range(rounds.max(initial=0)):
            unfinished = rounds > done
            heat[unfinished] = mix(heat[unfinished])
        trace = ((trace << U32(5)) | (trace >> U32(27))) + heat
        self.places, self.heat, self.trace = places[active], heat[active], trace[active]
        self._throw_embers()
        return {"cells": len(self.places), "embers": len(self.ember_places), "checksum": self._checksum(slice(None))}

    def window(self, left, top, width, height):
        """How many active cells a window has, and their part of the checksum."""
        x, y = self.places % ROW, self.places // ROW
        inside = (left <= x) & (x < left + width) & (top <= y) & (y < top + height)
        return int(inside.sum()), self._checksum(inside)

    def patches(self, step, reduce, left, top, width, height):
        """The rows of a window with `step`, and with `reduce=max` if that is true, as in docs/reference/http.md."""
        x, y = self.places % ROW - left, self.places // ROW - top
        chosen = (0 <= x) & (x < width) & (0 <= y) & (y < height) & (reduce | ((x % step == 0) & (y % step == 0)))
        corners, patch = np.unique(((y - y % step + top) * ROW + x - x % step + left)[chosen], return_inverse=True)
        greatest = np.zeros((len(corners), 2), np.int64)
        np.maximum.at(greatest, patch, np.column_stack((self.heat[chosen], self.trace[chosen])))
        return np.column_stack((corners % ROW, corners // ROW, greatest)).tolist()

    def _cover(self):
        """The covered places, sorted; the rounds of each; and whether a spot ignites it now."""
        spots = [
            (rounds, keys[0][0] == self.tick, covered_places(*shape))
            for rounds, keys in self.spots
            if keys[0][0] <= self.tick and (shape := shape_at(keys, self.tick))[2] > 0
        ]
        places = np.unique(np.concatenate([np.zeros(0, np.int64), *(covered for *_, covered in spots)]))
        most_rounds, ignited = np.zeros(len(places), int), np.zeros(len(places), bool)
        for rounds, is_new, covered in spots:
            index = np.searchsorted(places, covered)
            most_rounds[index] = np.maximum(most_rounds[index], rounds)
            ignited[index] |= is_new
        return places, most_rounds, ignited

    def _apply_embers(self, places, trace):
        """Folds the last tick's embers into `trace`, and returns which places got one."""
        order = np.lexsort((self.ember_payloads, self.ember_places))
        landed, targets = find(places, self.ember_places[order])
        payloads = self.ember_payloads[order][landed]
        struck = np.zeros(len(places), bool)
        struck[targets] = True
        while len(targets):
            first = np.diff(targets, prepend=-1) != 0
            trace[targets[first]] = mix(trace[targets[first]] + payloads[first])
            targets, payloads = targets[~first], payloads[~first]
        return struck

    def _throw_embers(self):
        throws = (self.trace >> U32(16)) < self.ember_rate
        r = mix(self.trace[throws] ^ self.heat[throws]).astype(np.int64)
        span = 2 * self.ember_reach + 1
        dx = ((r & 0xFFFF) * span >> 16) - self.ember_reach
        dy = ((r >> 16) * span >> 16) - self.ember_reach
        self.ember_places, self.ember_payloads = self.places[throws] + dy * ROW + dx, self.heat[throws]

    def _checksum(self, chosen):
        x, y = (self.places[chosen] % ROW).astype(U32), (self.places[chosen] // ROW).astype(U32)
        products = (self.heat[chosen] + x).astype(np.uint64) * (self.trace[chosen] + y).astype(np.uint64)
        return f"{int(products.sum(dtype=np.uint64)):016x}"
