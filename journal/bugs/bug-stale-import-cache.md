# The cache of imports served old fuel

**How it showed.** A `.vrt` over `GPKG:file:table` kept the old fuel after the file had changed. So did a Zarr folder, and a
linked folder that was switched during an import. Notes were lost on a hit, and an empty `XDG_CACHE_HOME` put the cache in
the working folder. Found by the review of b246a04.

**Cause.** GDAL's list of files was taken to be complete, folders were stamped one level deep, and only the files' own times
were compared with the start of the import.

**Fix.** An import is cached only if every name that it opens, or that a `.vrt` holds, is a file in a format whose files are
known. Folders are stamped throughout. A link made, or a folder renamed, on the way to a source since the import began keeps
it out of the cache, and the importer refuses if its files changed as it read them. Notes are kept and shown again.

**Test.** `tests/cluster/test_awkward_rasters.py`.

**Cost.** Sources that are not plain paths are imported every time. The cache has a new file, `.notes`.

**A folder that changed as it was read** was not refused, because only sources that are files were compared. The files under a folder now are
too. `test_files_that_change_as_they_are_read_are_refused` shows both kinds.
