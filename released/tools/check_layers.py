"""Fails if an #include or a namespace goes against the layers that CONTRIBUTING.md describes."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LAYERS = "base grid partition protocol os net runtime supervisor etcd host http scenario cluster data cli".split()
PURE_LAYERS = ["partition", "protocol"]
# Folders of protocol/ that no other part of it may include. Roles know each other only by their messages.
ROLES = ["coordinator", "worker", "store", "gateway"]
COORDINATOR = ROOT / "src/protocol/coordinator"
# The folders of the coordinator's parts, and the others that each may use. Nothing but the leader uses commands/.
PARTS = {
    "balance": ["ticks"],
    "ticks": ["balance", "recovery"],
    "durability": ["ticks", "health"],
    "health": ["ticks", "durability"],
    "recovery": ["ticks", "balance", "health"],
    "commands": ["ticks", "durability"],
}
# Beside those folders are only the files that drive the parts, and those that all parts share.
DRIVERS = re.compile(r"coordinator|standby|leader(?!_model)\w*")
SHARED_BY_PARTS = ["context", "failure_detector", "leader_model"]

INCLUDE = re.compile(r'^\s*#\s*include\s*["<]([^">]+)[">]')
OS_HEADER = re.compile(
    r"(sys|net|netinet|arpa|linux|openssl|spdlog)/.*|boost/(asio|beast|process).*"
    r"|(unistd|fcntl|signal|pthread|poll|netdb|time|stdio|sched|dirent)\.h"
    r"|thread|mutex|shared_mutex|condition_variable|future|filesystem|fstream|iostream|cstdio|csignal|ctime"
)
OS_CALL = re.compile(r"_clock::now|random_device|\bgetenv\(|\bs?rand\(")


def include_problem(place: str, header: str) -> str | None:
    """`place` is a layer's name, "include" or "models"."""
    folder = header.split("/")[0]
    if folder == "..":
        return "name headers from the root of src/ or include/"
    if folder in LAYERS and place not in LAYERS:
        return f"{place}/ may use nothing of src/"
    if folder in LAYERS and LAYERS.index(folder) > LAYERS.index(place):
        return f"{place} is below {folder}, and may not use it"
    if place in PURE_LAYERS and OS_HEADER.fullmatch(header):
        return f"{place} may not touch the operating system"
    return None


def role_problem(path: Path, header: str) -> str | None:
    role = next((role for role in ROLES if header.startswith(f"protocol/{role}/")), None)
    protocol = ROOT / "src" / "protocol"
    if role and protocol in path.parent.parents and protocol / role not in path.parents:
        return f"only the {role} may use this"
    return None


def part_problem(path: Path, header: str) -> str | None:
    included, part = ROOT / "src" / header, path.parent.name
    if path.parent.parent != COORDINATOR:
        return None
    if included.parent == COORDINATOR and DRIVERS.fullmatch(included.stem):
        return "a part of the coordinator may not know what drives it"
    if included.parent.parent == COORDINATOR and included.parent.name not in [part, *PARTS.get(part, [])]:
        return f"{part}/ may not use {included.parent.name}/"
    return None


def placing_problem(path: Path) -> str | None:
    if path.relative_to(ROOT / "src").parts[0] not in LAYERS:
        return "it is in no layer"
    if COORDINATOR not in path.parents or path.parent in [COORDINATOR / part for part in PARTS]:
        return None
    if path.parent == COORDINATOR and (DRIVERS.fullmatch(path.stem) or path.stem in SHARED_BY_PARTS):
        return None
    return f"it belongs in one of the coordinator's folders: {', '.join(PARTS)}"


def problems(place: str, path: Path) -> Iterator[str]:
    text = path.read_text()
    if place in LAYERS and place != "base" and not re.search(rf"^namespace tickgrid::{place}\b", text, re.MULTILINE):
        yield f"{path.relative_to(ROOT)}: its code belongs in namespace tickgrid::{place}"
    for number, line in enumerate(text.splitlines(), 1):
        code = line.split("//")[0]
        if include := INCLUDE.match(code):
            header = include[1]
            if problem := include_problem(place, header) or role_problem(path, header) or part_problem(path, header):
                yield f"{path.relative_to(ROOT)}:{number}: {header}: {problem}"
        elif place in PURE_LAYERS and OS_CALL.search(code):
            yield f"{path.relative_to(ROOT)}:{number}: {place} gets time and randomness from its caller"


def main() -> None:
    folders = {layer: ROOT / "src" / layer for layer in LAYERS} | {name: ROOT / name for name in ["include", "models"]}
    found = [
        problem
        for place, folder in folders.items()
        for path in sorted(folder.rglob("*.?pp"))
        for problem in problems(place, path)
    ]
    for path in sorted((ROOT / "src").rglob("*.?pp")):
        if misplaced := placing_problem(path):
            found.append(f"{path.relative_to(ROOT)}: {misplaced}")
    if found:
        sys.exit("\n".join(found))


if __name__ == "__main__":
    main()
