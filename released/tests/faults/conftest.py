"""Runs each trial once in each configuration, except those that it names with the mark `not_in`.

TICKGRID_FAULT_CONFIGURATION narrows this to the configurations that it lists.
"""

import os

import pytest

from faultlab import configuration


def pytest_generate_tests(metafunc):
    names = os.environ.get("TICKGRID_FAULT_CONFIGURATION", "").split() or list(configuration.CONFIGURATIONS)
    if not set(names) <= set(configuration.CONFIGURATIONS):
        pytest.exit(f"TICKGRID_FAULT_CONFIGURATION may list only these: {' '.join(configuration.CONFIGURATIONS)}")
    metafunc.parametrize("configured", names, ids="in_{}".format, indirect=True)


def pytest_collection_modifyitems(items):
    def is_left_out(item):
        return any(item.callspec.params["configured"] in mark.args for mark in item.iter_markers("not_in"))

    items[:] = [item for item in items if not is_left_out(item)]


@pytest.fixture(autouse=True)
def configured(request, monkeypatch):
    monkeypatch.setattr(configuration, "current", configuration.CONFIGURATIONS[request.param])
