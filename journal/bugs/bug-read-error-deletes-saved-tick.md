# A passing read error made the run give up its saved tick, and delete it

One chunk's three files could not be opened for the first 5 s of a resume. The run went back to tick 0, and the stores deleted all six
sound files of the saved tick. A store took any error for damage, and denied having the chunk. One round of denials was final.
Found by the review of b246a04.

- A store now denies a chunk only if the file is absent or fails its hash. After an error it answers that the file is unreadable, which
  is no denial, and fetches another copy if it can. A file is not absent if its folder has been moved or unmounted.
- The leader gives up a tick only if the heartbeats of all the chunk's stores agree with the worker. Until then the run waits, and its
  status names a store that cannot read.
- A tick that is given up keeps its files until the run has saved that far again. `given_up_tick` in the status, a metric and an alert
  say so for the rest of the run.

`Custody.TheSavedTickOutlastsReadErrorsOnAllItsStores`, `Custody.ATickThatIsGivenUpKeepsItsFilesUntilItIsSavedAgain` and
`Disk.AFileIsNotAbsentBecauseItsFolderIsAway` show it, and the simulator draws `fail reads`.

It costs availability: if a chunk's last copy stays unreadable, the run waits for an operator where it used to go back by itself.
`ChunkMissing`, `Status` and `Books` each have a new field for it.
