# Rows of weather vanished as remarks

Found by a model that tested users' files. A row whose time was a spreadsheet's `########` was dropped: 21 cells for
436.

**Cause.** Any line that began with # was skipped.

**Fix.** The reader keeps the skipped lines that have a value under each heading, and refuses one whose first value is a
spreadsheet's mark.

**Test.** `test_a_row_whose_time_a_spreadsheet_has_replaced_is_no_remark`, `test_a_live_forecast_loses_no_row_either`.
