# A raster's overviews were imported in place of its pixels

**How it showed.** A fire on a north-facing hillside ran 480 m uphill from a plain GeoTIFF of aspects, and 420 m downhill from a cloud-optimised copy of the same pixels. A raster
that was replaced beside its old `.ovr` was imported as the old one. Found by a tester of the clients.

**Cause.** GDAL warps a layer that is finer than the fuel from an overview, if there is one. Smooth overviews average 350 and 10 degrees to 180.

**Fix.** The importer never reads an overview. **Test.** `test_overviews_are_not_read`.

**Cost.** Such a layer is read whole, which takes longer, and its fire has other digests.
