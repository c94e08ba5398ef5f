# Some dates of a weather raster were passed over

**Found by** a model that tested the wildfire's readers (K154).

**How it showed.** In each case the weather blew at another time than its file said, and nothing warned.

- A band whose name is a time in seconds since 1970 had no date.
- Listing one tag in `ignore_labels` dropped the date in the band's name too.
- A netCDF whose lead has no unit, or is a variable or an attribute, was dated by its issue.

**Cause.** The importer knew dates and leads by their forms and places, and had none of these. `ignore_labels` vouched for a band as a whole.

**Fix.** Each is refused, with the label's name. A number of 10 or 13 digits in a band's name is a sign of a time. To ignore a label now vouches only for that tag, or for the bands' names.
Beside a plain `time`, an attribute or a variable that is named as a lead counts as one, unless it is 0 or is listed in `ignore_labels`.

**Tests.** The first five cases of `test_a_raster_whose_place_or_time_is_in_doubt_is_refused`.
