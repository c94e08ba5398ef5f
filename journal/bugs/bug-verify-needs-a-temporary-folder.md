# The packaged timer could verify nothing

**Found by** a model that tested the operator's tools.

**How it showed.** Under `tickgrid-verify.service`, which may write nowhere, `verify` exited 2 with no verdict.

**Cause.** Its new check of a store's scenario read that through links in a temporary folder.

**Fix.** A copy is read in place, whatever the prefix of its files.

**Test.** `test_a_machine_is_verified_with_no_temporary_folder`, which fails without the fix. **Cost.** None.
