# A fire that crossed more than a tile in a tick fell behind

**How it showed.** At ticks of 20 minutes a fire's area was up to 21% too small, with no message.
Found by a developer, while fixing [another](bug-arrivals-depend-on-the-tick.md).

**The cause.** Fire that enters another tile is heard of there a tick later. So it crosses at most one border in a tick, which on a diagonal is 45 cells.

**The fix.** With one exchange of messages in a tick there is no right answer to be had, so the model refuses. It works out how fast a head could run in each
fuel, on that fuel's steepest slope, in each weather of the forecast. If that is over 45 cells in a tick, the scenario is refused with the longest `tick_s` that
will do. A live wind is refused likewise, with the strongest speed that will do. A landscape of a single tile has no limit.

**The tests.** `ATickInWhichTheFireWouldFallBehindIsRefused`, `ALiveWindInWhichTheFireWouldFallBehindIsRefused` and
`AtTheLongestTickTheFireIsNeverMoreThanTwoTicksBehind`, in `wildfire_test.cpp`.

**The cost.** A scenario is refused for ground that its fire may never reach. Santa Ana, with cells of 1 m and ticks of 10 s, takes live winds of up to 24.5 m/s
instead of 30. Its chaparral would allow only 24.6 on level ground. A run that an earlier build began with too long a tick is refused by this one.

**Two faults in the first fix.** It reckoned only with a wind up the slope, or on level ground. Seen from above, one across a slope of 60 degrees is up to 15% faster
(`TheLongestTickAllowsForAWindAcrossTheSlope`). And it demanded the import's new key, `steepest`, so an earlier run on a real landscape could be neither resumed
nor exported. Such a run's fuels now count as level (`AnImportThatListsNoSlopesIsLimitedByItsFuels`).
