# `up --json` never exited after a crash just behind the last manifest

**How it showed.** The resumed run was `finished`, and `up` went on waiting. Found by the review of b246a04.

**Cause.** It waited to print the saved tick. That tick was in the log but not yet witnessed when `up` first looked, and so was
never published again.

**Fix.** `up` takes its first look only once no saved tick is waiting for witnesses.

**Test.** `test_up_exits_if_the_last_tick_was_about_to_be_saved`.

**Cost.** The status has a new field, `save_pending`.
