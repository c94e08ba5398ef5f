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
| taking abandoned parts out of the log | Witnesses count inputs, the stores' copy only grows, and every process's model has taken them. They are cancelled in place instead. |
| not charging for abandoned parts | Every worker still holds them, so the charge is true. |

## Cancelling parts

A part whose input never comes is **replaced in its place by a short input that does nothing**, so every count of inputs stays right and no reader has to skip anything.

- Before it weighs an input, the leader looks for parts whose own input is neither logged, planned nor waiting.
  It spares inherited parts whose input an amendment has dropped. At first it did not, and a tester found that the drop could then not be undone.
- A job asks the model for each part's cancellation (`Condensing::cancel`), and checks that a new model takes the whole log with those in the parts' places. That protects parts which an amendment has cut off from their input's key.
  Nor is an input's part cancelled if another input has an equal one in the same tick, which a replay would forget instead. A reader saw that, and it has no test.
- The cancellations are logged together, as inputs whose keys name the parts' places. A model that has the part forgets it, and a schedule that applies one overwrites the part.
- The leader makes the stores' chain anew, and waits up to 2.5 s for the workers to report the room, since a refusal is final.

**Cost.** That input waits for one pass of the model over the log. `GET /v1/inputs` changes in lines that nobody was told of. No stored struct changes.

| not taken | why |
| --- | --- |
| staging all parts in etcd first, so that any leader can finish them | It doubles each large input in etcd and on the gateways' links, and does not help one that is refused halfway. |
| parts that become inputs only with the last | The stores would have to witness 4 MiB at once, and a seal waits for that. |
| empty lines in the parts' places | Snapshots count their inputs to decide whether `final` is still true. Each reader would have to skip them, and count them all the same. |
| cancelling at each takeover | A retry would log them all again, and behind a slow link might never finish. |
