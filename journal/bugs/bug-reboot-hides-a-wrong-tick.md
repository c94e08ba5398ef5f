# A reboot hid a gateway's wrong tick

**Found by** a model that read [the fix for a gateway's restart](../bug-restart-hides-a-wrong-tick.md). It was K4.

**How it showed.** A gateway publishes a wrong replica's tick, and that replica is dropped. If the gateway's machine then reboots, nobody compares the tick with the log.
If the gateway is only away for long, it cannot tell which of the two results was wrong, and its alarm ended the run for good.

**Cause.** The marks were in `/dev/shm`, since a sync before each tick would delay it. And an alarm that doubted the saved tick had no way out.

**Fix.** A gateway now marks a tick as soon as it is whole on one replica's word, which is up to the lead before it is published. It clears the mark when the partner agrees.
The supervisor looks at the marks every 100 ms, and syncs those that it finds twice to `published.synced`. After a reboot it puts them back.
The late alarm now [withdraws the ticks](bug-doubted-tick-is-handed-on.md), so a sound run computes them again and goes on. So we did not add "both replicas agreed" to each record.

A test of this found a further delay, of 67 s. The log had forgotten the tick's fingerprint, and no archive had it yet. The gateway now looks among the records that it holds, too.

**Cost.** Only with two replicas: a thread in the supervisor, and up to ten synced files a second while a replica or the log lags by over 100 ms. No tick waits for them.

**A tick with no reserve.** That left a tick that was whole less than 200 ms before the power failed. So the gateway now does the syncing itself, in a job, and holds a tick that rests on one replica's word
until the partner agrees, the log has its record, or its mark is synced. It begins that sync after 5 ms, or 100 ms in an unpaced run, whose gateways hear no replica. The supervisor's thread is gone.

That costs nothing while the reserve lasts. Without one, a tick waits for the slower replica, but no longer than 5 ms and a sync. In an unpaced run it waits for its record.

**What no fix can remove.** A disk that fails, or takes over 400 ms, is not waited for, since guarantee 31 lets no tick wait for a drop. And the gateway's machine may never return.
Either hides a wrong tick only if its report reached no other gateway and no leader, and its replica is lost too. Those who are left then hold the same bytes as if it had never reported.
Having a second gateway note the tick first [only adds one more machine that must be lost](bug-resumed-from-a-doubted-tick.md#what-cannot-be-fixed), and stops the ticks when that one is.

**Tests.** `DifferingReplicas.ATickInReserveIsNotedUntilTheyAgreeOnIt`, `TickOnOneWord.*`, `test_remembered_ticks.py` and `test_forgotten_wrong_tick.py`.
