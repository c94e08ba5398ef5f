# A table's first sign won

Found by a model that tested users' files. With `time` and `valid_time`, the weather came six hours early: 21 cells for
814. Two stations took turns. A station's row of units was not compared with its headings.
A test of this fix had `wind_m_s = 0` beside `wind_mph = 25`, and burnt in a calm.

**Cause.** The reader took the first column that it knew.

**Fix.** Times, units, heights and stations are compared, and refused if they disagree.

**Test.** `test_two_speeds_that_disagree_are_refused`,
`test_the_time_of_issue_is_not_taken_for_the_valid_time`, `test_two_stations_do_not_take_turns`,
`test_a_unit_that_contradicts_its_heading_is_refused`.
