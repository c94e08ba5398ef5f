"""How near each trial comes to its limits. If TICKGRID_FAULT_MARGINS names a file, each measurement adds a line to it."""

import os


def note(what: str, took_s: float, limit_s: float) -> None:
    """The columns are the share of the limit that was used, the time, the limit, the trial, and what was timed."""
    if path := os.environ.get("TICKGRID_FAULT_MARGINS"):
        trial = os.environ.get("PYTEST_CURRENT_TEST", "").rpartition("::")[2].removesuffix(" (call)")
        with open(path, "a") as file:
            file.write(f"{took_s / limit_s:.2f}\t{took_s:.2f}\t{limit_s}\t{trial}\t{what}\n")
