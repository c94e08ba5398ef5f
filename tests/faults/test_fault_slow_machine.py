"""A machine that is slow, but alive. The simulator judges how soon the pace returns; here no speed is asserted."""

from faultlab.program import DISC
from faultlab.trial import FIVE_TOGETHER, under_load


def test_a_machine_behind_a_capped_link_is_named_and_relieved(tmp_path):
    with under_load(tmp_path, layout=FIVE_TOGETHER, scenario=DISC, tick_ms=100) as trial:
        in_use = {worker["machine"] for worker in trial.wait_for("it answers")["workers"] if not worker["spare"]}
        victim = [machine for machine in trial.machines if machine.address in in_use][-1]

        def entries(status):
            return [slow for slow in status["slow_machines"] if slow["machine"] == victim.address]

        def is_relieved(status):
            cells = next((worker["cells"] for worker in status["workers"] if worker["machine"] == victim.address), 0)
            blamed = any(slow["cause"] == "link" and 0 < slow["share"] <= 0.25 for slow in entries(status))
            return blamed and cells < status["cells"] / 10

        with trial.fault(f"{victim} is capped"), victim.network.capped(mbit=8):
            trial.wait_for("it has handed over most of its cells", is_relieved)
            trial.wait_for("the reason names it", lambda status: f"{victim.address} has a slow" in status["reason"])
            _, _, metrics = trial.gateways[0].request("GET", "/metrics")
            assert f'tickgrid_run_slow_machine_share{{machine="{victim.address}",cause="link"}}' in metrics.decode()
            trial.goes_on()
