# An amended past is a branch that catches up

## The problem

A forecaster could not take an input back without an earlier snapshot, and a perimeter that was two hours old was refused.
A branch by hand took 9 s and a tick worked out by hand. It had another address, lacked the inputs sent meanwhile, and no client followed it.

Published ticks never change, so the amended past has to be another run. The questions were who computes it, how it takes over, and what a crash leaves.

## Who catches up

| option | for | against |
| --- | --- | --- |
| `up` replays in its own process, and the new cluster starts at the present | the address is away only for a start | The grid must fit one process. The amended ticks have no records, so a client cannot read them. |
| **the new cluster replays** | any size; records and checkpoints of the amended ticks | the address answers no query meanwhile |
| a second cluster beside the first | no gap | twice the memory, and the inputs that arrive meanwhile need a second replay |

Only the second was built. The protocol has a state for it already: the replay after a rollback. That is unpaced, binds no input
to its ticks, holds queries back, and comes to rest at its end if the run is paused. So the founding entry only sets `replay_through`,
from one new member of `Origin`.

Two more rules were needed, both found by reading:

- The old run binds an input a few ticks ahead. The new one could have bound a later input before it, and so have swapped a `wind` and its `lift_wind`.
- A gateway knew its run's name before the founding. For that moment a client would have seen a new run with no `supersedes`, and have taken it for a stranger.

## Which inputs the new run gets

The first plan was to stop the run, and read its log. But a stop is no fence. Anybody may resume it, a start from cold lifts it,
and an input that was waiting is still bound. So `up` kills the coordinators and the stores, and then reads the stores' folders, as `snapshot --stores` does.
They have witnessed every acknowledged input. The stop is left only to complete the old run's snapshot, so a run that has halted can be amended too.
`test_an_input_that_gets_in_at_the_last_moment_is_kept` freezes `up` between the two, resumes the run, and sends an input.

The amendment is vetted first, beside the live run, so a mistake disturbs nothing. The gateways outlive the rest, to answer once the outcome is certain.

## The folder

Everything is written to `amendment.draft`, and one rename commits it. After that, the old data folders are emptied, and the new beginning is moved in.
The next `up` repeats those steps if they were cut short. The tests kill `up` at nine places.

The old folders could have been moved aside instead. But a store's folder may be a link or another disk, and etcd's take 367 MB. The old run's snapshot takes 6 MB on Tubbs.

A request is known by the hash of its run's name and its body, which the new run keeps. Without that, a retry after a broken connection would either
drop the next line, or be unable to tell its own amendment from somebody else's.

## Checkpoints by default

`--keep-every` orders checkpoints, which a large run pays for in ticks. The default orders none. It only spares one ordinary checkpoint in each half hour from deletion.
Each is marked, so that the default never drops one that an operator has asked for. That mark is why such a run has storage version 14.

A kept chunk is a line in the log's base, and a repair when a store is lost. So a chunk counts as at least 1 MiB, and a checkpoint of over 256 MiB is not kept.
On Tubbs the nine checkpoints of 5.4 hours took 19 MB for each copy.

A branch has no checkpoint before its origin, so a second amendment that went further back would have replayed from tick 0. The earlier ones were then carried along as files, and [are now part of the founding](inheritance.md).

## Clusters

A `node` cannot replace its cluster: every machine needs the new beginning, and all must change over or none. That is a second protocol.
So a cluster refuses, with four steps that are tested. The amended snapshot carries the mark, so clients follow there too.

## Figures

The target is 10 s to take back an input of two hours ago on Tubbs. These are three runs on a quiet machine of 32 cores, with `up`'s own
workers and no smoke. The run had ticks of 25 ms and a checkpoint every 1.25 s, so as many ticks between checkpoints as by default.
Each time is from the command's start until the new run had caught up.

| amendment | ticks replayed | seconds |
| --- | --- | --- |
| of tick 360, at tick 600, while it runs | 308 | 2.61 to 2.65 |
| the next, of tick 370, with the run at its end | 332 | 1.70 to 1.71 |
| the next, from Python | 332 | 1.34 to 1.53 |
| of tick 20, with no checkpoint | 660 | 2.10 to 2.55 |

On a machine with four times as many busy threads as cores, at the least priority and with four threads, it took 21 to 25 s. No larger fire was timed.

## What a second reader found

Kills of every role at random moments, under inputs, lost nothing. But four things around the run were wrong:

- The link `final` outlived an acknowledged amendment, so a run that started from it silently undid that. It is now removed before the commit.
- A forecast during the catching up started in the past. It now waits.
- Between an amendment at rest and the next `up`, `verify` called the folder unsound.
- A live input renumbers the planned ones after it, so a number may mean another line than the user saw. The command now prints what it takes back.
  That was not enough, and [such a number is now refused](bugs/bug-amend-dropped-another-line.md).
