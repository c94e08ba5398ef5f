# The hundredth machine number stalled a small cluster

**Found by** a model that tested rebuilds and replicas.

**How it showed.** Ninety machines had come and gone beside ten that stayed. When one more joined, the ticks stood still for 1 to 2.4 s.

**Cause.** A cluster counted as large by its highest seat, and seats are never given out again. Every process then left its working links at once, for hubs that it had not
dialled yet, and that such scattered seats mostly lack.

**Fix.** The coordinators count the guests that greet them within the same six seconds, and greetings spread the verdict. A process that learns of it goes on with its
old links for five seconds, while those to the hubs are made. Reusing the numbers was not tried: a number is also a store's id, and an empty store under an old id can lose inputs.

**Result.** The longest gap in the same case is 0.10 s. A greeting has one more byte.

**Tests.** `Routers.AddNothingInASmallClusterHoweverManyHaveComeAndGone` and `KeepUsingTheirLinksWhileTheyDialTheirHubs` fail without the fix.

**Not changed.** The tree and the forwarding groups still follow the seats from number 100 on. A cluster that really was large keeps the router when it shrinks.
