# Some dates of a weather raster are passed over

**Found by** a model that tested the wildfire's readers (K154).

**How it shows.** In each case the weather blows at another time than its file says, and nothing warns.

- A band whose name is a time in seconds since 1970 has no date.
- Listing one tag in `ignore_labels` drops the date in the band's name too.
- A netCDF whose lead has no unit, or is a variable or an attribute, is dated by its issue.

**Cause.** The importer knows dates and leads by their forms and places, and has none of these. `ignore_labels` vouches for a band as a whole.

**Open.** No fix has been tried. `tests/known_issues/test_unread_dates.py` shows the first two.
