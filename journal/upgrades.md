# A new build must reproduce the run before it takes over

**The problem.** A run was stopped after tick 26, one constant of the hotspot model was changed, and `up` was run again. It
resumed without a word, and published ticks that were the reference of neither build. Links already refused other builds, but
nothing that was stored said which build had computed it. Editing a model and running `up` again is a modeller's usual loop.

| option | what it proves | cost |
| --- | --- | --- |
| 1. refuse every other build | all that is needed | a rebuild for a comment ends the run, or teaches everybody to force it |
| 2. a version number in the model | that its author remembered to raise it | none |
| 3. a hash of the model's object code, made by the build | little: the runtime, the headers and the compiler shape results too | every outside model's build must do it |
| 4. a probe: a few ticks from the start, or from the checkpoint before | nothing about a rule that acted between, or only after a live input | seconds |
| 5. compute every published tick again, with the run's inputs | that the run so far is the new build's own | that of `reference` |

**We chose 5**, with an explicit override that the run records. No test can show that two programs are equivalent, and that is not
needed. If the new build gives the same record for every published tick, and the same messages in flight after the last, then the
run goes on exactly as if the new build had begun it. A changed rule that has not acted yet passes, and the whole run is then still
one build's reference. `test_upgrades.py` shows that case, and one that differs only after a live input.

On 32 busy cores, `up` with the check took 2.6 s on the finished 420 ticks of `valleys-8m`; the run itself had taken 3.4 s on four workers.

The leader enforces the rule from the log, and not `up` from a file. So it holds equally for `node`, for roles started by hand, and
for a program that is replaced under a running supervisor. The check is an ordinary client of a gateway.

## What counts as a build

At first a build was known by the executable's GNU build id. A model kept its physics in a shared library, that library was rebuilt,
and `up` resumed with no check: 43 of 60 ticks were the reference of neither version. We had taken "the model is part of the program"
for granted, because our own models are linked statically.

The same id decides which processes may talk, so whatever it covers must be equal on every machine.

| option | misses | cost |
| --- | --- | --- |
| 1. every loaded object | nothing that is loaded | One security update of glibc shuts that machine out at its next restart, and a large run can then go on only by force. Modules of the name service are loaded late, and differ between machines |
| 2. all but the system's folders | a physics library that was installed as a package | none |
| 3. all but glibc, by name | a model that depends on `libm`, which its rules forbid | the machines need the same copies of the model's libraries |
| 4. 3, and `libm` if the executable imports an inexact function from it | less | The runtime itself imports five (`exp`, `pow`, `log10`, `tan`, `asinh`), one of them through toml++, so this is option 1 for `libm` until all are replaced |
| 5. 3, and a hash of `libm`'s results on sample arguments | differences outside the sample | It also refuses mixed processors and releases for models that never call `libm` |

**We chose 3, and count `libm` too once a library of the model needs it.** Such a library is often somebody else's, and was not written
to our rules. A preloaded library that only replaces functions of `libc.so` is treated as the C library is, so that one machine can be
traced or given faults. Any other preloaded library counts, since it can replace the model's functions. A build with no library keeps the
executable's id.

**`dlopen`.** The id is fixed when the model has been constructed, so a library that the constructor opens counts. One that is opened
later cannot count, because the id has been given to peers by then. Recording it in the log would need an agreement between workers in
the middle of a tick. So it is an error: before a job's result is passed on, the process hashes the addresses and ids of its loaded
objects, and looks closer if that hash has changed. The same check finds a library that was overwritten in place, which Linux forbids
for executables only. We did not wrap `dlopen`, because it finds libraries by its caller's search path, which a wrapper would change.

## A run that does not fit one machine

The check ran only in one process, so such a run could only be forced. A replay within the run would need a generation that starts from tick 0 while the saved
tick is kept, and a way back if a tick differs. Starting from the checkpoint before is option 4 of the first table.

A second run does the same with no change to the protocol, on the same machines while the first is stopped. `upgrade --replay` takes its final snapshot. That must be of
this build alone, from tick 0, with the run's scenario and inputs. The comparison, and the leader's check of the last fingerprint, are as before.
It costs the time of that run, and disk for its checkpoints. `test_replayed_upgrades.py` shows it on a small run; no large one was tried.

A forced upgrade cannot slip through this. A replay that was forced lists the other build, and so does a snapshot that the new build has replayed from the run itself,
whose records would be the run's own. Both are refused.

## Limits

- Ticks that a crashed leader published and had not yet logged cannot be compared.
- A forced build [replaces the unsaved ticks](bugs/bug-forced-upgrade-halts.md). An interrupted `up` used to
  save and run on for a few ticks, which would have made that the usual outcome. It now stops on the tick that it saves.
