# An ensemble's `--fields` forgot what a field is

Found by a model that tested an analyst's day. A member that never arrived counted as the earliest, and smoke was dated a tick late.

**Cause.** Every named field became a plain value.

**Fix.** A measure keeps its layer's `at_tick_start`. The outlined arrival is refused as a field, since its percentiles are written anyway.

**Cost.** `--fields arrival_s` is refused.

**Test.** `test_an_ensembles_fields_keep_their_meaning`.
