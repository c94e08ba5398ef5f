# An export kept old overviews, and left out fields

**How it showed.** After a second export into a folder, a zoomed-out view showed the older tick. A field with no layer was
not written. Found by the review of b246a04.

**Cause.** Only the rasters themselves were replaced, and they were made from the model's layers.

**Fix.** A raster's overviews, mask and statistics are deleted before it is replaced, and there is a raster for each field.

**Test.** `tests/cluster/test_export_files.py`.

**Cost.** None.
