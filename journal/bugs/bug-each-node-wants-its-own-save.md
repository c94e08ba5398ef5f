# After SIGTERM to every node, some waited for a save that never came

**How it showed.** When a save took 7 s, the first nodes to be answered left, and the rest waited and exited 1, saying that the run
would go back to its saved tick. By reading, the same awaited all but 256 nodes of a large cluster, since a gateway holds no more commands.
Found by the review of b246a04.

**Cause.** Each node asked for a save of the tick that was current when it asked, and the later ones needed a second checkpoint.

**Fix.** A node notes the newest tick from when its signal comes until all the workers are leaving. Nobody asks for a save
before that, so the first save covers that tick, and a node leaves once the status shows it saved and held.

**Test.** `test_one_slow_save_serves_all_the_nodes_that_get_sigterm` in `tests/cluster/test_endings.py`.

**Cost.** One more request before a node drains, which takes up to a second for each gateway that is silent.

**Limit.** A machine without workers whose signal comes after all the others' may still want a later tick than the first save has.
