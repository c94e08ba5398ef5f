"""Nothing shows which body a condensed input came of, if an old build has logged it without that body's hash."""

import json

from fires import CALM, write_scenario
from showing import ENDLESS, known
from test_input_limits import submit
from test_stricter_builds import PLAIN, observation


@known("assert 409 == 200", "K5: this build condenses the body otherwise", strict=True)
def test_the_retry_of_an_input_that_an_old_build_has_condensed_keeps_its_answer(start, tmp_path):
    cluster = start(write_scenario(tmp_path, ENDLESS, weather=CALM, **PLAIN).read_text(), 1)
    cluster.await_tick(1)
    cluster.gateway.add_input(observation(100), "new")
    condensed = json.loads(cluster.gateway.get("/v1/inputs").body)["input"]
    # One more dot of padding stands for the old build's form of the same cells.
    cluster.gateway.add_input(condensed | {"cells": condensed["cells"] + "."}, "old")
    assert submit(cluster, observation(100), "old").status == 200
