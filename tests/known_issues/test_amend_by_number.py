"""The lines of the input log are in the order of their ticks, so a number does not name one input for good."""

import pytest
from harness import golden
from hotspot import steady_fire
from snapshots import ENDLESS, new_fire, succeed, write_inputs


@pytest.mark.xfail(shows=r"== \[live\]", strict=True, reason="a live input renumbers those that are planned")
def test_a_line_is_dropped_by_the_number_that_it_had_when_it_was_read(start, tmp_path):
    plan = [{"tick": 900_000, "input": new_fire(9)}]
    text = steady_fire(ENDLESS, radius=30).write(tmp_path).read_text()
    cluster = start(text, 1, inputs=write_inputs(tmp_path / "plan.jsonl", plan))

    def inputs():
        return golden.parse_lines(cluster.gateway.get("/v1/inputs").body.decode())

    cluster.await_tick(1)
    assert inputs() == plan
    live = {"tick": cluster.gateway.add_input(new_fire(1), "another client's"), "input": new_fire(1)}
    succeed("amend", "--dir", cluster.run_dir, "--drop", 0)
    assert inputs() == [live]
