"""Large packets reach one of only two workers at a trickle, while all else is well."""

import time

import pytest
from faultlab import network
from faultlab.program import DISC
from faultlab.trial import under_load

LAYOUT = [("etcd", "gateway", "store"), *[("etcd", "coordinator", "store")] * 2, ("worker",), ("worker",)]
SAVES_WITHIN_S = 60

TRICKLE = """qdisc add dev {0} root handle 1: htb default 1
class add dev {0} parent 1: classid 1:1 htb rate 20kbit burst 1600 cburst 1600 quantum 1600
filter add dev {0} parent 1: protocol ip u32 match u16 0 0xfc00 at 2 flowid 1:0
"""


@pytest.mark.not_in("defaults", "replicas", "indirect")
def test_the_saving_goes_on_without_a_worker_that_receives_a_trickle(tmp_path):
    with under_load(tmp_path, layout=LAYOUT, scenario=DISC, tick_ms=100) as trial:
        port = trial.having("worker")[-1].network.port
        network.run("ip", "-batch", "-", script=f"link set {port} gso_max_segs 1\n")
        network.run("tc", "-batch", "-", script=TRICKLE.format(port))
        tick, deadline = trial.wait_for("it answers")["tick"], time.monotonic() + SAVES_WITHIN_S
        while trial.wait_for("it answers")["saved_tick"] < tick + 10:
            assert time.monotonic() < deadline
            time.sleep(0.5)
        network.run("tc", "-batch", "-", script=f"qdisc del dev {port} root\n")
