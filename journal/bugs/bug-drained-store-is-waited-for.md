# A run waited for a store that had drained

One of three machines was removed, and said "drained". After the next restart of the other two, the run halted with "waiting for store 0".
With only two machines staying, a store was let go but not retired. It was still a witness, and a leader whose stores have all restarted
waits for all three. The chunks still named it too, so a chunk that both others had lost was never given up.
Found by a second reader of an earlier fix.

A store now exits only once no chunk names it and its retirement is witnessed, however many machines stay. That can leave a list of two
witnesses, so [new stores are held back](bug-old-witnesses.md) from a list of two as well, once the run has begun.

A store that held no chunk also exited as drained at once, if it had just restarted and had not yet heard a leader. It may be a witness
that the run needs. It now does so only if it has read its disk and has witnessed nothing.

`Custody.ARunRestartsWithoutTheOneOfThreeStoresThatHasDrained`, `Custody.NobodyWaitsForAChunkFromAStoreThatHasDrained` and
`StoreTest.DrainsWithoutALeaderOnlyIfItHasWitnessedNothing` show these. `Custody.NewStoresDoNotStandInForOneOfTheTwoThatStayed` fails if the
store is retired and new ones are not held back.

It costs availability while only two stores are listed. If one of those is lost, the run waits for a store under its id, even if the
drained machine comes back or another is added. The files of a drained store count again only once it has been listed again.
[`forget` ends that wait](bug-one-of-two-witnesses-lost.md).
