# Clients use several gateways

## The problem

With two replicas, no tick is late when a machine dies. That is worth nothing to a client whose only gateway was on that machine. A
process that is killed resets its connections, but one that is frozen, or whose machine is gone, closes nothing. The Python client then
waited for half its patience (30 s by default) before it tried the next gateway, a command waited for up to 120 s, and the map knew only
the gateway that had served it.

## The tick stream

| option | gap when a gateway falls silent | |
| --- | --- | --- |
| one stream, and a timeout | over 200 ms | The timeout must exceed the 100 ms period, and connecting again with TLS comes on top. It would also fire on every late tick, when the cluster can least afford it |
| an address that moves between machines | seconds | It needs the network's cooperation, and TCP connections do not move with it |
| **two streams, merged** | none | Each record, about 400 bytes, is sent twice |

Merging needs no buffer. A stream has no holes, and is opened at the next tick that the client wants, so any record is either that tick
or an old one. With a 100 ms period on a busy machine, the Python client's worst gap was 102 to 118 ms in four runs that killed or froze its
first gateway.

## Requests

A query may rightly wait for two minutes for `min_tick`, and a save for one. No timeout is therefore both safe and quick.

| option | |
| --- | --- |
| send every request to two gateways | It doubles the 180 MB/s of the forecasters' load, and every order is given twice |
| send it to a second gateway after a fixed delay | Queries are slow when the cluster is overloaded, which is when this would double them. Every save would be sent twice |
| **probe the gateway while the request waits** | Only a gateway that leaves a cheap request unanswered is doubted. The cost is one small request for each 200 ms of waiting |

After a probe has gone unanswered, the first request stays open, and whichever answer comes first counts. Our first version cancelled it
once the other gateways had failed too. A client more than 200 ms away from its only reachable gateway would then never have had an answer.

The first request after a gateway froze took 403 to 468 ms, from Python or the command line, and later ones go straight to the gateway that
answered. After a kill it took under 20 ms.

A frozen gateway finds the abandoned requests in its sockets when it thaws. A `pause` among them would undo a later `resume`, so a
gateway ignores an order whose client has hung up. That leaves one case: two live gateways both pass on an order. That is no worse
than repeating an order after a 503.

## Finding the others

Each gateway is told the others' URLs on its command line. Announcing them through the leader would follow gateways that join later, but
none can, since the certificate names them. It would also make the list unavailable just when there is no leader.

A gateway lists the others and not itself, because a client may know it by another name, as through a tunnel. The same list decides which
origins get cross-origin access, and where the page's content security policy lets it connect.

## Measuring

The faults that matter depend on who leads and who is whose partner at that moment, so `bench/series.py` chooses the victims from the status,
and their copies of the tool impose the faults. They filter only the cluster's ports. That keeps the tool's own connection alive, so a
"destroyed" machine can take part in the next run, and a series needs no new machines. Stopping the processes alone is not enough for a
destroyed machine, because its kernel goes on acknowledging packets until its buffers are full.
