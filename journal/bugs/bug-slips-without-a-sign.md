# Three slips are still taken at their word

Found by models that tried the product as an analyst, and that tested users' files. All are open, and
`tests/known_issues/test_unseen_slips.py` shows them.

| slip | why it stays |
| --- | --- |
| A running total is reset, and passes its old value before the next line | A total that only grew has the same bytes. `rain_reset_hour` decides it |
| km/h under `wind_m_s`, below 44 | A sound file has the same bytes. A row or column of units that says km/h is refused |
| Metres whose numbers are also cells | It needs a landscape at its grid's origin. Refusing them there would leave cells that cannot be named |
