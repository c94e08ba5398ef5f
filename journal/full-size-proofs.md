# The whole at full size

## The questions, written before the runs

One machine of 32 cores holds a sixteenth of the full size, and has no real network, so it cannot answer these.

1. Does `fire-2b` keep the pace on 64 worker cores, also when the weather changes? Does it survive a destroyed machine and a power cut with `init`'s defaults? This needs 8 machines of 8 cores, and one for `reference`.
2. On how few cores does `storm-2b` keep the pace with two replicas, and with one? What do the faults cost with replicas, with rebuilding and with a rollback? This needs 400 to 640 worker cores.
3. Do the guarantees hold, as clients see them, on 150 small machines that fail under load, and through a power cut after which a twentieth stay away? How many links has a machine?
4. Does a fire of 10 billion cells keep its schedule on 400 cores?
