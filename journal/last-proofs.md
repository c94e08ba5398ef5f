# The last proofs on real machines

## The questions, written before the runs

One machine of 32 cores holds neither 2 billion cells at this pace, nor an hour of them, nor 150 machines that fail apart.
The project had 175 core-hours of machines left, so each question gets one set and few runs.

1. On the brief's 400 cores, with defaults, what do `fire-2b` and `storm-2b` lose to a destroyed machine, a frozen one, a capped link and the leader's loss in mid-move? Is every tick right? This needs 50 machines of 8 cores.
2. Do memory, disks, etcd and the saved tick's age stay bounded through the brief's hour, as a wildfire grows from 50 million cells to 2 billion? This gets the fewest machines that hold it.
3. Do the guarantees hold, as clients see them, on 150 one-core machines that are destroyed, frozen, cut off and lose power under load?
