"""A series of inputs that fills the workers with scattered embers leaves them very little to spare."""

import pytest
from test_input_limits import ignite_the_largest_discs, scattering_embers, spot, submit


@pytest.mark.xfail(
    shows="(?s)ignite_the_largest_discs.*(memory|halted)",
    strict=False,
    reason="about once in 50 runs, the leader halts the run on its forecast alone",
)
def test_a_series_of_inputs_whose_embers_scatter_is_refused_before_it_fills_the_workers(start, tmp_path):
    ignite_the_largest_discs(start(scattering_embers(tmp_path).read_text(), 2, worker_memory="96MiB"), most=100)


@pytest.mark.xfail(
    shows="assert 200 == 400",
    strict=False,
    reason="a worker that has only loaded its tiles reports none of their messages",
)
def test_a_full_run_that_is_started_again_while_paused_has_no_more_room(start, tmp_path):
    scenario = scattering_embers(tmp_path).read_text()
    cluster = start(scenario, 2, worker_memory="96MiB")
    ignite_the_largest_discs(cluster, most=100)
    cluster.gateway.post("/v1/pause")
    cluster.await_status("rest", lambda status: status["at_rest"] and status["saved_tick"] == status["tick"])
    disc = {"spot": spot((0, 200_000, 900_000, 300, 0))}
    assert submit(cluster, disc, "before").status == 400
    cluster.crash()
    cluster = start(scenario, 2, worker_memory="96MiB")
    cluster.await_status("rest", lambda status: status["at_rest"])
    assert submit(cluster, disc, "after").status == 400


@pytest.mark.xfail(shows="out of memory", strict=False, reason="a small input is weighed without the grid's messages")
def test_a_series_of_small_inputs_is_refused_before_it_fills_the_workers(start, tmp_path):
    cluster = start(scattering_embers(tmp_path).read_text(), 2, worker_memory="96MiB")
    ignite_the_largest_discs(cluster, most=100, radius=150, least_radius=150)
