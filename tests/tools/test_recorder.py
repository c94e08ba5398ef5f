"""The fault tests' record, when its clients are killed."""

import itertools

import pytest
from cluster import Cluster, eventually
from faultlab import checker
from faultlab.history import History, Truth
from faultlab.recorder import Gateway, Recorder
from hotspot import steady_fire

SPOT = {"spot": {"rounds": 1, "keys": [[0, 900, 900, 9, 0], [50, 900, 900, 9, 0]]}}


class Killed(Exception):
    pass


class KilledBeforeItsAnswer(Gateway):
    def request(self, *request):
        eventually("the input to be taken", lambda: Gateway.request(self, *request)[0] == 200)
        raise Killed


def test_an_input_that_was_in_flight_makes_no_tick_wrong(tmp_path):
    scenario = steady_fire(ticks=1_000_000, radius=10).write(tmp_path)
    cluster = Cluster(scenario, 1, tmp_path / "cluster", tick_ms=20)
    try:
        cluster.await_tick(5)
        gateway = Gateway(cluster.gateway.url)
        with open(tmp_path / "history.jsonl", "w") as record:
            client = Recorder([gateway], record, None, None)
            assert len(list(itertools.islice(client.stream(gateway, 0), 5))) == 5
            client.inputs["lost"] = SPOT
            with pytest.raises(Killed):
                client.send_input(KilledBeforeItsAnswer(gateway.url), "lost")
            last = cluster.gateway.add_input(SPOT, "input-lost") + 3
            eventually("its ticks", lambda: any(one["tick"] >= last for one in client.stream(gateway, 0)))
    finally:
        cluster.crash()

    history = History.read(tmp_path / "history.jsonl")
    truth = Truth.compute(scenario, history)
    assert any(checker.ticks_equal_one_machine(history, truth)), "the input has changed nothing"
    checker.require_no_wrong_tick(history, truth)
    assert history.first_uncertain_tick() == 5
