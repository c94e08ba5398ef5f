# The audit from outside, after the router

The auditor was a model that wrote none of this code. Clients recorded all that they sent and got while machines failed, and the records were judged as in
[the last audit](audit-of-the-merge.md). The host had 32 cores and a load average of 75 to 175.

**No trial showed a wrong tick or window, an answer that went back, or a lost input or saved tick.** One bug cost time.

## A query waited for a worker that had left

With `--recovery rebuild` and forced moves, six losses cost gaps of 0.3 to 1.3 s, but 30 queries waited 5 s and got 503. The audit's checks allow that, so only a count of the 503s showed it.
Once a tick's table has left the schedule, a query is sent again only to those who were asked before. A dropped replica or a drained worker could leave one waiting in the same way.

A query is now bound again when none of the processes that it asked steps that shard in any layout. Binding it again whenever its table is dropped would be simpler,
but a large answer on a slow link might then never arrive. Two trials with the fix had no 503. Two tests in `queries_test.cpp` fail without it.

## The cases as they were, on fb7c634b

Of the audit's 44 cases, 41 held, and all 41 kinds of forgery were noticed. In our copy `builds` stops the run before the checked upgrade, and `full-cluster/wildfire` has cells of 1.25 m.
With `--as-large`, 26 of 28 held; the other two are the first two rows. Ten of those ran on 1350ac89.

Of the 115 scripts for defects 1 to 116, 113 ended with "gone". Four of them needed `omits` and the cipher's library.

| failed | what showed | cause |
| --- | --- | --- |
| `removing-machines` | draining a paused run began a new generation | the product: a known issue |
| `interface` | `/healthz` and `/readyz` need no token | the case: they are open on purpose |
| `slow-processor` | a starved worker was not named in 12 s | probably [the known issue](bugs/bug-starved-worker-on-a-busy-host.md). At a load of 170 its steps were no longer than the others', and the run kept its pace. **Not run on a quiet host** |
| script 26 | not set up: a step took 46 ms, where it needs under 45 | load. It was "gone" in a second run |
| script 112 | after 60 s the reason was "etcd does not answer" | probably load, which was 175. That is not the defect, which blamed the stores after 30 s. It was "gone" in a second run, on four cores |

## New cases

All 18 trials held, with 51,000 ticks and 77,000 windows. Thirteen ran on 1350ac89, and five with the fix. Four more clients asked for the same three windows in a loop, so that answers were reused,
and two of them changed gateways with `min_tick`. Nine more trials held on 06e14771, which has the router's later changes and the fix. The gaps are the worst of both.

| what was done | result |
| --- | --- |
| routed, with one and two replicas: each store frozen or killed; three frozen at once | no rollback; gaps of 0.17 s; 0.84 s |
| routed: 36 paths cut, one way or both, also to the leader and the gateways | no rollback; 0.15 s |
| routed: a spare's machine lost in six ways | no rollback; 0.13 s |
| routed: a busy machine lost in six ways | 3.2 s with a rollback (2.7 s unrouted), 1.3 s with a rebuild, 0.17 s with two replicas |
| the leader lost after a cut between it and its standby, or of either from etcd | a new leader within 1.2 s, and no needless takeover. Gaps of 0.24 s, or 0.71 s if the standby had been frozen |
| `--insecure`: a byte changed in some or all large packets to or from the stores | 981 uploads were refused as damaged. Loads were repeated, and no saved tick was given up. Routed, the link's checksum catches it first |
| drains, pauses, and killed or frozen gateways, workers and leaders, in four configurations | every answer whole, and no 503 |

## The cipher

Reading found no fault. A record needs a new nonce, a missing tag fails, tags are compared in constant time, and TLS 1.2 never gets this cipher. The program is built only for x86-64.
`openssl s_client` got the same 2 MB in 17 configurations, with resumption, a retried hello, records of 512 bytes and TLS 1.2, and across key updates. One machine of that cluster had
`TICKGRID_SIMD=avx2`, and so OpenSSL's own cipher. A gateway follows its client's preference, and OpenSSL's clients prefer AES-256, so they do not get the fast cipher unless they ask for it.
