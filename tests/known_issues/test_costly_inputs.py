"""Inputs that hold up a tick."""

from fires import CALM, write_scenario
from harness.usage import cpu_seconds
from showing import ENDLESS, known
from test_input_limits import star


def wide_plain(folder):
    landscape = dict(generate="uniform", fuel=102, side_m=80_000)
    ignitions = [dict(x=4000, y=4000, radius_m=40)]
    return write_scenario(
        folder, ENDLESS, cell_m=10, tick_s=1, landscape=landscape, weather=CALM, ignitions=ignitions
    ).read_text()


@known("assert work_s < ", "K129: the model draws the whole outline in one tick")
def test_a_large_observation_takes_under_two_budgets_of_processor_time(start, tmp_path):
    def work_so_far():
        return cpu_seconds(cluster.processes("worker")[0]["pid"])

    cluster = start(wide_plain(tmp_path), 1, threads=1, tick_ms=1000, lead=0, checkpoint_every=0)
    cluster.await_tick(0)
    cluster.gateway.request_with_retries("POST", "/v1/pause", "")
    tick = cluster.gateway.add_input(star(700, 250), "observed")
    cluster.gateway.request_with_retries("POST", "/v1/resume", "")
    cluster.await_tick(tick - 1)
    before = work_so_far()
    cluster.await_tick(tick)
    work_s = work_so_far() - before
    assert work_s < 0.2
