"""The program under test, and the scenarios that it is given."""

import json
import os
import re
import subprocess
import tomllib
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
TICKGRID = Path(os.environ.get("TICKGRID", REPOSITORY / "build/bin/tickgrid")).resolve()
HOTSPOT = Path(__file__).resolve().parents[1] / "restless.toml"
HEAVY = HOTSPOT.with_name("heavy.toml")
BROAD = HOTSPOT.with_name("broad.toml")
DISC = HOTSPOT.with_name("disc.toml")
SHOWERS = HOTSPOT.with_name("showers.toml")
VALLEY = HOTSPOT.with_name("valley.toml")
WILDFIRE = REPOSITORY / "examples/wildfire.toml"


def with_hosts(hosts_file):
    """Words to put before a command, so that it reads this file, if any, in place of /etc/hosts."""
    script = 'mount --bind "$0" /etc/hosts && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, hosts_file] if hosts_file else []


def tickgrid(*arguments, check=True, hosts_file=None):
    command = [*with_hosts(hosts_file), TICKGRID, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=900)
    assert not check or done.returncode == 0, done.stdout + done.stderr
    return done


def cutover_modes():
    """Taken from --help, so that a new mode cannot go untested."""
    return re.search(r"--cutover MODE:\{(.*?)\}", tickgrid("up", "--help").stdout)[1].split(",")


def where_to_look(scenario):
    """Its model, and a window around its first fire, for queries and inputs."""
    settings = tomllib.loads(scenario.read_text())
    if settings["model"] == "hotspot":
        _, x, y, _, _ = settings["hotspot"]["spots"][0]["keys"][0]
        return "hotspot", (x - 30, y - 60, 150, 110)
    first = settings["wildfire"]["ignitions"][0]
    return "wildfire", (first["x"] - 20, first["y"] - 30, 60, 50)


def json_lines(text):
    return [json.loads(line) for line in text.splitlines()]
