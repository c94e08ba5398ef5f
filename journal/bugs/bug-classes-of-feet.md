# Classes of feet passed for LANDFIRE's

Found by a model that tried [the remaining guesses](bug-plausible-values-gave-units.md). Stands of 30, 70 and 110 feet
with no unit were read as 3, 7 and 11 m.

**Cause.** Any three of LANDFIRE's classes gave its unit, and its low ones are round numbers of feet too.

**Fix.** The tallest must also be over 75 m if read as feet. Otherwise the import asks. The sign was not deleted, since
the released scenarios of Santa Ana, Tubbs and Camp rely on it.

**Left open.** Slopes that were worked out from elevations in feet, as if those were metres, agree with them. No value
tells that pair from a sound one, so only asking for every unit would catch it, and the same scenarios give none.
But real hills then become too steep to believe. A tenth of the land of Worcester, Tubbs and Camp is steeper than 20, 22 and 28 degrees,
which in feet would be 51, 54 and 60. So the import now asks if a tenth of the fuel is steeper than 45. Gentler land still slips through: its files
are, byte for byte, those of a sound landscape with hills like Camp's.
So the slopes now count only if the landscape is LANDFIRE's by their name or its trees' classes, as those scenarios are.
For a while `slope_unit` made them count too. That was wrong: it says that they are degrees, and nothing of the elevations that they came from.
What still passes is such slopes rounded to whole degrees, beside LANDFIRE's trees. Nothing tells those from the files of Tubbs and Camp (`tests/known_issues/test_slopes_from_feet.py`).
A name counts only if it is LANDFIRE's whole pattern, and no fuel lies above 4,450, as none does in metres under LANDFIRE
(`test_a_name_vouches_for_metres_only_if_it_and_the_land_can_be_landfires`).
Feet that were converted from whole metres, as LANDFIRE's are, show it: only a third of all whole numbers can occur. The import now asks about those too
(`test_feet_that_were_whole_metres_do_not_pass_beside_landfires_trees`). What stays is feet from a finer source, below 4,450, with whole slopes of which under a tenth pass 45 degrees.
Call those numbers metres, and every layer is that of a sound landscape with hills 3.28 times as high, which must be read with no question, as the released scenarios are. Only a map of the world's heights could tell.
With `elevation_unit = "ft"`, slopes that fit the elevations as metres are refused.
Gaps in the slopes over a plain's one hill were tried too, and are refused.

**Tests.** `test_trees_in_feet_are_not_taken_for_decimetres`, `test_very_steep_slopes_do_not_prove_metres`, and
`test_slopes_that_were_made_from_feet_do_not_prove_metres`.
