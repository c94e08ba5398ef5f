# Trials of amending

A model that wrote none of the code tried [amendments](amend.md), the gateway's forecasts and two fixes of lost data, on the real programs of d706d986.
The host had ten times as much work as processors, so we took no times. Most runs were on a disk in memory. No trial cut the power.

## What was wrong

| finding | how it showed |
| --- | --- |
| **`final` outlived an acknowledged amendment.** | After `amend --dir` at rest it still had the dropped input, and lacked the added one, until the next `up`. On a finished run it was still there when the 200 came. A run `--from` it undoes the amendment without a word. |
| **`--drop N` took back another client's input.** | Lines are in the order of their ticks, so a live input renumbers those that are planned for later. We read that line 0 was a planned one, another input came, and `--drop 0` dropped that. The command did not show what it had dropped. |
| A sound folder was called `NOT SOUND`. | Between an amendment at rest and the next `up`, `verify` said that the run cannot resume. `snapshot --dir` advised `--stores`, which found no run. |
| A forecast began in the past. | The old run was at tick 17. Just after the 200, a forecast gave ticks 10 to 15, since the new run had not caught up. It gave no warning. |

d57bc68e mends the first, third and fourth, and our trials of them then passed. On a cluster, `final` still stays until the new one has begun, as the manual now says.

The second was mended later, by [refusing such a number](bugs/bug-amend-dropped-another-line.md), and so was the 409 below.

Two lesser things are now in the manual. A dropped input's key is refused only with the same input. And whatever snapshots the old run had in `--snapshots` stay there,
beside the one in `superseded/`, so each amendment costs disk until somebody deletes them.

## What held

**Amendments under blows.** A client sent keyed inputs four times a second, and retried each. We made 33 rounds in three runs, the last on d57bc68e, each of which dropped a random input and added one at a random past tick.
Within 3 s of the request came a blow: a crash of everything, a kill or SIGTERM of `up`, a kill of one process of each role, a frozen store, or a rival amendment.
Some blows fell after the answer, in the new run's start. We then sent the same request again.

After each round the log had every acknowledged input once, at its tick, and no dropped one. Every tick from the origin on equalled `reference`.
Of two rivals just one stood. Twice the repeated request reached a restarted `up` that had yet to resume, and got 409, with the advice to start it again. Nothing had changed, but 503 would be the right answer.
In the end `final` had the whole log, and was sound.

| also tried | result |
| --- | --- |
| A disk that fills just before the amendment is written, or just after it is committed | The command's exit status told which run went on, and that run was whole once there was room. |
| A file in the place of `superseded/` | `up` ends and names it. The amended run starts once it is gone. |
| An amendment at rest, after a crash | It has the input that only the log had. |
| Gridded weather in seven lines, replaced twice by one that differs in one band | It equals `reference` with only the new one. To drop a part that is needed is refused. |
| Late retries, after a further amendment, spelt otherwise, or of a large input | 409, and nothing is logged. |
| Inputs without keys, bad ticks and bad JSON | The right line is dropped, or the request gets 400. A tick beyond the run's end is accepted. |
| No token, a wrong one, the read token, or another site's page | 401 or 403 for each route that changes something. |
| Thirteen odd orders for a forecast | Each is refused, fails with a reason, or is done. Two reasons quote Python, as in "'str' object has no attribute 'get'". |
| A gateway that is killed in a forecast | No process is left. Its scratch folder stays until the next is made. |

## The two fixes

**[The third copy](bugs/bug-third-copy-given-up.md).** Three machines shared one link of 16 Mbit/s, with checkpoints of about 10 MB. We counted each chunk's files as a save was announced.
With the build before the fix, all three saves had a chunk on two disks. With the fix, all three were on three. The first came after 49 s, and not 33.
A store that takes in nothing for 5 s is still done without, as the guarantees say.

`missing_copies` was above 0 just after each announcement, and we first took that for the bug. It counts the newest manifest, which is probably the next one by then.

**[The sender's terms](bugs/bug-newest-log-replaced.md).** We read it, and ran its test once. We suspected that a leader which has just been elected might report terms that lack its database's.
But a status reads the log anew each time. A request whose sender is unknown is refused, which costs only time. We found no way round the rule.
