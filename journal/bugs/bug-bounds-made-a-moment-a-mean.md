# A wind with time bounds blew one period early

**Found by** a model that read the fix for means. 3dd28d8b does not have it.

**Cause.** `beginning_of` took any netCDF value whose time has bounds for a mean, unless it said `time: point`. By CF, a wind with no `cell_methods` is of its moment.

**Fix.** Bounds count only for a mean.

**Test.** The case "bounds with no method" of `test_weather_messages.py`, which fails without it.
