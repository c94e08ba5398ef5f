# A pause, a resume or a stop could be undone after it was acknowledged

**How it showed.** A stop that was given while the cluster was starting was forgotten. The next leader obeyed a repeated pause
after a later resume. An export resumed a run that the operator had paused meanwhile. Found by the review of b246a04.

**Cause.** The log had the intent, but not the commands that had set it.

**Fix.** `Commanded` has the numbers of the latest commands, so that each is obeyed once. One that was sent before its gateway
knew of the last is ignored until it is sent again. A stop during a start lists the stores' processes, and holds while any of them
lives; with nothing to replay, the run is at rest at once. An export pauses as a named holder, and any other order takes the pause
from it.

**Test.** Transcripts `72-repeated-pause` and `73-stop-during-start`; `tests/cluster/test_commands.py`.

**Cost.** A new entry, a new command (`Hold`), and a log position in every `Command`. Each of these commands now needs the stores'
witness, even if it changes nothing.
