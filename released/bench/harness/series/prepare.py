"""Writes one folder with all that a machine needs: this tool, the programs, and a cluster folder for each run."""

import dataclasses
import os
import re
import shutil
import subprocess
import sys
import tomllib
import uuid
from pathlib import Path

from .. import golden
from ..local import ROOT
from ..places import inert_input, spots_of
from .impose import TOOLS
from .plan import Plan, Run

LEAST_STORES = 3


def read_runs(series, plan):
    """Keys outside [[runs]] are defaults for every run, and `repeats` repeats the whole list."""
    defaults = tomllib.loads(series.read_text())
    listed, repeats = defaults.pop("runs", []), defaults.pop("repeats", 1)
    if not listed:
        sys.exit(f"{series}: there are no [[runs]]")
    runs = []
    worker_machines = len(plan.hosts) - plan.clients - plan.heads
    for number, keys in enumerate(listed, 1):
        try:
            runs.append(complete({"machines": worker_machines, **defaults, **keys}, worker_machines))
            check_roles(runs[-1], plan)
        except (KeyError, OSError, TypeError, ValueError) as error:
            sys.exit(f"{series}: run {number}: {'it lacks ' * isinstance(error, KeyError)}{error}")
    return runs * repeats


def complete(keys, worker_machines):
    scenario = tomllib.loads(Path(keys["scenario"]).read_text())
    inferred = {
        "name": keys["program"],
        "golden": str(golden.golden_file(keys["scenario"])),
        "ticks": scenario["ticks"],
        "reach": scenario.get("hotspot", {}).get("ember_reach"),
    }
    run = Run(**{**inferred, **keys})
    if not shutil.which(run.program):
        raise ValueError(f"{run.program} is not a program")
    if not LEAST_STORES <= run.machines <= worker_machines:
        raise ValueError(f"machines must be from {LEAST_STORES} to {worker_machines}, which is what --hosts leaves")
    if run.window and not 0 <= run.window[0] < run.window[1] < run.ticks:
        raise ValueError(f"window must be two ascending ticks below {run.ticks}")
    if all(record["tick"] != run.ticks - 1 for record in golden.read(run.golden)):
        raise ValueError(f"{run.golden} lacks the last tick, {run.ticks - 1}")
    if run.forecasters:
        spots_of(scenario)
    if run.input_every_s and not run.input:
        run.input = inert_input(scenario)
    if not isinstance(run.env, dict) or not all(type(value) in (str, int, float) for value in run.env.values()):
        raise ValueError("env must be a table of strings and numbers")
    return run


def check_roles(run, plan):
    if run.forecasters and plan.clients < 2:
        raise ValueError("forecasters need --clients 2 or more, since the first client only times the ticks")
    if not 1 <= run.gateways <= plan.heads:
        raise ValueError(f"gateways must be from 1 to {plan.heads}, since each needs a head")
    if not 0 <= run.zones <= run.machines:
        raise ValueError(f"zones must be from 0 to {run.machines}, the number of worker machines")
    members = range(plan.clients, plan.clients + plan.heads + run.machines)
    for fault in run.all_faults():
        fault.check(run.ticks)
        if isinstance(fault.victims, int) and fault.victims not in members:
            raise ValueError(f"a fault's machine must be from {members[0]} to {members[-1]}")
        if fault.victims == "zone" and not run.zones:
            raise ValueError("a fault in a zone needs `zones`")


def copy_program(source, target):
    """Without its debugging information, which is most of its size."""
    target.parent.mkdir(parents=True, exist_ok=True)
    if shutil.which("strip"):
        if subprocess.run(["strip", "--strip-debug", "-o", target, source], stderr=subprocess.DEVNULL).returncode == 0:
            return
    shutil.copy(source, target)


def copy_tool(name, folder):
    """With its libraries, other than the C library. A machine that needs one that is missing here will say so."""
    if program := shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin:/sbin"):
        folder.mkdir(exist_ok=True)
        libraries = re.findall(r"=> (/\S+)", subprocess.run(["ldd", program], capture_output=True, text=True).stdout)
        for file in map(Path, [program, *libraries]):
            if not file.name.startswith(("libc.so", "libm.so")):
                shutil.copy(file, folder)


def init_cluster(plan, number, run):
    heads = ",".join(plan.hosts[plan.clients : plan.clients + plan.heads])
    options = {
        "--dir": plan.cluster_folder(number),
        "--machines": ",".join(plan.hosts[index] for index in plan.members(number)),
        "--gateways": ",".join(plan.hosts[plan.clients : plan.clients + run.gateways]),
        "--no-workers": heads,
        "--no-store": heads,
        "--base-port": plan.base_port,
        "--ticks": run.ticks,
        "--tick-ms": run.tick_ms,
    }
    command = [run.program, "init", run.scenario, *(word for pair in options.items() for word in pair), *run.init]
    command += ["--replicas", run.replicas] if run.replicas else []
    command += [f"--zone={zone}={','.join(hosts)}" for zone, hosts in plan.zones(number).items()]
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"run {number}: init refuses: {done.stderr.strip()}")


def fill(plan, etcd):
    shutil.copy(ROOT / "bench/series.py", plan.folder)
    shutil.copytree(ROOT / "bench/harness", plan.folder / "harness", ignore=shutil.ignore_patterns("__pycache__"))
    copy_program(etcd, plan.folder / "programs/etcd")
    for tool in {tool for run in plan.runs for fault in run.all_faults() for tool in TOOLS.get(fault.kind, ())}:
        copy_tool(tool, plan.folder / "programs/tools")
    programs = {}
    for number, run in enumerate(plan.runs, 1):
        if run.program not in programs:
            programs[run.program] = f"programs/{len(programs) + 1}/tickgrid"
            copy_program(shutil.which(run.program), plan.folder / programs[run.program])
        init_cluster(plan, number, run)
        if run.forecasters:
            shutil.copy(run.scenario, plan.scenario_file(number))
        totals = Path(shutil.copy(run.golden, plan.cluster_folder(number))).relative_to(plan.folder)
        plan.runs[number - 1] = dataclasses.replace(run, program=programs[run.program], golden=str(totals))
    plan.write()


def prepare(options):
    folder, hosts = options.folder, options.hosts
    etcd = shutil.which(options.etcd or "etcd") or sys.exit("etcd is not found; name its program with --etcd")
    if options.clients < 1 or options.heads < 3 or len(set(hosts)) < len(hosts):
        sys.exit("there must be at least one client and three heads, and no host may be named twice")
    if folder.exists():
        sys.exit(f"{folder} exists already; remove it, or name another")
    plan = Plan(folder.resolve(), uuid.uuid4().hex, hosts, options.clients, options.heads, options.base_port, [])
    plan.runs = read_runs(options.series, plan)
    folder.mkdir(parents=True)
    try:
        fill(plan, etcd)
    except BaseException:
        shutil.rmtree(folder)
        raise
    for number, run in enumerate(plan.runs, 1):
        print(f"{number:3}  {run.name}: {Path(run.scenario).stem}, {run.ticks} ticks on {run.machines} machines")
        for fault in run.all_faults():
            when = f"{fault.after_s:g} s after the start" if fault.tick is None else f"tick {fault.tick}"
            print(f"     {when}: {fault.describe()}")
    print(f"Copy {folder} to all {len(hosts)} machines, keeping its permissions, and start on each at once:")
    print(f"    python3 {folder}/series.py run {folder} --index I --data FOLDER --out FOLDER")
