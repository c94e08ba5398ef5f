# Clients behind proxies

**The problem.** Clients and gateways assumed that nothing stood between them. A model that tried nginx 1.22 and HAProxy 2.6 with their defaults found
that `pause --url http://HOST/drill/` paused the run at `/`, that `export` ended with "stoll", and that a broken stream looked finished.

## URLs

One function, `parse_gateway_url`, now says which parts a URL may have, and the client uses each of them.

- **A wrong guess.** Boost 1.81's `port_number()` was thought to give 0 for a port that is too high. It wraps, as the resolver does, and the test's pause for port 110641 reached port 45105.
- `resume` and `drain` took any 200 for success, so a proxy's page for signing in "resumed" a run. An order now counts only if its answer has a `tick`.
- A URL for a path could have been refused in `add_path`, but several options for paths do not go through that. Every option refuses one instead, unless it asks for a URL or an address.

## The end of a stream

| option | verdict |
| --- | --- |
| `event: end` with `data: {}` | No. Each reader in this repository takes every line with `data:` for a record, and so will most of the users'. |
| A comment | No. An `EventSource` cannot see it. |
| `event: end` with a bare `data` | Chosen at first. The standard dispatches it, and those readers skip it. It [broke other readers](audit-of-clients-and-the-map.md), so it is now sent only on request, and a comment otherwise. |
| A reset for a broken HTTP/1.0 stream | Chosen too. nginx then leaves out its own last chunk, so an older client sees the break, even after SIGKILL. |

The reset at first did nothing: Asio takes `SO_LINGER` off again as it closes a socket, if it was set through Asio.

## Ids

An id is `TICK@RUN`. The tick is first, so that `parseInt` still works. The run is compared within the stream, and not with the header `Tickgrid-Run`,
since a gateway that has just started would answer 503, at which an `EventSource` gives up.

After a forced upgrade, the ticks that replaced others were held as first publications, and so had ids. Whether an event has an id is now its client's matter: a cursor sends none at or below its highest.

## Several runs in one Prometheus

The alerts group `by (job, cluster)`. `without (instance)` would need no new label, but any label that a user gave to single gateways would then let one that is cut off raise a halt.

**Tests.** `test_proxies.py`, `test_urls.py` and `test_stream_ids.py`, and `alerts_test.yml`.
