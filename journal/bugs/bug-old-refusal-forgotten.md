# A refused input could be applied after 16,384 later refusals

**Found by** a developer, who noted it as a cost of [logging refusals](bug-refused-input-applied.md).

**How it showed.** By reading: a late attempt with an old key was weighed afresh, against guarantee 11.

**Cause.** The log dropped its oldest refusals to bound its size.

**Fix.** It drops none. No finite log can keep endless promises, so once it has 32,768 it makes no more: a bad input then gets 503 with its reason, after 8 s, and good ones are taken as before. A Bloom filter of the old keys would in time refuse good inputs too.

**Test.** `Refusals.AreNeverForgotten`.
