"""Readers cannot make a gateway take all the cores that it shares with a worker."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from test_memory import CENTRE, disc


def test_one_thread_renders_on_two_cores(up, tmp_path: Path) -> None:
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-2:])
    try:
        cluster = up(disc(tmp_path, 500, ticks=2), 1, stay=True)
    finally:
        os.sched_setaffinity(0, cores)
    cluster.await_state("finished")
    threads = list(Path(f"/proc/{cluster.processes('gateway')[0]['pid']}/task").glob("*/schedstat"))

    def running_ns() -> list[int]:
        return [int(thread.read_text().split()[0]) for thread in threads]

    def read(number: int) -> None:
        cluster.gateway.get("/v1/cells", x=CENTRE - 250 + number, y=CENTRE - 250, width=500, height=500)

    before = running_ns()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(read, range(48)))
    busiest = sorted((now - then for now, then in zip(running_ns(), before)), reverse=True)
    # A few other threads work for as long as this takes.
    assert busiest[0] > 3 * busiest[4]
