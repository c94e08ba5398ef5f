# The map's download disagreed with its headline

Found by a model that tried the product as an analyst. After an observation, an earlier time's perimeter had 5.7 ha, and the headline 16.

**Cause.** The picture and the download come from the latest cells, which hold the past as corrected. The headline came from that tick's record.
The download also took in whatever was lit as the next tick began.

**Fix.** For a time that has been corrected, the headline counts the same cells, and says so. A tick's end belongs to the next tick.

**Test.** `test_a_download_says_if_an_observation_has_corrected_it`.
