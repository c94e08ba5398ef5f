"""Workers with unequal numbers of threads, under large and abandoned queries, patches, saves and live inputs."""

import contextlib
import os
import signal
import time

import pytest

from faultlab.history import History
from faultlab.machine import LIMIT_S, crash_together, cut, id_of, read_proc
from faultlab.network import libc, succeed
from faultlab.program import BROAD, HOTSPOT, SHOWERS, VALLEY, WILDFIRE
from faultlab.trial import WITH_ONE_REPLICA, in_use, under_load
from test_fault_memory import FIRE_TICKS, assert_within_memory, fire_scale, light_fire, workers_asked_for
from test_fault_strikes import struck

THREE_WORKERS_APART = [
    ("etcd", "gateway", "store"),
    ("etcd", "coordinator", "store"),
    ("etcd", "coordinator", "gateway", "store"),
    *[("worker",)] * 3,
]
THREADS = (7, 2, 4)
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 17, 0x4206, 0x4207, 0x40000000


def in_runs(*runs):
    names = [f"{scenario.stem}-{mode}-{tick_ms}ms" for scenario, mode, tick_ms in runs]
    return pytest.mark.parametrize("scenario, mode, tick_ms", runs, ids=names)


def assert_threads(trial, counts):
    for machine, count in zip(trial.having("worker"), counts):
        assert f"\0--threads={count}\0" in read_proc(machine.pid("worker"), "cmdline")


@contextlib.contextmanager
def threaded(folder, scenario, mode, tick_ms, *options, threads=THREADS, **more):
    more |= {"threads": threads, "options": options, "clients": ["large", "patches", "saves"]}
    with under_load(folder, mode, THREE_WORKERS_APART, scenario, tick_ms, **more) as trial:
        assert_threads(trial, threads)
        yield trial
    assert History.read(folder / "history.jsonl").answered("patches")


@in_runs((HOTSPOT, "pause", 50), (BROAD, "slices", 0), (WILDFIRE, "slices", 50))
def test_threaded_workers_are_struck_in_moves_and_checkpoints(tmp_path, scenario, mode, tick_ms):
    strikes = [("tiles_shipped:2", "kill"), ("snapshot_begun:2", "stop"), ("snapshot_begun:2", "kill")]
    strikes += [("tiles_shipped:2", "stop")]
    with threaded(tmp_path, scenario, mode, tick_ms, rolls_back=True, needs_spares=scenario == WILDFIRE) as trial:
        for machine, (event, action) in zip(2 * trial.having("worker"), strikes):
            with trial.fault(f"{action} {machine} at {event}", may_roll_back=WITH_ONE_REPLICA):
                with struck(trial, machine, event, action):
                    pass


@in_runs((HOTSPOT, "slices", 50), (BROAD, "pause", 0), (VALLEY, "pause", 0))
def test_threaded_workers_stall_split_drain_and_resume_with_other_counts(tmp_path, scenario, mode, tick_ms):
    with threaded(tmp_path, scenario, mode, tick_ms) as trial:
        first, second, third = workers = trial.having("worker")[:3]
        with trial.fault("each worker stalls in turn"):
            for machine in workers:
                with machine.paused("worker"):
                    time.sleep(0.3)
                time.sleep(0.3)
        with trial.fault("the widest worker is drained, and joins again with one thread"):
            first.node.send_signal(signal.SIGTERM)
            assert first.node.wait(LIMIT_S) == 0
            first.set_threads(1)
            first.start()
        with trial.fault("a worker is cut off", may_roll_back=WITH_ONE_REPLICA), trial.isolated(third):
            trial.goes_on()
        with trial.fault("a worker is deaf to the others, and one of those is killed", may_roll_back=True):
            with cut([first, third], [second], one_way=True):
                time.sleep(1)
                third.kill("worker")
                time.sleep(1)
        with trial.fault("everything is killed, and resumes with other counts", may_roll_back=True):
            crash_together(trial.machines)
            for machine, count in zip(workers, (3, 9, 1)):
                machine.set_threads(count)
            trial.restart_everything()
        assert_threads(trial, (3, 9, 1))


@contextlib.contextmanager
def all_but_the_first_thread_frozen(pid):
    """A signal would stop the whole process, so this attaches to each thread as a debugger does."""
    threads = [thread for thread in map(int, os.listdir(f"/proc/{pid}/task")) if thread != pid]
    with contextlib.ExitStack() as frozen:
        for thread in threads:
            succeed(libc.ptrace(PTRACE_SEIZE, thread, None, None))
            succeed(libc.ptrace(PTRACE_INTERRUPT, thread, None, None))
            os.waitpid(thread, WAIT_FOR_THREADS)
            frozen.callback(libc.ptrace, PTRACE_DETACH, thread, None, None)
        yield


def test_a_worker_whose_threads_hang_is_named(tmp_path):
    """If a frozen thread holds a lock that the first one needs, the worker falls silent, and the run must go on."""
    with threaded(tmp_path, BROAD, "slices", 50) as trial:
        for machine in trial.having("worker")[:2]:
            rebuilds, generation = trial.rebuilds(), trial.wait_for("it answers")["generation"]
            pid = machine.pid("worker")
            name = f"worker {id_of(pid)}"

            def is_named_or_dropped(status):
                if trial.replicas == 2:
                    return id_of(pid) not in [worker["id"] for worker in in_use(status)]
                is_dropped = status["generation"] > generation or id_of(pid) in trial.rebuilds() - rebuilds
                return name in status["reason"] or is_dropped

            with trial.fault(f"the threads of {name} hang", may_roll_back=WITH_ONE_REPLICA):
                with all_but_the_first_thread_frozen(pid):
                    print(trial.wait_for(f"{name} is named or dropped", is_named_or_dropped)["reason"])


def test_threaded_workers_keep_to_a_tight_memory_limit(tmp_path):
    """Each has the room that docs/operating/sizing.md asks for its threads, and little more.

    The fire needs a third more than that. One that just fits would halt the run only if the forecast overshot.
    """
    limit_mib, threads = 72, (4, 2, 3)

    def is_short(status):
        return workers_asked_for(status) > trial.workers()

    def is_short_or_past_the_fire(status):
        return is_short(status) or (status["tick"] or 0) > first_tick + FIRE_TICKS

    with threaded(tmp_path, SHOWERS, "slices", 100, f"--worker-memory={limit_mib}MiB", threads=threads) as trial:
        with trial.fault("the fire outgrows the workers, and one is killed meanwhile", may_roll_back=True):
            first_tick = light_fire(trial)
            print(trial.wait_for("it asks for workers", is_short)["reason"])
            assert_within_memory(trial, limit_mib)
            trial.having("worker")[1].kill("worker")
            while is_short(now := trial.wait_for("it asks or goes on", is_short_or_past_the_fire)):
                print(now["reason"])
                assert workers_asked_for(now) <= 16 * fire_scale(), "it asks for far more than the documents say"
                trial.add_machine(workers_asked_for(now) - trial.workers(), 3)
        assert_within_memory(trial, limit_mib)
