# Gusts and components passed for the wind

Found by a model that tested users' files. A GRIB's gusts or u component passed for a speed, and its v component for a
direction.

**Cause.** Only the unit was checked.

**Fix.** The element, the standard name and the free labels must not name another quantity. Directions relative to a
GRIB's grid are refused.

**Test.** `test_a_gribs_element_must_be_the_one_that_is_wanted`, `test_a_label_that_is_not_understood_is_quoted`.
