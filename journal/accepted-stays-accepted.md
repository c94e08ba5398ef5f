# What a run has accepted stays accepted

**The problem.** Each release refuses more files. An old run resumed all the same, but gave no ensemble, and could not be lengthened if the new importer refused its rasters. Found by a model that audited the release.

**Causes.** An ensemble read each member, and each input still to come, as newly offered. And the proof that a run's files are unchanged began from the new importer's entry in the cache, which a refusal does not leave.

**The rule.** Read both the original and the changed thing as accepted, and refuse only what the change has added to the waived refusals. `vet_change` does that for added ticks, members and their inputs.

| option for a refused import | verdict |
| --- | --- |
| A refusal lists its sources | It changes every importer's contract, and a refusal comes before most files are opened. |
| Use the files that its arguments name | Chosen. The old entry's stamp still covers all that the old importer read. |
| Keep the run's data whenever the text is the same | An edited raster would be ignored. |

**Without the cache.** That proof needs the user's cache, which a new machine lacks, and somebody who has only a snapshot has no files at all. So `--ticks` may now raise the ticks of a `scenario-copy`.
For a TOML file it is still refused, since there it is more likely a slip, and the file can be edited.

**What is left.** Refusals are compared by their text. One that quotes the weather, as the limit on a tick's length does, counts as new if a member or an added hour makes it worse. That is meant, as the model could not follow that fire.

**Tests.** `test_stricter_builds.py`.

## The ticks that a forced upgrade names

`upgrade --force` ended its range at the last record. Gateways publish ahead of the log, so after a crash a client kept about five replaced ticks. The range now ends where the leader's own bound does, which may be later than any tick that was seen.
