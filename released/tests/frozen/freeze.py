"""Makes a run folder for tests/cluster/test_frozen_runs.py with the program that TICKGRID names. See README.md."""

import json
import re
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import machines
from cluster import Cluster, eventually, tickgrid
from fires import CALM, Landscape, write_scenario
from hotspot import steady_fire

ENDLESS = 100_000
ENDINGS = ["stopped", "killed", "paused", "finished", "terminated"]
PACE = dict(tick_ms=50, checkpoint_every=2, threads=1)
# Logs and these other files hold paths, and credentials hold keys. No run needs them to go on.
LEFT_OUT = ["logs", "*.log", "processes.json", "home", "credentials", "stdout", "stderr"]
WEATHER = """time,wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct
2024-08-01T14:00,3,260,4,5,6,30,60
2024-08-01T14:20,4,290,4,5,6,30,60
2024-08-09T00:00,2,200,6,7,8,30,60
"""
FIRE_INPUTS = [
    {"kind": "ignite", "x": 100, "y": 100, "radius_m": 30},
    {"kind": "firebreak", "line": [[160, 60], [170, 250]], "width_m": 20},
    {"kind": "wind", "speed_m_s": 3, "from_deg": 315},
]


def storage_version():
    return int(re.search(r"storage format (\d+)", tickgrid("--version").stdout)[1])


def scenario_and_inputs(model, folder):
    if model == "hotspot":
        spots = [[0, (1 << 20) + 70 * n, 1 << 20, 9, 0] for n in (1, 2, 3)]
        inputs = [{"spot": {"rounds": 1, "keys": [key, [ENDLESS, *key[1:]]]}} for key in spots]
        return steady_fire(ENDLESS, radius=20).write(folder), inputs
    if model == "wildfire":
        land = Landscape(folder)
        (folder / "weather.csv").write_text(WEATHER)
        return land.scenario(land.layers(), ticks=ENDLESS, weather="weather.csv", tick_s=2), FIRE_INPUTS
    assert model == "wildfire_long_ticks"
    settings = dict(landscape=dict(generate="uniform", fuel=102, side_m=6000), ignitions=[dict(x=300, y=300)])
    return write_scenario(folder, 10_000, weather=CALM | dict(wind_m_s=2), cell_m=5, tick_s=60, **settings), FIRE_INPUTS


def ballast_like(one):
    """A large input that does little. These fill the log, so that it is archived, far sooner than ticks do."""
    if "spot" in one:
        return {"spot": {"rounds": 1, "keys": [[90_000 + n, 1 << 30, 1 << 30, 1, 0] for n in range(1500)]}}
    return {"kind": "firebreak", "line": [[1 + n % 2 + 1 / 3, 1 / 3] for n in range(1500)], "width_m": 10}


def play(start, order, folder, inputs, ending, wants_archive):
    """Returns what clients were told."""
    cluster = start()
    for number, one in enumerate(inputs):
        if one is inputs[-1] and wants_archive:
            while len(list(folder.rglob("archive-*.chunk"))) < 3:
                cluster.gateway.post("/v1/inputs", ballast_like(one))
        cluster.await_tick(5 * number)
        bound = cluster.gateway.add_input(one, f"key-{number}")
    tick = cluster.await_tick(bound, "saved_tick")["saved_tick"]
    if ending in ("killed", "terminated"):
        # Only the log has this one.
        cluster.await_tick(cluster.gateway.add_input(inputs[0], "last-words") + 5)
    told = {"inputs": cluster.gateway.get("/v1/inputs").body.decode(), "records": cluster.stream(tick)}
    if ending == "paused":
        tick = order("pause")
        cluster.await_tick(tick, "saved_tick")
    elif ending not in ("killed", "terminated"):
        tick = order("stop")
    return cluster, told | {"saved_tick": tick}


def freeze(name, folder, sources, at_end):
    model, launcher, ending = name.split("-")
    scenario, inputs = scenario_and_inputs(model, sources)
    subnet = 10 * storage_version() + ENDINGS.index(ending) + len(ENDINGS) * (model != "hotspot")
    names = [f"127.63.{subnet}.{n}" for n in (1, 2, 3)]
    where = ["--dir", folder / "run"] if launcher == "up" else ["--cluster", folder / "cluster"]
    if launcher == "nodes":
        machines.machine_name = names.__getitem__
        nodes = machines.Machines(scenario, 3, folder, **PACE, replicas=None)
        at_end.callback(nodes.forget_disks)
        at_end.callback(nodes.crash)

    def start(**options):
        if launcher == "up":
            cluster = Cluster(scenario, 2, folder, **PACE, **options)
            at_end.callback(cluster.crash)
            return cluster
        with open(folder / "cluster/cluster.toml", "a") as settings:
            settings.writelines(f"{key} = {value}\n" for key, value in options.items())
        nodes.start(0, 1, 2)
        return nodes

    def order(command):
        return int(tickgrid(command, *where, check=True).stdout.split()[-1])

    def await_exit(cluster):
        if (launcher, ending) == ("up", "terminated"):
            return cluster.up.wait()
        return cluster.finish() if launcher == "up" else cluster.await_exit()

    cluster, told = play(start, order, folder, inputs, ending, model != "wildfire_long_ticks")
    if ending == "terminated":
        for supervisor in [cluster.up] if launcher == "up" else cluster.nodes.values():
            supervisor.terminate()
    if ending in ("killed", "paused"):
        cluster.crash()
        eventually("the lock", lambda: not machines.is_held(folder / "run/lock"))
    else:
        await_exit(cluster)
    if ending == "finished":
        told["saved_tick"] += 20
        await_exit(start(ticks=told["saved_tick"] + 1))
    stored = where if launcher == "up" else ["--stores", *map(nodes.data, range(3))]
    tickgrid("snapshot", *stored, "--out", folder / "snapshot", check=True)
    if model != "hotspot":
        tickgrid("export", "--from", folder / "snapshot", "--out", folder / "export", check=True)
    (folder / "told.json").write_text(json.dumps(told | {"machines": names}))


def pack(folder, archive):
    for log in folder.glob("**/wal/*"):
        subprocess.run(["fallocate", "--dig-holes", log], check=True)
    options = ["--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--warning=no-file-ignored"]
    options += [f"--exclude={pattern}" for pattern in LEFT_OUT]
    subprocess.run(["tar", "-c", "-I", "xz -9e", "-f", archive, *options, "-C", folder, "."], check=True)


if __name__ == "__main__":
    version = storage_version()
    target = Path(__file__).resolve().parent / ("old" if version < 9 else "") / f"format-{version}"
    target.mkdir(parents=True, exist_ok=True)
    if "--threads" not in tickgrid("up", "--help").stdout:
        del PACE["threads"]
    with tempfile.TemporaryDirectory() as run, tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        freeze(sys.argv[1], Path(run), Path(scratch), stack)
        pack(Path(run), target / f"{sys.argv[1]}.tar.xz")
