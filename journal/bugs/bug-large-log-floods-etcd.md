# A large input log floods etcd, and nobody can lead again

On links of 100 Mbit/s, a run halted for good at 4 to 7 MiB of inputs, with no fault. If the log was filled first and the leader then died,
no standby ever took over. Found by the outside audit and by the review of b246a04.

Every transaction was repeated each 100 ms and a claim each 400 ms, whatever its size. A part of the base had 512 KiB, and a claim read the
whole log from every member, so the copies came faster than the link carried them. A claimant that was still reading left the head
unchanged, and the other standby deposed it.

Repeats are now limited to 256 KiB a second for each member, and a part has 128 KiB. The head says how large the log is. A standby reads a
large log before it claims, from one member at a time, and never repeats that read while it is under way. An answer that is still arriving
is not given up. The claim then reads only the newer entries, and everything is still checked against the head that a majority has given.

`tests/unit/protocol/large_log_test.cpp` shows it on simulated links, and `Etcd.AnAnswerThatIsStillArrivingIsWaitedFor` shows the timeout.
With real processes, 14 MiB of inputs and 100 Mbit/s, the run had made 20 more ticks 3 s after its leader's death.

The head has a new field, `log_bytes`. A large entry takes four times as many transactions. A lost request for a whole part is repeated
after 500 ms instead of 100. A takeover of a large log examines only the members that it reads, and leaves damage in the others to the scrub.

The simulator's usual logs are too small to reach these paths. So we once built it with parts of 700 bytes, a limit of 2 KiB for a claim, and
limits of 100 to 200 bytes for repeats and broadcasts. About half of the seeds then read the log ahead. None of 2,000 seeds failed, and none of
1,200 with `--amnesia`.
