# The finished source at full size

## The questions, written before the runs

One machine of 32 cores cannot answer these, for [the same reasons as before](full-size-proofs.md).

1. Does `storm-2b` with two replicas keep the pace on 80 machines of 8 cores, twice without faults, and through each of seven faults? How soon is protection back? Do 50 suffice?
2. Does one replica keep it on 25 of them? What do a destroyed and a capped machine cost with rebuilding, on 50?
3. Does `fire-2b`, with `init`'s new defaults, survive a destroyed machine and a power cut?
4. Do the guarantees hold, as clients see them, on 160 one-core machines that fail under load, now with spares to rebuild on?
