# One damaged spare checkpoint kept an amended run from beginning

**Found by** a model that tested the operator's tools. No release had it.

**How it showed.** A bit rotted in an inherited checkpoint, between an amendment at rest and the next `up`. The run never began, and `snapshot` advised to go back to the scenario, which has no live input.

**Cause.** `Founder` waited for each chunk of the `Past` as it does for the origin's.

**Fix.** It leaves out a kept checkpoint that it cannot read, and logs that. An archive takes the older ones with it, so those ticks get 410.
It does so only while it can read the origin, since the whole folder may be away for a moment. The advice now names `superseded/`.

**Cost.** A leader does not look for a sound copy on another machine. A damaged origin still has to be copied again, or amended anew from `superseded/`.

**Test.** `test_an_amended_run_begins_without_a_part_of_its_past_that_is_damaged`.
