# `saved_age_s` was wrong in a sixth of all readings

**How it showed.** A takeover or a rollback began it again. It was too high by the lead, and many times too high in a run that caught up, which then blamed the stores. Found by the outside audit, and by a model that tested the limits.

**Cause.** The leader counted from the save's order, or from a number of ticks.

**Fix.** Leader and gateways note when they first knew of each tick, and tell each other the age. The earliest counts.

**Test.** `SavedAge` in `period_test.cpp`.

**Cost.** Two more members in a gateway's heartbeat.

**When the leader and every gateway restarted together**, nobody remembered (K143). Now the stores do as the gateways do, from two more ticks in a `Witness`. The test is `SavedAge.OutlivesTheLeaderAndEveryGateway`.
A date in the log would have made the age depend on the machines' clocks. After a start of the whole cluster no tick after the saved one is left, and the age rightly begins again.

**Not traced** (K155). In the audit of 19c7d0e9, the age also began again when the machines were restarted one by one, 1.5 s apart, and in three trials it was up to 16 s off beside other faults. That was before the stores told the age. Since then, two trials have found it too low after every process had started again.
