#!/usr/bin/python3
"""Plots tick time and balance over runs. `make bench-packages` installs its needs.

A run is a file that measure.py wrote with --out, or the .json.gz that the timing client of a series wrote.

The plotted points are kept beside the picture, as a .csv. Give that in place of the runs to draw them again.
"""

import argparse
import csv
import gzip
import json
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure

from harness.figures import LAST_STARTUP_TICK, LATE_GAP_MS, WELL_BALANCED

COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00"]
# For each column of a point: its panel's label, and its target.
PANELS = {
    "million_cells": ("active cells,\nmillions", None),
    "gap_ms": ("gap between ticks\nat the client, ms", LATE_GAP_MS),
    "busiest_ms": ("busiest worker's\ntick time, ms", 100),
    "balance": ("balance:\nbusiest / mean", WELL_BALANCED),
}


def values_of(tick):
    """In the order of the panels."""
    busy_ms = tick["busy_ms"]
    return tick["totals"]["cells"] / 1e6, tick["gap_ms"], busy_ms["max"], busy_ms["max"] / busy_ms["mean"]


def ticks_in(path):
    """All but the first, each with the gap before it."""
    with (gzip.open if path.endswith(".gz") else open)(path) as file:
        ticks = json.load(file)["ticks"]
    if "gap_ms" in ticks[-1]:
        return ticks[1:]
    return [{**tick, "gap_ms": 1000 * (tick["at_s"] - before["at_s"])} for before, tick in zip(ticks, ticks[1:])]


def points_of(run, worst_of):
    label, _, path = run.rpartition("=")
    if path.endswith(".csv"):
        yield from csv.DictReader(Path(path).read_text().splitlines())
        return
    ticks = [
        tick for tick in ticks_in(path) if tick["tick"] > LAST_STARTUP_TICK and tick.get("busy_ms", {}).get("mean")
    ]
    for first in range(0, len(ticks), worst_of):
        group = ticks[first : first + worst_of]
        worst = (round(max(values), 2) for values in zip(*map(values_of, group)))
        yield {"run": label or Path(path).stem, "tick": group[len(group) // 2]["tick"], **dict(zip(PANELS, worst))}


def draw(points, title):
    runs = defaultdict(list)
    for point in points:
        runs[point["run"]].append(point)
    figure = Figure(figsize=(9, 7), layout="constrained")
    panels = figure.subplots(len(PANELS), sharex=True, height_ratios=[1, 2, 2, 2])
    for panel, (column, (label, target)) in zip(panels, PANELS.items()):
        for rank, ((name, run), colour) in enumerate(zip(runs.items(), COLOURS)):
            x, y = ([float(point[key]) for point in run] for key in ("tick", column))
            panel.plot(x, y, label=name, color=colour, linewidth=1.2, zorder=10 - rank)
        if target:
            panel.axhline(target, color="grey", linestyle="--", linewidth=0.8)
        panel.set_ylabel(label)
        panel.spines[["top", "right"]].set_visible(False)
        panel.margins(x=0)
        panel.set_ylim(bottom=0)
    panels[0].set_title(title, loc="left")
    panels[1].legend(frameon=False, loc="upper left", ncols=len(runs))
    panels[-1].set_xlabel("tick")
    return figure


def keep(points, path):
    with open(path, "w") as file:
        table = csv.DictWriter(file, ["run", "tick", *PANELS], lineterminator="\n")
        table.writeheader()
        table.writerows(points)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", metavar="[LABEL=]FILE")
    parser.add_argument("--title", default="")
    parser.add_argument("--worst-of", type=int, default=1, metavar="N", help="one point for every N ticks")
    parser.add_argument("--out", required=True, type=Path, metavar="FILE", help="an .svg or a .png")
    options = parser.parse_args()
    points = [point for run in options.runs for point in points_of(run, options.worst_of)]
    draw(points, options.title).savefig(options.out, dpi=120)
    keep(points, options.out.with_suffix(".csv"))


if __name__ == "__main__":
    main()
