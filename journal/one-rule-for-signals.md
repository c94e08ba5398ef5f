# One rule for signals

**The problem.** What a signal did depended on where it found the process. `up` had four waits and `node` five, and each had its own idea.
One took the first signal for a second, one guessed from the run's state whether to save, and one finished its snapshot but never told the leader that it was leaving.
Testers found three such moments in an hour ([a rebuild](bugs/bug-ctrl-c-during-a-rebuild.md), [the last snapshot](bugs/bug-signal-during-the-last-snapshot.md)), and reading found two more.

**The rule.** The first signal, whenever it comes, begins the end and takes nothing from it: the run is saved, its snapshot is written, and the other machines hear of it. Only a second cuts that short.
Signals within 250 ms are one, since a terminal and a wrapper may both pass one on.

One place in each program counts them: `Up::is_hurried` and `NodeMachine::handle`. No wait decides what a signal means.

| option | result |
| --- | --- |
| Give each wait the grace | That was the last fix, and it caused the hang with `--stay`. A machine that waits without draining keeps the leader from saying that everybody leaves. |
| Take `--stay` for void after a signal | Not built. One machine that leaves a finished cluster must still hand over its tiles and chunks. |
| Give the snapshot up at the signal, and begin again after the drain | Not built. It throws away a nearly whole snapshot just when time is short. |
| **Write the snapshot on its own thread, and let any signal end only the wait** | Chosen. The machine drains meanwhile, and then awaits the same snapshot. |

**The grace** bounds the drain, and the wait for a writer that shows no sign of life. It does not end a snapshot that is being written: to lose `final` is worse than to be late, and a scheduler kills the node anyway.
A writer shows life only while a gateway answers it, and gives up by the same clock as the others.
