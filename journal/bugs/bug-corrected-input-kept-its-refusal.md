# A corrected large input got the old one's refusal

**Found by** a model that tested forecasts and their clients.

**How it showed.** An observation of over 64 KiB was told to add `"erase": true`. With that, and under the same key, it was told so again.

**Cause.** The refusal was kept for the first part's key and text, and the two bodies differed only in the last.

**Fix.** It is kept for the client's key and the last input, which names every part by its checksum.

**Cost.** None. A refusal that an earlier release logged is still found by the first part, so that it stays final, and a corrected body then needs another key.

**Test.** `test_a_corrected_observation_is_weighed_anew_under_its_key`.
