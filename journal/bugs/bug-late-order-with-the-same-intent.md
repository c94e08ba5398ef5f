# A late order passed if it named the present intent

**Found by** a model that tried to break the fixes to endings and orders.

**How it showed.** A late pause took a later one from its holder, and a late stop cancelled a pause that was to be kept.

**Cause.** The fence compared only the intent.

**Fix.** It compares all that the order would overwrite.

**Test.** `test_a_late_pause_does_not_take_a_later_one_from_its_holder`.
