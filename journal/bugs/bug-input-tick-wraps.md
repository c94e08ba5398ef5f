# An input beyond 49 days acted at the start

**How it showed.** A calm for tick 71,590 came after 7 minutes. Found by a model that tested the forecasts.

**The cause.** Its time wrapped at 32 bits.

**The fix.** A new one is refused, and a logged one does nothing.

**The test.** `AnInputBeyondTheLongestRunIsRefused`.
