"""The importer does not read a huge file to its end, so it must believe GDAL about the part that it needs."""

import pytest
from fires import Landscape
from test_awkward_rasters import is_refused_with_a_bad_sector


@pytest.mark.xfail(strict=False, reason="GDAL's driver gives zeros for a read that fails, and both readings agree")
def test_a_bad_sector_in_a_huge_raster_is_noticed(tmp_path):
    assert is_refused_with_a_bad_sector(Landscape(tmp_path), failures=1000, padding_bytes=3 << 30)
