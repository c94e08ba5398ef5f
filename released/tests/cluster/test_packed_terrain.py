"""Slopes and aspects that were packed into small integers, and do not say so, are refused."""

import numpy as np
import pytest
from cluster import tickgrid
from fires import Landscape

pytestmark = pytest.mark.usefixtures("own_cache")

PACKINGS = {
    "clipped": ("aspect", lambda degrees: np.minimum(degrees, 255), "kept in a byte"),
    "wrapped": ("aspect", lambda degrees: degrees % 256, "kept in a byte"),
    "scaled": ("aspect", lambda degrees: degrees * 255 // 360, "kept in a byte"),
    "tenths": ("slope", lambda degrees: degrees * 10, "tenths of a degree"),
}


@pytest.mark.parametrize("packing", PACKINGS)
def test_the_elevations_show_it(tmp_path, packing):
    layer, pack, cause = PACKINGS[packing]
    land = Landscape(tmp_path)
    land.values[layer] = pack(land.values[layer])
    result = tickgrid("reference", land.scenario(land.layers(), ticks=1))
    assert result.returncode == 2 and cause in result.stderr
