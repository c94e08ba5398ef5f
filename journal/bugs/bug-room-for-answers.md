# One address could keep every other's large window waiting

**How it showed.** While one client asked for 30 small windows in each coming tick, another's large window waited for the whole 25 s.
Found by the review of b246a04.

**The cause.** Small queries passed a large one for which the gateway had no room, and their reservations never all ended together.

**The fix.** Large and small answers have a room each, and in each nobody passes a waiter that lacks room. The waiters' order already serves addresses at
equal rates, so the room is now shared in the same way.

**The tests.** `SmallWindowsOfComingTicksDoNotKeepOutAnotherSourcesLargeOne` and the one after it, in `query_room_test.cpp`.

**The cost.** Small answers may reserve 512 MiB together, where they had 1 GiB.
