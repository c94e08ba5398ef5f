#!/usr/bin/python3
"""Plots tick time and balance over runs that measure.py wrote with --out. `make bench-packages` installs its needs."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

from harness.figures import LAST_STARTUP_TICK, LATE_GAP_MS, WELL_BALANCED

COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00"]
PANELS = [
    ("active cells,\nmillions", None, lambda tick: tick["totals"]["cells"] / 1e6),
    ("gap between ticks\nat the client, ms", LATE_GAP_MS, lambda tick: tick["gap_ms"]),
    ("busiest worker's\ntick time, ms", 100, lambda tick: tick["busy_ms"]["max"]),
    ("balance:\nbusiest / mean", WELL_BALANCED, lambda tick: tick["busy_ms"]["max"] / tick["busy_ms"]["mean"]),
]


def plotted_ticks(path):
    ticks = json.loads(Path(path).read_text())["ticks"][1:]
    return [tick for tick in ticks if tick["tick"] > LAST_STARTUP_TICK and tick.get("busy_ms", {}).get("mean")]


def draw(runs, title):
    figure = Figure(figsize=(9, 7), layout="constrained")
    panels = figure.subplots(len(PANELS), sharex=True, height_ratios=[1, 2, 2, 2])
    for panel, (label, target, value) in zip(panels, PANELS):
        for rank, ((name, ticks), colour) in enumerate(zip(runs.items(), COLOURS)):
            x, y = [tick["tick"] for tick in ticks], [value(tick) for tick in ticks]
            panel.plot(x, y, label=name, color=colour, linewidth=1, zorder=10 - rank)
        if target:
            panel.axhline(target, color="grey", linestyle="--", linewidth=0.8)
        panel.set_ylabel(label)
        panel.spines[["top", "right"]].set_visible(False)
        panel.margins(x=0)
    panels[0].set_title(title, loc="left")
    panels[1].legend(frameon=False, loc="upper left", ncols=len(runs))
    panels[-1].set_xlabel("tick")
    return figure


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", metavar="[LABEL=]FILE")
    parser.add_argument("--title", default="")
    parser.add_argument("--out", required=True, metavar="FILE", help="an .svg or a .png")
    options = parser.parse_args()
    named = (run.rpartition("=") for run in options.runs)
    runs = {label or Path(path).stem: plotted_ticks(path) for label, _, path in named}
    draw(runs, options.title).savefig(options.out, dpi=120)


if __name__ == "__main__":
    main()
