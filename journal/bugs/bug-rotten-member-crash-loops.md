# A member of etcd died of its data again and again, and was never mended

**Found by** a model that flipped bits on the members' disks.

**How it showed.** With one bit flipped in a revision's key, etcd started and served, and died at each read of the whole log. Nothing named it.

**Cause.** An exit that blamed the data counted only if the member had not served.

**Fix.** A member that serves and then dies so, twice in a row, counts as rotten. It rejoins under [the usual conditions](bug-sound-member-gives-up-its-vote.md).

**Test.** `EtcdCrashes.AMemberThatServesAndThenDiesOfItsDataTwiceInARowRejoins`.

**Cost.** Two panics in a row that have another cause also cost a rejoining.
