# A leader that nobody heard kept the lead

**How it showed.** Nothing that the leader sent arrived, while it heard every process and reached etcd. The run stood for as long as that lasted, beside a sound standby.
Found by a tester of the core, by reading, and then shown in the simulator.

**Cause.** A standby takes over from a leader that is silent in etcd, or that hears fewer processes. This one was neither.

**Fix.** The leader repeats its [roll call](bug-frozen-leader.md) to each store every two seconds. Once most of the stores that it hears have ignored that for 2.5 s, it says that it hears nobody.

**It could still take the lead.** At first a leader whose log was never confirmed did not give way, so one that was mute when it took over, or restarted, held the run for good.
Found by a tester of the fix, on real processes. It now gives way after 10 s without answers. A leader whose log is in doubt calls no store, and stays.

**Tests.** Transcripts 159, 200 and 202. One more heartbeat has changed the order of two lines in transcript 09.

**Cost.** One small message each way, for each store, every two seconds. While most stores hear no coordinator, the run stands anyway, and the lead changes hands about every 11 s.
