# A resumed what-if ignored other weather

A model that tested the operator's tools found it. `up --from shared/latest --snapshots shared` with another `--weather` resumed under the first, without a word.

**Cause.** The note by which the first command is known again left the weather out.

**Fix.** It has the hash of those files too, so the command is refused.

**Cost.** Each launch reads them.

**Tests.** `test_resumed_what_if.py`.
