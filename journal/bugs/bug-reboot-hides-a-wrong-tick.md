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

**What is left.** A tick that is whole less than 200 ms and one sync before the power fails, as in a run with no reserve. And a machine that never returns, or whose disk takes no writes.
`test_forgotten_wrong_tick.py` shows the first, and raises the alarm if the gateway's memory is spared. Two fixes are untried: to sync the mark before such a tick is published, and to have a second gateway
note it first. Only the second covers a machine that never returns, and both delay the ticks of a run with no reserve.

**Tests.** `DifferingReplicas.ATickInReserveIsNotedUntilTheyAgreeOnIt`, and `test_remembered_ticks.py`.
