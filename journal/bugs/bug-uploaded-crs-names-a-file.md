# An uploaded `crs` made a gateway read a file

Found by a model that tested forecasts and their clients. With the operator's token, places whose `crs` was `marker.prj` were placed by
that file in the gateway's working folder, and its projection showed in `places.csv`.

**Cause.** The guard looked only for a slash, and GDAL takes any name that it does not know for a file.

**Fix.** A gateway accepts only a code of EPSG or ESRI, a URN of OGC's, or a usual name of WGS 84. The reader of the places runs in the forecast's own folder,
so an unknown code finds nothing either. GDAL 3.6 has no way to forbid files from Python.

**Cost.** An upload can no longer give its system as WKT or as PROJ's text. `--places` still can.

**Test.** `test_an_uploaded_crs_is_never_a_file`.
