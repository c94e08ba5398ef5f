# A node that missed the end never exited, and made the others exit again

**How it showed.** With the only gateway's machine removed, the run saved its last tick and no `node` exited. A `node` that was
paused during a `stop` stayed too. Its old workers then kept the stop from being lifted, so the restarted nodes exited at once.
And a `resume` in the 5 s after a stop was acknowledged, but the nodes exited all the same. Found by the review of b246a04.

**Cause.** A node learned of the end only by polling a gateway, which stays for 5 s. It could not tell a stop that it had
already obeyed from a new one, and did not look again before it exited.

**Fix.** A machine's roles ask the leader every second, and leave its answer in a file, where it waits for a node that is paused.
Each stop has an id. A node remembers the one for which it exited. If it is started again and finds that very stop in force, it
lifts it, by a resume that can lift no other. A node looks once more after it has lingered, and stays if the run was resumed.

At first, one node that was restarted just after a stop lifted it while the others still lingered, and so kept them all running. A node now
lifts a stop no sooner than 10 s after it obeyed it. And a node that no gateway answered at its last look missed the resume. Its roles now tell it.

**Test.** `tests/cluster/test_endings.py`.

**Cost.** Two new messages, `AskEnding` and `Ending`: one a second from each store, gateway and coordinator to each coordinator,
and from the workers of machines without a store. The status has `stop_id`, and a node's folder has two more small files.

**Still open.** A machine that hears nothing until all the others have gone cannot tell the end from an outage, and waits. Lifting a stop that a machine has missed needs a gateway.
