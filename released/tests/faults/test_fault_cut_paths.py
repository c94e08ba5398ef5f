"""Several paths are cut at once, while any two machines still have others that both reach."""

from faultlab.machine import cut
from faultlab.trial import WITH_ONE_REPLICA, in_use, spares
from test_fault_spares import SMALL_WORKERS, force_takeover, light_growing_fire
from test_fault_spares import wait_for_eight_in_use, wait_until_spares_have_cells, with_spares


def test_paths_stay_cut_while_spares_join_and_the_run_recovers(tmp_path):
    with with_spares(tmp_path, options=SMALL_WORKERS) as trial:
        status = wait_for_eight_in_use(trial)
        working, waiting = ([trial.machine_of(worker) for worker in each(status)] for each in (in_use, spares))
        with cut(working[:1], working[1:2] + waiting), cut(working[2:4], waiting[:2]):
            with trial.fault("spares join, though each is cut off from some of the workers"):
                light_growing_fire(trial)
                wait_until_spares_have_cells(trial)
            with trial.fault("the leader is killed"):
                trial.leader().kill("coordinator")
            with trial.fault("the standby takes over"):
                force_takeover(trial)
            with trial.fault("a worker that reaches all the others is killed", may_roll_back=WITH_ONE_REPLICA):
                with working[4].down():
                    trial.goes_on()
