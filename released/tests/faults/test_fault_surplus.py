"""Workers that no longer help go back to being spares."""

from faultlab.trial import in_use
from test_fault_spares import SMALL_WORKERS, light_growing_fire, wait_for_eight_in_use, with_spares


def test_takeovers_while_spares_join_and_leave_cost_no_rollback(tmp_path):
    """Workers go back to being spares only if over twice as many are in use as help, so this has eighteen."""
    with with_spares(tmp_path, machines=6, workers=3, options=SMALL_WORKERS) as trial:
        with trial.fault("the leader is killed as spares join, and again as they leave"):
            light_growing_fire(trial, rings=6, lasts_ticks=200)
            trial.wait_for("a spare joins", lambda status: len(in_use(status)) > trial.always_used())
            with trial.leader().down():
                trial.wait_for("over sixteen are in use", lambda status: len(in_use(status)) > 2 * trial.always_used())
                trial.goes_on()
            trial.wait_for_etcd()
            most = len(in_use(trial.wait_for("the fire is out", lambda status: 0 < status["cells"] < 50000)))
            trial.wait_for("one leaves", lambda s: len(in_use(s)) < most or any(w["leaving"] for w in s["workers"]))
            with trial.leader().down():
                wait_for_eight_in_use(trial)
