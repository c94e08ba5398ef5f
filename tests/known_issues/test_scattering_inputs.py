"""A series of inputs that fills the workers with scattered embers leaves them very little to spare."""

from contextlib import contextmanager

import pytest
from test_input_limits import ignite_the_largest_discs, scattering_embers, spot, submit

HALTED = "it has halted for memory"


@contextmanager
def naming_a_halt(cluster):
    """The halt can fail any step of a test, so it is told from other failures by the run's reason."""
    try:
        yield cluster
    except (AssertionError, TimeoutError) as failure:
        if "out of memory" in f"{failure} {cluster.gateway.status()['reason']}":
            pytest.fail(HALTED)
        raise


@pytest.mark.xfail(
    shows=HALTED,
    strict=False,
    reason="about once in 50 runs, the leader halts the run on its forecast alone",
)
def test_a_series_of_inputs_whose_embers_scatter_is_refused_before_it_fills_the_workers(start, tmp_path):
    with naming_a_halt(start(scattering_embers(tmp_path).read_text(), 2, worker_memory="96MiB")) as cluster:
        ignite_the_largest_discs(cluster, most=100)


@pytest.mark.xfail(
    shows=f"assert 200 == 400|{HALTED}",
    strict=False,
    reason="a worker that has only loaded its tiles reports none of their messages",
)
def test_a_full_run_that_is_started_again_while_paused_has_no_more_room(start, tmp_path):
    """Filling the run can meet the bug above."""
    scenario = scattering_embers(tmp_path).read_text()
    with naming_a_halt(start(scenario, 2, worker_memory="96MiB")) as cluster:
        ignite_the_largest_discs(cluster, most=100)
    cluster.gateway.post("/v1/pause")
    cluster.await_status("rest", lambda status: status["at_rest"] and status["saved_tick"] == status["tick"])
    disc = {"spot": spot((0, 200_000, 900_000, 300, 0))}
    assert submit(cluster, disc, "before").status == 400
    cluster.crash()
    cluster = start(scenario, 2, worker_memory="96MiB")
    cluster.await_status("rest", lambda status: status["at_rest"])
    assert submit(cluster, disc, "after").status == 400


@pytest.mark.xfail(shows=HALTED, strict=False, reason="a small input is weighed without the grid's messages")
def test_a_series_of_small_inputs_is_refused_before_it_fills_the_workers(start, tmp_path):
    with naming_a_halt(start(scattering_embers(tmp_path).read_text(), 2, worker_memory="96MiB")) as cluster:
        ignite_the_largest_discs(cluster, most=100, radius=150, least_radius=150)
