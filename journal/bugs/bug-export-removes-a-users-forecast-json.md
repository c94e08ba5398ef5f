# `export` removed a user's own `forecast.json`

Found by a model that tested forecasts and the map.

**Cause.** The name alone marked it as an earlier result.

**Fix.** Its contents decide. A forecast refuses to replace one that is no result.

**Cost.** That refusal comes only once the forecast has been computed.

**Test.** `test_a_users_own_forecast_json_is_neither_removed_nor_replaced`.
