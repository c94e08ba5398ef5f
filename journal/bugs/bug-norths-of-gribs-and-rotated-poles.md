# Winds were turned by the wrong north

Found by a model that compared the readers with the standards of GRIB and CF. Components on a rotated pole, on Albers's or Lambert's azimuthal grid, or after a message with no flag were taken for true, and true directions were turned. The fires overlapped the right ones by 0.59 to 0.75.

**Cause.** Only the first message's flag was read, for three templates, and GDAL calls a rotated pole geographic.

**Fix.** Each message's own flag is read, and an unknown template asks for `wind_north`. So do directions on a flagged grid. A rotated pole has its own north.

**Cost.** Directions on a flagged grid need `wind_north`.

**Test.** `test_weather_messages.py`.
