# What an audit from outside found

A model that had the documents and the program, but not the source, listed the promises, failed real processes under load,
and checked what clients saw (`tests/faults/`). The simulator was passing thousands of seeds at the time. Each finding lay
where it does not look.

| found | why we had missed it | mended by |
| --- | --- | --- |
| One old disk of etcd's, with a lagging member, lost a saved tick and inputs for good | The simulator has one etcd, with no members and no supervisor | [comparing the disks](etcd-membership.md) |
| Restarting one etcd machine and losing another just after left no quorum | The same | keeping the vote |
| `tick` in `/v1/status` went from 29 to 28 after a crash of everything | The checker looked at the stream and at queries, but not at the status | null until the run has passed all that may have been published |
| A clock set back by more than a day stopped every new link | We thought of clocks in the protocol, which uses none, and not in TLS | certificates without dates that matter |
| Just after a takeover a small input was refused with 400, as too large for 0 cells | The simulated client took any refusal for an answer | a new leader binds no input until it has heard every worker |
| During a halt, the reason now and then blamed a worker that heard the leader well | It had merely not yet told of the newest entry, and no checker judges reasons | only an entry older than 2.5 s counts |
| With one worker cut from only the leader, or only the stores, ticks ran on and nothing was saved for 90 s | Every simulated cut healed within 6 s, and progress was demanded only afterwards | below |

## A worker that ticks but cannot save

Two features made this possible. Reports go by a second way, and a worker whose report arrives counts as alive. So it ticked
on, while its part of each checkpoint never came, and a checkpoint was retried on the same workers for ever. The reason in the
status went by the age of the current try, so it came and went.

| option | |
| --- | --- |
| halt | Safe, but one bad link stops a run that has good workers to spare |
| relay chunks and beats through another worker | No tiles move, but it is a second path for every message, and bulk bytes cross another worker's link twice |
| take it for dead | Simple, but it costs a rollback, and one that the leader still hears would be called on again at once |
| have it hand over its tiles, like a drain | No rollback, but only while ticks run |

We take the last where the leader hears the worker, and the third where it does not: a report now stands for a beat for 5 s
only. Before that is a death, a standby that hears more takes over, which costs nothing. At rest no tiles can move, so there the
run goes back to its saved tick without the worker. A worker is blamed only once all the others have stored their parts, and
only if at most half are stuck, for otherwise the stores are the likelier fault. That half must count spares: with one worker
in the roster and two idle, 3 seeds of 6,000 never saved.

Nothing tells the leader that the link has healed, so the worker is simply tried again, after 20 s and then at doubling
intervals. The simulator now bars a worker for good, and demands that the run finishes. These waits are judgement, not
measurement.

A worker that cannot *load* from the stores after a rollback was left open then, and [has since been dealt with](bugs/bug-worker-cannot-load.md).

## The second audit

Another model, again without the source, went for what was new or had not been checked: chutes, mail as memory, stops, saves, `step`,
`reduce` and `export`. The 95 old tests passed on 9bf44dc. Nine new ones found two faults, in every run. Both were mended by da3ce44, and
those tests then passed unchanged.

| found | why the suite had missed it | now |
| --- | --- | --- |
| G1: a save that was asked for before the first tick got 200 and `{"tick": null}`, with nothing saved | Its clients saved only once, at the end | an acknowledged save names a saved tick |
| G2: a whole-map query of some 600,000 cells, for which a worker of 64 MiB had no room, got 400, and was told that it held over 4,194,304 | No trial was ever short of memory | a good query gets no 4xx |

G2 is the first audit's refused input over again: a passing want was blamed on the request, so a client would not have tried again.

No tick, digest, window or export was wrong. Beside the suite, on 9bf44dc, four unpaced runs of `up` were held against `reference` under 148 kills,
stalls, resets and scalings. One had 100,000 ticks. Two were mostly mail, and their workers peaked at 54 of their 64 MiB, as sampled.

Two things that break no promise:

- Near the memory limit, progress is dear. One run on 9bf44dc rolled back 14 times between ticks 62 and 76, once for a kill, and otherwise because a tick did not
  fit or to spread the grid. It asked for one more worker, and then for another.
- Raising the wire version to 2 had silently weakened `test_garbage_at_every_port`, whose false hellos said 1. It now also uses the version
  that the listener gives.

## The whole suite with default options

Spares became the default above eight workers, but the trials of etcd, stores, intruders, memory and processes had two to six workers
and `--use-all-workers`. The suite now has named configurations, and [audit-of-the-promises.md](audit-of-the-promises.md) has the results.

| choice | options | why |
| --- | --- | --- |
| Where the further workers go | on further machines; or on the same machines | The same machines. A machine that comes back is a spare, so with further machines a trial's second fault at one machine would often hit nothing that matters. Nine workers on three machines leave one spare, so each machine has at least two in use |
| How tiles come to move | only by the balancer; by a client that keeps asking; or by a request before each fault | A request before each fault. Short trials saw as few as one move in all, so the balancer alone is not enough. A client that keeps asking could revive a run that is stuck, and hide the defect |
| How the configuration is chosen | a parameter of every test; or an environment variable | The variable, as for the seeds. Each fault waits for a checkpoint or two, which now come every 5 s, so the run takes 19 minutes with `-n 5`. That does not fit in `make test`, and `.ci/run` has a stage for it |
| How the memory trials stay short of memory | a lower limit; or a larger fire | A larger fire, so that the limit is the same. It has three times the area, which is as much as one answer can hold. Ten workers were then told that 12 were needed, and nine that 11 were |

We had guessed that the eight workers in use would be those with the lowest ids, which would have left whole machines idle. They are
spread over the machines.

The same change closed two gaps in the trials with spares. The slow machine's trial now demands that the cap and the takeover cost no
rollback. The two trials of cut paths still kill the leader and let it start again, and now also keep it down until the standby leads.
