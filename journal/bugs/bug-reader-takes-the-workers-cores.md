# One reader of small windows slowed a run on two cores

**Found by** a model that tested the gateways.

**How it showed.** A reader with 16 connections took the run from 10 ticks a second to 4.

**Cause.** The gateway counted the host's cores for its renderers, and not those that it may use. So 12 of them competed with 2 threads that step. A wrong guess was that the worker's captures were to blame.

**Fix.** The renderers are half of the usable cores. Giving them a lower priority was rejected, since any busy process would then starve the queries.

**Cost.** With up to three cores, large answers are rendered one at a time.

**Test.** `test_readers_share.py`.
