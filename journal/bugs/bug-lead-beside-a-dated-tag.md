# A lead beside a dated tag was ignored

**Found by** a model that read the fixes to the weather.

**How it showed.** A GeoTIFF with `FORECAST_DATE=2024-08-01T12:00Z` and `FORECAST_HOUR=6` blew at 12:00, not 18:00.

**Cause.** Once one label's time had been read, every other sign of a time was passed over.

**Fix.** Such a sign is refused, unless the time that was read calls itself valid.

**Cost.** A file whose plain time is the valid one, beside a lead, must say so or list the label.

**Test.** Two causes of `test_a_raster_whose_place_or_time_is_in_doubt_is_refused`, in `test_weather_messages.py`.
