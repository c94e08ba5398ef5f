# A `final` that was behind stayed, if the run had no link of its own

**Found by** a model that tested the operator's tools.

**How it showed.** A run had saved later ticks, and `final` still led to a snapshot of 1e806276.

**Cause.** The check at a supervisor's exit read only `final-RUN`.

**Fix.** Without that link it reads `final`, if that is of this run.

**Test.** `test_a_final_that_is_behind_is_withdrawn_though_the_run_has_no_link_of_its_own`.
