# A store seemed to remove an archive that was still needed

**Found by** the simulator, in `--replay 319591198 --branches --rebuilds` (K74). The checker was wrong.

**The trace.** Store 0 had been cut off for 30 s, and the archive had moved to stores 4, 1 and 5. At 33.931 s the leader told store 0 that its file was surplus.
At 33.948 s entry 167 gave 68 chunks a fourth home, as stores had returned and one was waiting to leave. The word arrived at 33.950 s, and store 0 removed a file for which it was now listed.

**Why nothing is at risk.** The three copies for whose sake the word was given were still there. And nobody counts on the fourth:

1. A new home's copy is `untold` until its store reports that it follows an assignment that lists the chunk (`Testimony::state_of`).
2. From then on the store ignores every earlier assignment, and so the word (`Repairer::follow`).
3. If the word came first, the file has left the store's index, and the store reports the chunk as absent and fetches it.

So a store never removes a copy that it has vouched for, and the leaver is not let go before. The checker demanded that no *listed* store remove a file, which nothing can ensure while a word is on its way.

**The checker now** lets a listed store remove a file only between the entry that lists it anew and its own first word that it holds the chunk. It still demands three other synced copies, two of them lasting, as for any surplus file.

**Test.** Transcript 529 holds the word back. It fails the former checker as the seed did, and demands that the leaver stays until the copy has been fetched again.
