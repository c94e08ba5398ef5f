#!/usr/bin/env python3
"""Prints a hotspot scenario with a share of another's cells, to give fewer workers the same load each."""

import argparse
import math
import tomllib


def scaled_keys(keys, factor):
    _, x0, y0, _, _ = keys[0]
    for tick, x, y, radius, hole in keys:
        yield [
            tick,
            *(round(v) for v in (x0 + (x - x0) * factor, y0 + (y - y0) * factor, radius * factor, hole * factor)),
        ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=argparse.FileType("rb"))
    parser.add_argument("share", type=float, help="such as 0.25")
    options = parser.parse_args()
    scenario = tomllib.load(options.scenario)
    hotspot = scenario["hotspot"]
    print(f'model = "hotspot"\nseed = {scenario["seed"]}\nticks = {scenario["ticks"]}\n')
    print(f'[hotspot]\nember_rate = {hotspot["ember_rate"]}\nember_reach = {hotspot["ember_reach"]}')
    for spot in hotspot["spots"]:
        keys = list(scaled_keys(spot["keys"], math.sqrt(options.share)))
        print(f'\n[[hotspot.spots]]\nrounds = {spot["rounds"]}\nkeys = {keys}')


if __name__ == "__main__":
    main()
