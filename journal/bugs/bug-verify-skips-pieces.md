# `verify` called damaged inputs sound

**Found by** a model that tested the operator's tools. A rescue refused folders that were called sound.

**Cause.** `verify` read only chunks and `witness`.

**Fix.** It follows the chains that each `witness` names, and loads each whole copy of the scenario, as a rescue does. A copy that lacks a
file is not judged.

**Test.** `test_damage_to_what_a_rescue_reads_is_not_sound`.

A piece that is missing gives `UNKNOWN`, since another store may have it. The first attempt said `NOT SOUND`.
