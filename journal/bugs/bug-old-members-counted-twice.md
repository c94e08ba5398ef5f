# Converting an old run took a minority of etcd for a majority

**Found by** a model that read the conversion.

**How it showed.** `snapshot --stores` called its result complete when given one folder of three and a copy of it. Two of five would have passed too. Acknowledged inputs could be missing.

**Cause.** It counted folders, and took their number for the size of the cluster.

**Fix.** `are_most_members` reads the list of members from their databases, and counts peer URLs, which outlast a rejoining. One that is joining does not count.

**Tests.** `test_copies_of_one_member_are_no_majority` and `Etcd.TwoFoldersOfFiveAreNoMajorityHoweverOftenTheyAreGiven`.

**Cost.** None.
