"""Most disks are old, and nothing on them shows it."""

import shutil

import pytest
from machines import Machines
from test_suspect_disks import cut_power_after_an_input, restore


class InputLostInSilence(Exception):
    pass


@pytest.mark.xfail(strict=False, raises=InputLostInSilence, reason="no disk that is left has ever heard of the input")
def test_old_disks_that_look_like_the_originals_are_noticed(three_machines: Machines) -> None:
    cluster = cut_power_after_an_input(three_machines)
    restore(cluster, [0, 1], shutil.copy)
    status = cluster.await_status("a verdict", lambda now: " lost" in now["reason"] or now["tick"])
    if status["tick"] and not cluster.gateway.get("/v1/inputs").body:
        raise InputLostInSilence
