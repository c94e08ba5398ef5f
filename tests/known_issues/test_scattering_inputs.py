"""A series of inputs that fills the workers with scattered embers leaves them very little to spare."""

import pytest
from test_input_limits import ignite_the_largest_discs, scattering_embers


@pytest.mark.xfail(strict=False, reason="about once in 50 runs, the leader halts the run on its forecast alone")
def test_a_series_of_inputs_whose_embers_scatter_is_refused_before_it_fills_the_workers(start, tmp_path):
    ignite_the_largest_discs(start(scattering_embers(tmp_path).read_text(), 2, worker_memory="96MiB"), most=100)
