# WindNinja's station files were refused

Found by a model that tested users' files. Their speeds had "no unit that is known".

**Cause.** Their headings list the choices, as in `Speed_Units(mph,kph,mps,kts)`.

**Fix.** The list is no part of the name.

**Test.** `test_windninjas_station_is_read_at_its_own_height`.
