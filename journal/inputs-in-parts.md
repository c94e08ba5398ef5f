# The leader logs a large input's parts

## The problem

A gateway sent each part as an input of its own, and the first carried the others for a rehearsal. So the gateway had to know whether a rehearsal had happened,
the refusal belonged to a part, and nobody finished what a gateway had begun. Each became a bug:
[a retry without a rehearsal](bugs/bug-retry-skipped-the-rehearsal.md), [a stale refusal](bugs/bug-corrected-input-kept-its-refusal.md) and [abandoned parts](bugs/bug-refused-observation-keeps-its-parts.md).

## The choice

One command is the whole input: the client's key, the last input, and the parts that must precede it.

- The gateway first sends it with the parts withheld. A leader that has logged, refused or queued it needs no more. Any other asks for them. So a slow link carries them once, however often and wherever the client retries.
- The leader rehearses the whole, and then puts the parts and the input at the front of its queue. No other large input can take their room, and it does not matter whether the gateway or the client is still there.
- A part's key follows from the client's key and the last input. The next leader leaves out those that the log has, and rehearses the rest.
- The gateway waits beyond its 8 s for as long as parts keep coming into the log. Before, each part had 8 s.

The parts reach the leader once, where they did twice. An input whose client has left is now applied, as a small one always was.

| not taken | why |
| --- | --- |
| the body's hash in the parts' keys, and no more | It mends only the stale refusal. |
| all the parts in one entry | 4 MiB would hold up the seals. |
| a reservation for the parts, which lapses | Their order in the queue keeps the room without a new entry. |
| taking abandoned parts out of the log | Witnesses count inputs, the stores' copy only grows, and every process's model has taken them. Not tried. |
| not charging for abandoned parts | Every worker still holds them, so the charge is true. |
