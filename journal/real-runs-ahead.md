# Patient saves and computing ahead, on real machines

## The questions, written before the runs

The rigs on one machine have no tunnels, no cold links and no hosts that stall, and hold a sixteenth of the full size.

1. Does `storm-2b` keep within 0.6 s of its schedule on the brief's 400 cores, with a saved tick under 20 s old? Is every gap under 110 ms? This needs 50 machines of 8 cores.
2. The same on 25 of them, where d4218dbd fell 43 s behind, and with two replicas on 80.
3. Is every gap of `fire-2b` under 110 ms on 8 of them?
4. What does the lead gain by itself? `--lead 0` answers that.
5. On 300 one-core machines, what do a tick's loop, packets and other work cost now, and how far behind does `storm-600m` fall? Links go cold only above 256 machines.

d4218dbd and the bare lockstep take turns with the new build on each set.

The first runs showed a regression, and raised these, again written before the machines were borrowed:

6. Which change makes a late tick of `storm-2b` 20 ms longer than in d4218dbd? The suspects are tightening on the loop's thread, the allowance for queues, the smaller frames, the later poll of links, the lead and the saves' floor. No rig on one machine shows it.
7. Is it gone once those are mended?
