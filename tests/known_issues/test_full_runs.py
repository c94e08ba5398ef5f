"""What a run that is short of memory still gets wrong."""

import pytest
from test_input_limits import small_wildfire, submit


@pytest.mark.xfail(shows="assert 409 == 200", strict=False, reason="K103: no acknowledged input leaves the log")
def test_parts_that_a_client_has_sent_by_hand_take_no_room(start, tmp_path):
    cluster = start(small_wildfire(tmp_path).read_text(), 1, worker_memory="48MiB")
    cluster.await_tick(3)
    for number in range(100):
        if submit(cluster, {"kind": "part", "cells": "A" * 40_000}, f"part-{number}").status != 200:
            break
    line = [[100 + n % 2, 100] for n in range(6000)]
    assert submit(cluster, {"kind": "firebreak", "line": line}, "later").status == 200
