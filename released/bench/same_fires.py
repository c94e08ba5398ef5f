#!/usr/bin/python3
"""Runs random wildfires in two builds, and fails unless every tick has the same totals and digest in both.

The fires have irregular weather, wet spells, late ignitions and live inputs. Use it on a change that is only for speed."""

import argparse
import json
import random
import resource
import subprocess
import tempfile
from pathlib import Path

TICKS = 240
SIDE = 600  # in cells
HEADINGS = "hours_since_start,wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct\n"


def weather(luck: random.Random, tick_s: float) -> str:
    ticks_apart = luck.choice([1.5, 8, 40])
    lines, tick, dead_pct = HEADINGS, 0.0, 5
    while tick < TICKS:
        wind = f"{luck.uniform(0, 8):.1f},{luck.gauss(250, 60) % 360:.0f}"
        lines += f"{tick * tick_s / 3600:.7f},{wind},{dead_pct},{dead_pct + 1},{dead_pct + 2},60,90\n"
        tick += 0.6 + luck.expovariate(1 / ticks_apart)
        dead_pct = luck.choice([dead_pct] * 8 + [4, 5, 6, 7, 9, 45])
    return lines


def shape(luck: random.Random, cell_m: float) -> dict[str, object]:
    x, y = luck.choice([luck.randrange(SIDE), 63, 1]), luck.randrange(SIDE)
    if luck.random() < 0.3:
        return {"line": [[x, y], [luck.randrange(SIDE), luck.randrange(SIDE)]]}
    return {"x": x, "y": y, "radius_m": luck.choice([1, 5, 50]) * cell_m}


def live_input(luck: random.Random, cell_m: float, tick_s: float) -> dict[str, object]:
    corners = [[luck.randrange(SIDE), luck.randrange(SIDE)] for _ in range(3)]
    kinds: list[dict[str, object]] = [
        {"kind": "ignite", **shape(luck, cell_m)},
        {"kind": "firebreak", "line": corners, "width_m": 2 * cell_m},
        {"kind": "wind", "speed_m_s": luck.uniform(0, 8), "from_deg": luck.randrange(8) * 45},
        {"kind": "lift_wind"},
        {"kind": "forecast", "text": weather(luck, tick_s)},
        {"kind": "observed", "perimeter": [corners]},
    ]
    return luck.choices(kinds, [2, 3, 5, 3, 1, 0.5])[0]


def write_fire(seed: int, folder: Path) -> None:
    luck = random.Random(seed)
    cell_m = luck.choice([1, 2, 3.7, 10, 30])
    tick_s = round(cell_m * luck.choice([1, 2]), 1)
    land = luck.choice(["'valleys'", "'valleys'", "'uniform', fuel = 4", "'uniform', fuel = 102"])
    text = f"model = 'wildfire'\nseed = {seed}\nticks = {TICKS}\n[wildfire]\ncell_m = {cell_m}\ntick_s = {tick_s}\n"
    text += f"weather = 'weather.csv'\nlandscape = {{ generate = {land}, side_m = {SIDE * cell_m} }}\n"
    text += f"embers = {{ per_hectare = {luck.choice([0, 5, 50])}, delay_s = {20 * tick_s} }}\n"
    for tick in (0, luck.uniform(0, TICKS), luck.uniform(0, TICKS)):
        keys: dict[str, object] = {**shape(luck, cell_m), "time_s": tick * tick_s}
        text += "[[wildfire.ignitions]]\n" + "".join(f"{key} = {value}\n" for key, value in keys.items())
    (folder / "fire.toml").write_text(text)
    (folder / "weather.csv").write_text(weather(luck, tick_s))
    ticks = sorted(luck.choices(range(1, TICKS), k=luck.choice([1, 6, 30])))
    lines = (json.dumps({"tick": tick, "input": live_input(luck, cell_m, tick_s)}) + "\n" for tick in ticks)
    (folder / "inputs.jsonl").write_text("".join(lines))


def run(program: str, folder: Path, threads: int) -> tuple[list[str], float]:
    """Its ticks, and the processor seconds that they took."""
    command = [program, "reference", f"{folder}/fire.toml", f"--inputs={folder}/inputs.jsonl", f"--threads={threads}"]
    before_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        raise SystemExit(f"{program} failed: {done.stderr}")
    return done.stdout.splitlines(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before_s


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old")
    parser.add_argument("new")
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 20], metavar=("FIRST", "END"))
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    for seed in range(*options.seeds):
        with tempfile.TemporaryDirectory() as temporary:
            write_fire(seed, Path(temporary))
            old, old_s = run(options.old, Path(temporary), options.threads)
            new, new_s = run(options.new, Path(temporary), options.threads)
        if old != new:
            raise SystemExit(f"seed {seed}: the builds differ")
        burnt = json.loads(new[TICKS - 1])["totals"]["burnt_cells"]
        print(f"seed {seed}: the same, with {burnt} burnt cells, in {old_s:.2f} s and {new_s:.2f} s", flush=True)
