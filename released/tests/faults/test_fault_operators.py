"""What operators and forecasters ask for while things fail: stops, saves, exports, and windows in patches."""

import concurrent.futures
import itertools
import re
import signal
import threading
import time

from faultlab.history import History
from faultlab.machine import LIMIT_S, wait_until
from faultlab.program import WILDFIRE, tickgrid
from faultlab.trial import TOGETHER, WITH_ONE_REPLICA, under_load
from test_fault_checker import OF_FURTHER_CLIENTS, assert_caught


def test_a_stopped_run_resumes_in_any_order(tmp_path):
    """The workers come last, and then the stores, long after a worker would have been taken for dead."""
    with under_load(tmp_path) as trial:
        for late in ("worker", "store"):
            with trial.fault(f"it is stopped, and each {late} is started late", may_roll_back=True):
                before = trial.wait_for("it answers")["tick"]
                for machine in trial.machines:
                    machine.node.send_signal(signal.SIGTERM)
                assert {machine.node.wait(LIMIT_S) for machine in trial.machines} == {0}
                for machine in trial.all_but(*trial.having(late)):
                    machine.start()
                time.sleep(4)
                for machine in trial.having(late):
                    machine.start()
                resumed = trial.wait_for("it has resumed", lambda status: status["tick"] is not None)
                assert resumed["saved_tick"] >= before, "the stop did not save"


def break_a_few_things(trial):
    with trial.fault("a worker and a gateway are killed", may_roll_back=WITH_ONE_REPLICA):
        trial.machines[0].kill("worker")
        trial.machines[3].kill("gateway")
    with trial.fault("the leader's machine is cut off", may_roll_back=WITH_ONE_REPLICA), trial.isolated(trial.leader()):
        trial.goes_on()
    with trial.fault("everything is killed at once", may_roll_back=True):
        trial.restart_everything()


def test_saves_and_patches(tmp_path):
    with under_load(tmp_path, layout=TOGETHER, clients=["saves", "patches"]) as trial:
        break_a_few_things(trial)
    assert_caught(History.read(tmp_path / "history.jsonl"), OF_FURTHER_CLIENTS)


def test_an_export_is_of_one_tick_or_fails(tmp_path):
    def keep_exporting(trial):
        for turn in itertools.takewhile(lambda _: not enough.wait(0.3), itertools.count()):
            folder, begin_s = tmp_path / f"export-{turn}", time.monotonic()
            done = tickgrid("export", "--cluster", trial.cluster, "--out", folder, check=False)
            if done.returncode == 0:
                tick = int(re.search(r"wrote tick (\d+)", done.stdout + done.stderr)[1])
                exports.append((time.monotonic() - begin_s, folder, tick))

    def files(folder):
        return {path.name: path.read_bytes() for path in folder.iterdir()}

    exports, enough = [], threading.Event()
    with under_load(tmp_path, layout=TOGETHER, scenario=WILDFIRE) as trial:
        with concurrent.futures.ThreadPoolExecutor() as pool:
            exporting = pool.submit(keep_exporting, trial)
            try:
                break_a_few_things(trial)
                so_far = len(exports)
                wait_until("one more export succeeds", lambda: len(exports) > so_far)
            finally:
                enough.set()
            exporting.result()
    (tmp_path / "inputs.jsonl").write_text("\n".join(History.read(tmp_path / "history.jsonl").input_log()) + "\n")
    for _, folder, tick in sorted(exports)[-4:]:  # the slowest are those that met a fault
        again = "--scenario", WILDFIRE, "--ticks", tick + 1, "--inputs", tmp_path / "inputs.jsonl"
        tickgrid("export", *again, "--out", f"{folder}.again")
        assert files(folder) == files(folder.with_suffix(".again")), f"{folder} is not tick {tick}"
