# A stale name led a link to another machine, for good

**How it showed.** Two machines came back with each other's addresses, and the name server lagged for 10 s. The run then waited for their stores for ever. When the addresses changed
under running nodes, frames reached the wrong worker, and the run halted on an alarm that blamed the model. When a move sent tiles to the wrong worker, one tick was
published before the alarm, and its windows over those tiles came back empty. Found by a tester of the operator's tools.

**Cause.** All machines share one certificate, and a link checked who had answered only if its address was a guess. A link to the wrong machine was healthy, so it was never dialled again.

**Fix.** A link that is dialled by name sends nothing but its hello until the answer has that name. Otherwise it is refused, logged and dialled again. Only the `--coordinators`
of a process that was started by hand are exempt, since a person may have written an alias.

**Test.** `LinksTest.AnotherMemberThatANameLeadsToGetsNothingUnlessTheNameMayBeAnAlias`.

**Cost.** A link by name takes one more round trip to open.
