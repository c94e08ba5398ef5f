# A gateway that thawed obeyed a pause whose client had long gone

**How it showed.** A pause or a stop was sent to a frozen gateway, and its client gave up. The operator resumed the run through another gateway. When the first thawed, it paused or stopped the run.
Found by a tester of the clients, in reading the code.

**Cause.** The leader ignores an order that its gateway sent before it knew of the last one, but a gateway repeats an order for 8 s from when it *reads* it, and never asked whether the client was still there.

**Fix.** A gateway drops a pause, a resume or a stop whose client has hung up by the time that it is read. It still passes on the two that programs send as they leave: a resume with a `holder`, and a stop that keeps a pause.

**Test.** `test_a_thawed_gateway_drops_the_orders_of_clients_that_have_gone`.

**If the connection stays open**, the kernel still knows when the request arrived: `TCP_INFO` gives the time since the last byte, to within 20 ms. An order is fenced by what the gateway knew then.
See `test_a_thawed_gateway_dates_an_order_by_its_arrival`.

**What cannot be fixed.** An order that a proxy or the network holds up arrives as the same bytes, at the same time, as a new one that must be obeyed: `tests/known_issues/test_late_order.py`.
Only its client can tell them apart, [with `after`](bug-old-order-overrules-a-newer.md).

**Cost.** A client that closes its sending half straight after such an order may get 503, where it used to be obeyed.
