"""An order that takes effect after its client has given up."""

import pytest
from cluster import TINY
from machines import Machines
from test_abandoned_orders import TWO_GATEWAYS, intent_after_late_orders


@pytest.mark.xfail(strict=False, reason="nothing in a request says how old it is, or which orders its client knew of")
def test_a_pause_does_not_undo_a_later_resume_if_its_connection_is_left_open(tmp_path):
    cluster = Machines(TINY, 3, tmp_path, **TWO_GATEWAYS)
    try:
        assert intent_after_late_orders(cluster, ["pause"], hangs_up=False) == "run"
    finally:
        cluster.crash()
        cluster.forget_disks()
