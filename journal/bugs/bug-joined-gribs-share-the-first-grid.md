# Joined GRIBs were all laid on the first one's grid

Found by a model that compared the readers with the standards of GRIB and CF. The fire got the calm from beyond a front.

**Cause.** GDAL places every band by the first message.

**Fix.** A message that is used must have the first one's grid.

**Cost.** Each message's head is read once more.

**Test.** `test_weather_messages.py`.
