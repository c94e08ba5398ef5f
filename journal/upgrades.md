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

**Limits.**

- The check runs in one process. A run that does not fit one machine can only be forced. Replaying on the cluster would lift that,
  but needs a generation that starts from tick 0 while the saved tick is kept.
- Ticks that a crashed leader published and had not yet logged cannot be compared.
- A forced build may still not contradict a logged tick: the usual comparison of replays halts the run. An interrupted `up` used to
  save and run on for a few ticks, which would have made that the usual outcome. It now stops on the tick that it saves.
