# A mean wind blew one period late

Found by a model that compared the readers with the standards of GRIB and CF. The fire overlapped the right one by 0.03.

**Cause.** GRIB dates a mean by its period's end, and CF's `bounds` were not read.

**Fix.** A mean holds from its period's beginning. One whose period is not stated is refused.

**Cost.** Such files give another fire in a new run. A begun run keeps its data.

**Test.** `test_weather_messages.py`.
