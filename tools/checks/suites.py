"""Every suite of tests, by its name. The Makefile builds what each needs."""

from checks import ROOT
from checks.costs import Cost
from checks.jobs import CtestSuite, PytestSuite, Suite

# The jobs of this lane get a plain tmpfs, and no disk of their own.
IN_MEMORY = "memory"
# Of the configurations in tests/faults/README.md, `make test` runs only `restless`.
OTHER_FAULT_CONFIGURATIONS = ("defaults", "replicas", "indirect")
# All their trials take 35 minutes of 32 cores, so `faults-others` runs these. `faults-NAME` runs every one.
OTHER_FAULT_TRIALS = (
    "(in_defaults and not fault_replicas) or mixture or stays_cut or fault_bad_memory"
    " or fault_cut_paths or deaf_or_mute or a_worker_is_struck or killed_again_and_again or rebuilt_however_it_is_lost"
)
# Those that read or write etcd's own files, or stand between its members.
NEWER_ETCD_TESTS = (
    "test_etcd_last_write or test_etcd_refounding or database_claims_entries"
    " or (test_forked_log and (far_behind or just_been_sent))"
)
SUITES_OF_THEIR_OWN = ("api", "spec", "faults", "known_issues")
SANITIZER_OPTIONS: dict[str, dict[str, str]] = {
    "asan": {},
    "tsan": {"TSAN_OPTIONS": f"halt_on_error=1 suppressions={ROOT}/tests/tsan.supp"},
}


def _faults(configurations: str, *arguments: str) -> Suite:
    return PytestSuite(
        arguments=("tests/faults", *arguments),
        environment={"TICKGRID_FAULT_CONFIGURATION": configurations},
        lane=IN_MEMORY,
        usual=Cost(47, 56),
    )


SUITES: dict[str, Suite] = {
    "unit": CtestSuite(preset="release", usual=Cost(0.2, 0.2)),
    "api": PytestSuite(
        arguments=("tests/api",),
        decided_by=("tests/api/**/*", "include/**/*", "examples/blight/*"),
        usual=Cost(10, 10),
    ),
    "spec": PytestSuite(arguments=("tests/spec",), decided_by=("tests/spec/**/*",), usual=Cost(30, 30)),
    "cluster": PytestSuite(
        arguments=("tests", *(f"--ignore=tests/{folder}" for folder in SUITES_OF_THEIR_OWN)), usual=Cost(8, 9)
    ),
    "etcd-3.5": PytestSuite(
        arguments=("tests/cluster", "-k", NEWER_ETCD_TESTS), environment={"TICKGRID_NEWER_ETCD": "1"}, usual=Cost(8, 9)
    ),
    "known-issues": PytestSuite(arguments=("tests/known_issues",), usual=Cost(30, 35)),
    **{f"faults-{name}": _faults(name) for name in ("restless", *OTHER_FAULT_CONFIGURATIONS)},
    "faults-others": _faults(" ".join(OTHER_FAULT_CONFIGURATIONS), "-k", OTHER_FAULT_TRIALS),
    **{
        f"{name}-unit": CtestSuite(preset=name, environment=options, usual=Cost(0.5, 0.5))
        for name, options in SANITIZER_OPTIONS.items()
    },
    **{
        f"{name}-cluster": PytestSuite(
            arguments=("tests/cluster", "-m", "sanitized"),
            environment=options | {"TICKGRID": f"{ROOT}/build-{name}/bin/tickgrid"},
            usual=Cost(15, 30),
        )
        for name, options in SANITIZER_OPTIONS.items()
    },
    # A fuzzer runs for a fixed time, so it must not wait for a processor.
    "fuzz": CtestSuite(preset="fuzz", all_keep_real_time=True, usual=Cost(15, 15)),
}
