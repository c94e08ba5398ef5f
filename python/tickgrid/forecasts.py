"""Forecasts, ensembles and exports. They are computed on this machine, by the program that TICKGRID names, or else by
`tickgrid`. Each of its options is a keyword, such as wind_percent=30 or smoke=True."""

from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, Union

from .connection import Refused
from .results import Results, open_results
from .run import Run, plain

PathLike = Union[str, "os.PathLike[str]"]
MISUSED = 2


def words_for(key: str, value: Any, scratch: Path, default: Callable[[Any], Any]) -> Iterator[str]:
    """What has no file yet is written to one in `scratch`."""

    def file_of(text: str) -> Path:
        (scratch / key).write_text(text, encoding="utf-8")
        return scratch / key

    def json_of(document: Any) -> str:
        # A GeoDataFrame leaves its coordinate system out of its GeoJSON.
        crs = getattr(document, "crs", None)
        named = {"crs": {"type": "name", "properties": {"name": str(crs)}}} if crs else {}
        shapes = getattr(document, "__geo_interface__", None)
        return json.dumps(shapes | named if shapes else document, default=default)

    option, is_path = "--" + key.replace("_", "-"), isinstance(value, (str, os.PathLike))
    if value is None or value is False:
        return
    if value is True:
        yield option
    elif key == "inputs" and not is_path:
        lines = [one if "input" in one else {"input": one} for one in ([value] if isinstance(value, dict) else value)]
        yield f"{option}={file_of(os.linesep.join(map(json_of, lines)))}"
    elif key == "places" and not is_path:
        yield f"{option}={file_of(json_of(value))}"
    elif key == "token":
        yield f"--token-file={file_of(value)}"
    elif key == "part" and not is_path:
        yield "{}={}/{}".format(option, *value)
    elif isinstance(value, dict):
        yield from (f"{option}={setting}={least}:{most}" for setting, (least, most) in value.items())
    else:
        yield from (f"{option}={one}" for one in (value if isinstance(value, (list, tuple)) else [value]))


def output_of(command: str, paths: Iterable[PathLike], options: dict[str, Any]) -> str:
    """Passes its progress and its warnings on to sys.stderr."""
    program = options.pop("program", None) or os.environ.get("TICKGRID", "tickgrid")
    default = options.pop("_plain", plain)
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile("w+") as output:
        words = [word for key, value in options.items() for word in words_for(key, value, Path(scratch), default)]
        words += [os.path.abspath(path) for path in paths]
        how: dict[str, Any] = {"stdout": output, "stderr": subprocess.PIPE, "errors": "replace"}
        with subprocess.Popen([program, command, *words], encoding="utf-8", **how) as child:
            try:
                said = [line for line in child.stderr or () if sys.stderr.write(line)]
            except BaseException:
                child.terminate()
                raise
        output.seek(0)
        printed = output.read()
    cause = "".join(said).rpartition("tickgrid: ")[2].strip()
    if child.returncode == MISUSED:
        raise Refused(400, cause)
    if child.returncode != 0:
        raise RuntimeError(f"tickgrid {command} ended with {child.returncode}: {cause[-1000:]}")
    return printed


def call(command: str, paths: Iterable[PathLike], options: dict[str, Any]) -> Any:
    """Returns the results, or the folder of a part."""
    output_of(command, paths, options)
    return Path(options["out"]) if options.get("part") else open_results(options["out"])


def location_of(run: Run | PathLike) -> dict[str, Any]:
    if isinstance(run, Run):
        return run.location() | {"_plain": run._plain}
    if isinstance(run, str) and "://" in run:
        return {"url": run}
    if Path(run, "snapshot.json").exists():
        return {"from": run}
    return {"cluster" if Path(run, "cluster.toml").exists() else "dir": run}


def forecast(run: Run | PathLike, hours: float | None = None, *, out: PathLike, **options: Any) -> Any:
    """The next hours of a Run, or of the folder of an `up`, a cluster or a snapshot. It leaves the run alone.

    `inputs` is a file, or a list of inputs for a what-if. `weather` is a file or a list of them, as for
    send_weather(). `places` is a file, or GeoJSON. With `members`, it is an ensemble, whose `vary` maps settings to
    their least and most. With part=(I, N) it returns the folder, for merge().
    """
    return call("forecast", [], location_of(run) | options | {"hours": hours, "out": out})


def send_weather(run: Run | PathLike, *files: PathLike, **options: Any) -> int:
    """Gives a live run a table, rasters of the wind, or a TOML file with a scenario's weather. Returns its tick."""
    tick: int = json.loads(output_of("weather", files, location_of(run) | options))["tick"]
    if isinstance(run, Run):
        run.min_tick = max(run.min_tick, tick)
    return tick


def ensemble(start: PathLike, *, out: PathLike, **options: Any) -> Any:
    """Members that start from a scenario's file or from a snapshot, with the options of forecast()."""
    if Path(start, "snapshot.json").exists():
        return call("ensemble", [], options | {"from": start, "out": out})
    return call("ensemble", [start], options | {"out": out})


def merge(parts: Iterable[PathLike], *, out: PathLike, program: PathLike | None = None) -> Results:
    """The whole of an ensemble, from the folders of all its parts."""
    results: Results = call("merge", parts, {"out": out, "program": program})
    return results


def export(run: Run | PathLike, *, out: PathLike, **options: Any) -> Results:
    """The newest tick, or the given `tick`, of what forecast() takes."""
    results: Results = call("export", [], location_of(run) | options | {"out": out})
    return results
