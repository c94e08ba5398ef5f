# One reader for vector input

**The problem.** Ignitions, barriers and observations each had their own checks, two in Python and one in C++. Each took what another refused. One page of a download
burnt 359 cells for 176. A null geometry or a repeated ring put out one fire of two. A barrier's `time` was ignored, and so was "Proposed Dozer Line". FIRMS's own files were refused.

**Where the rules live.** Workers have no GDAL, and must read a logged input alike, so the rules are in C++. The import decodes a file and projects it, and hands on GeoJSON in plots
with every property. `geojson.cpp` judges the collection and the geometry, `labels.cpp` the properties, and `producers.hpp` is the table. An import of an earlier build is a list of shapes, and is read as a scenario's list is.

| option for a label that is not known | why not, or why |
| --- | --- |
| search its name for words such as "ignited" or "elapsed" | Three rounds had added spellings, and each missed the next. |
| refuse it | `{"near": "Mile 4 Marker"}` and `{"validated": true}` would need a setting, and cannot be a time. |
| **refuse it if its value is a date or a number, and the feature has no time** | Chosen. A number passes if its producer is known, or its label has a word such as `id` or `acres`. A missing entry costs one setting, and never a wrong fire. |

Sizes are still found by a word: `radius`, `diameter`, `buffer` or `width`. A feature that has a time and an `r` of 300 is a point.

**Logged inputs.** A rule may refuse an observation that is new, but may not change what one means, since workers cannot tell the two apart. So a file's closure area is left out,
and a file's satellite pixel becomes a point, while an observation with either is refused.

**What failed.**

- The ages of an exported rim were first moved into their features. The export and the map read them from the import too, so hourly restarts burnt 100 cells for 201.
- Projecting each feature by itself prepares a projection for each. All at once, one detection on the far side of the Earth failed the whole call. It is now placed at infinity.
  A CSV of 100,000 detections took about 28 s, [most of it in looking up labels](trial-of-the-vector-reader.md).
- An observation's points were first a shape each, which takes more than the 6 bytes that are set aside for each byte of its text. They are now the specks of one shape.
- The readers did not end smaller. The Python lost its rules, but the producers, the pages and the settings are new.

**Guesses.** The producers' labels come from programs that read their services, and not from downloads. EFFIS's times are taken to be UTC, and `FINALDATE` to be when the fire had that extent.

**Tests.** `test_vector_producers.py` takes each setting from the refusal's own text, and compares the fire with that of a plain file.
