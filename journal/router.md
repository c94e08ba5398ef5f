# A router, so that a machine talks to a bounded set of others

## The question for real machines

One machine cannot show what cold tunnels, and the processor time that they take, do to routed traffic. Do 300 one-core machines, which is about the fewest
whose links go cold, keep the pace of `storm-600m` on bounded links?
