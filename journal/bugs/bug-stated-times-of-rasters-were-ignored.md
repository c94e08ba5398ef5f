# A raster's lead, or a date in its labels, was ignored

Found by a model that tested an analyst's day. Winds blew an hour early, and tomorrow's gale blew from now on.

**Cause.** A lead counted only beside a time that was named as one of issue, and the words of a date passed as plain.

**Fix.** A whole time with its zone, in a band's name or tags, is read. Any other sign of a time there is refused, and so is a plain time beside a lead.

**Cost.** Undated bands whose names have a time with no zone now need `ignore_labels`.

**Test.** `test_weather_messages.py`.
