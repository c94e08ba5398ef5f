# `final` led to a run that had been amended, or had gone on

**Found by** [the trials of amending](../trials-of-amending.md), and by a model that tested the operator's tools. After `amend --stores`, a start from `final` undid the amendment without a word.
The link also outlived a run that was resumed without `--snapshots`, and then lacked acknowledged inputs.

**Cause.** Only the folder of an `up` noted where its snapshots are, and only `amend --dir` read that note.

**Fix.** A `node` notes it too. `amend --stores` removes the old run's `final` and `final-RUN`, and so does `amend --from` if they lead to its snapshot.
`init` does it again for the new and the earlier cluster's folders, since `amend` may have worked on copies. A launch that names another folder, or none, removes them from the noted one.

**Cost.** Whoever abandons an amendment has to start from `latest-RUN`, or from the old disks.

**Tests.** `test_final_no_longer_leads_to_the_unamended_run`, `test_final_goes_when_the_run_goes_on_without_its_snapshots`.
