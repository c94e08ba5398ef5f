"""What a run that is short of memory still gets wrong."""

import time

import pytest
from hotspot import Hotspot, spot
from test_input_limits import small_wildfire, submit
from test_simulated import assert_passes


@pytest.mark.xfail(shows="assert 503 == 200", strict=False, reason="a start whose next tick cannot fit loads nothing")
def test_a_full_run_answers_queries_after_a_restart(start, tmp_path):
    spots = [spot((0, 900_000, 900_000, 50, 0)), spot((10, 50_000, 50_000, 9000, 0))]
    scenario = Hotspot(spots, 1000).write(tmp_path).read_text()
    cluster = start(scenario, 2, worker_memory="96MiB")
    cluster.await_tick(9, "saved_tick")
    cluster.crash()
    cluster = start(scenario, 2, worker_memory="96MiB")
    cluster.await_status("the halt", lambda status: status["reason_kind"] == "out_of_memory")
    time.sleep(3)
    assert cluster.gateway.request("GET", "/v1/cells?x=900000&y=900000&width=1&height=1").status == 200


@pytest.mark.xfail(shows="assert 409 == 200", strict=False, reason="no input ever leaves the log")
def test_the_parts_of_an_observation_that_was_given_up_take_no_room(start, tmp_path):
    cluster = start(small_wildfire(tmp_path).read_text(), 1, worker_memory="48MiB")
    cluster.await_tick(3)
    for number in range(100):
        if submit(cluster, {"kind": "part", "cells": "A" * 40_000}, f"part-{number}").status != 200:
            break
    line = [[100 + n % 2, 100] for n in range(6000)]
    assert submit(cluster, {"kind": "firebreak", "line": line}, "later").status == 200


@pytest.mark.xfail(shows="the workers can spare", reason="the crew needs room for three times the lost shard")
def test_a_shard_is_rebuilt_on_workers_that_are_half_empty():
    assert_passes("rebuild_tests", "AShardIsRebuiltOnWorkersThatAreHalfEmpty", 1)


@pytest.mark.xfail(shows="more workers cannot help", reason="every shortage is taken for one of workers")
def test_a_tile_that_outgrows_a_worker_asks_for_larger_workers():
    assert_passes("scenario_tests", "ATileThatOutgrowsAWorkerAsksForLargerWorkers", 1)


@pytest.mark.xfail(shows="the messages are in no budget", reason="they are counted only once the tile's step has ended")
def test_one_tiles_messages_stay_within_the_budget():
    assert_passes("grid_tests", "OneTilesMessagesStayWithinTheBudget", 1)
