# Three slips are still taken at their word

Found by models that tried the product as an analyst, and that tested users' files. All are open, and
`tests/known_issues/test_unseen_slips.py` shows them.

| slip | why it stays |
| --- | --- |
| A running total is reset, and passes its old value before the next line | A total that only grew has the same bytes. `rain_reset_hour` decides it |
| km/h under `wind_m_s`, below 44 | A sound file has the same bytes. A row or column of units that says km/h is refused |
| Metres whose numbers are also cells | It needs a landscape at its grid's origin. Refusing them there would leave cells that cannot be named |

A total that falls on one day does tell. If it grows across that time of another day, and never stands still across it, the file is refused until it has `rain_reset_hour`
(`test_a_reset_on_one_day_shows_that_rain_may_hide_anothers`). What stays is a file whose every reset is hidden.

## Why nothing tells

A reader sees only the bytes. Each slip has the bytes of a sound file that the manual promises to read, so to refuse the one is to refuse the other.

| slip | the sound file with the same bytes |
| --- | --- |
| Totals of 0, 1 and 1.5 mm, reset before the third | 1 mm of rain, and then 0.5 |
| `wind_m_s = 7`, meant as km/h | A wind of 7 m/s |
| `x = 95, y = 95`, meant as metres on a landscape at its grid's origin | An ignition in cell 95, 95, which is the only way to name that cell |
