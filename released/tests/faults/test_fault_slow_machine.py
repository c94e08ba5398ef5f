"""A machine that is slow, but alive. The simulator judges how soon the pace returns; here no speed is asserted."""

import pytest
from faultlab import configuration
from faultlab.program import DISC
from faultlab.trial import FIVE_TOGETHER, in_use, under_load


def test_a_machine_behind_a_capped_link_is_named_and_relieved(tmp_path):
    with under_load(tmp_path, layout=FIVE_TOGETHER, scenario=DISC, tick_ms=100, rolls_back=True) as trial:
        working = [worker["machine"] for worker in in_use(trial.wait_for("it answers"))]
        victim = [machine for machine in trial.machines[: len(FIVE_TOGETHER)] if machine.address in working][-1]
        # Its part of the cells, and so of the traffic, is a fifth unless there are spares.
        fair_share = working.count(victim.address) / len(working) if configuration.current.has_spares else 1 / 5

        def entries(status):
            return [slow for slow in status["slow_machines"] if slow["machine"] == victim.address]

        def is_blamed(slow):
            """A replica can be dropped, so its machine may also be evicted for lagging behind its partner."""
            if trial.replicas == 2:
                return slow["cause"] in ("link", "lag") and slow["share"] <= 0.25
            return slow["cause"] == "link" and 0 < slow["share"] <= 0.25

        def is_relieved(status):
            cells = sum(worker["cells"] for worker in status["workers"] if worker["machine"] == victim.address)
            return any(map(is_blamed, entries(status))) and cells < status["cells"] * fair_share / 2

        with trial.fault(f"{victim} is capped"), victim.network.capped(mbit=round(40 * fair_share)):
            relieved = trial.wait_for("it has handed over most of its cells", is_relieved)
            cause = next(filter(is_blamed, entries(relieved)))["cause"]
            words = {"link": "has a slow", "lag": "could not keep up"}[cause]
            trial.wait_for("the reason names it", lambda status: f"{victim.address} {words}" in status["reason"])
            _, _, metrics = trial.gateways[0].request("GET", "/metrics")
            assert f'tickgrid_run_slow_machine_share{{machine="{victim.address}",cause="{cause}"}}' in metrics.decode()
            trial.goes_on()


@pytest.mark.not_in("restless", "replicas", "indirect")
def test_a_machine_behind_a_capped_link_is_relieved_in_a_run_that_rebuilds(tmp_path):
    """It may be rebuilt on a suspicion before its link is judged. Then it is idle, and its link is tested."""
    with under_load(tmp_path, layout=FIVE_TOGETHER, scenario=DISC, tick_ms=100) as trial:
        working = [worker["machine"] for worker in in_use(trial.wait_for("it answers"))]
        victim = [machine for machine in trial.machines if machine.address in working][-1]
        fair_share = working.count(victim.address) / len(working)

        def is_relieved(status):
            its = [worker for worker in in_use(status) if worker["machine"] == victim.address]
            is_named = any(
                slow["machine"] == victim.address and slow["cause"] == "link" and slow["share"] <= 0.25
                for slow in status["slow_machines"]
            )
            return is_named and sum(worker["cells"] for worker in its) < status["cells"] * fair_share / 2

        with trial.fault(f"{victim} is capped"), victim.network.capped(mbit=round(40 * fair_share)):
            trial.wait_for("it is named, and has handed over most of its cells", is_relieved)
            trial.goes_on()
