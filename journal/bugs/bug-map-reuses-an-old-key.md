# The map acknowledged a wind, and dropped it

**How it showed.** A forecaster turned the wind during a fault, and read that the input might still take effect. It did, and later a colleague sent another wind.
When the forecaster turned it back, the page named the old tick, and nothing changed. Found by a tester of the clients.

**Cause.** The page keeps the key of an input whose fate is unknown, so that a second press does not add it twice. It took any later press with the same values for such a repetition.

**Fix.** After a repetition is answered, the page reads the log. If a later wind has undone that one, it sends it anew, with a new key. No other input can be undone.

**Test.** The case `wind_turned_back` of `test_map.py`.

**Cost.** One more request, after such a repetition.
