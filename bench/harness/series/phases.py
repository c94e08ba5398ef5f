"""When half of the workers had finished each phase of a run, when 90% had, and when the last one had."""

import json
from datetime import datetime
from pathlib import Path

KEPT_EVENTS = ("tick_loop_begun", "loaded", "snapshot_begun", "part_stored")


def moments(logs: Path) -> dict[str, list[tuple[float, str, str]]]:
    """The Unix time, event and text of the lines in a machine's logs that begin or end a phase, by worker."""
    found: dict[str, list[tuple[float, str, str]]] = {}
    for log in logs.glob("worker-*.log"):
        for text in log.read_text(errors="replace").split("\n")[:-1]:
            if any(f'"event":"{event}"' in text for event in KEPT_EVENTS):
                line = json.loads(text)
                unix_s = datetime.fromisoformat(line["time"].replace("Z", "+00:00")).timestamp()
                found.setdefault(str(line["id"]), []).append((round(unix_s, 3), line["event"], line["text"]))
    return found
