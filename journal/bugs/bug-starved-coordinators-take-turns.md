# Starved coordinators took the lead from each other without end

**Found by** the outside audit, on a crowded host (K12).

**How it showed.** Two coordinators that each waited 0.8 s for a processor in turn changed the leader at every turn. Each new leader must first hear the stores, so hardly a tick was sealed.

**Cause.** A standby claims the lead after 0.5 s of silence, however often that has proved needless.

**Fix.** A process that is deposed within 2 s of taking over was alive, and so probably was the leader before it. It then waits twice as long before it suspects the next, up to eight times.
That lasts while leaders go on needing it, and for 10 s more. `TakeoverPatience` has the rule.

**Not chosen.** To double after every deposition. One frozen leader would then make the loss of the next one cost late ticks, against guarantee 25.

**Test.** `StarvedCoordinators.SettleOnALeaderAndAreQuickAgainOnceTheyAreFed`.

**Cost.** If a leader really dies within 10 s of such turns, the takeover is up to 2.1 s later.

**What is left.** etcd's elections and the stores' deadlines do not grow, so a host that is starved enough can still keep a cluster from starting.
