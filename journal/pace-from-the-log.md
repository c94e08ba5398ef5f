# The pace follows from the log, and never moves forward

## The problem

The pace lived only in processes' memories, and five places started a new one. Testers saw all the ticks of a pause come at once, and ticks up to 6.5 s early
after a rollback or a restart. The simulator saw none of it, since `not-early` accepted any pace that a leader had sent, and excused replays.

## The rules

1. **A pace names the log's last order.** A leader that sees an order renews its pace, or starts another if that is a resume. Whoever holds a pace that names an
   earlier order knows that it is void: a gateway publishes nothing by it, and a leader goes on as after a pause.
2. **A replay keeps the pace.** What was published is due already. What was only sealed waits its turn.
3. **A leader that has heard of no pace assumes the latest that there can have been.** The last recorded tick was due when it began, and the seal limit within 3.8 s of that.
4. **A gateway obeys its leader's pace**, even if it has heard of a later one that died with an earlier leader. Paces are ordered by term first.

## Options

| option | against |
| --- | --- |
| log the entry of the last resume | A new member of the image, so a new storage format. `Commanded::entry` and the intent say enough. |
| log each pace, with the date and time | It would make a restart wait less, but believes the clocks of two launches. |
| each leader issues anew the pace that it adopts | Every takeover would then shift all ticks by a transit. |
| start the pace when a generation begins | The time to load would be made up in a burst. So it starts that soon only if the first tick is not due. |

## What it costs

No query is answered until a replay has passed all that may have been shown. After a rollback that is up to a lead after the fault, which by default has passed
before the fault is noticed. After a crash of every process it is up to 3.8 s after the first tick is replayed. A run that is started again waits a
whole period for its next tick, and answers from the saved one meanwhile. An order that coincides with a takeover may delay the ticks by that takeover.

## What was wrong at first

To call a restarted run `running` while it waits, I took any running pace for "loaded". A run that was resumed after a rollback at rest then stood still with no
reason for a moment, which `explained` caught in 6 of 2,000 seeds.
