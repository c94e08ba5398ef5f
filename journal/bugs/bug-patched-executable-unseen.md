# A patched executable passed for the same build

**Found by** a developer, who listed it beside [the same hole for libraries](bug-libraries-swapped-unseen.md).

**How it showed.** One byte of the model was changed in the file, as a patch or a bad copy might. The run resumed unchecked.

**Cause.** The GNU build id was believed.

**Fix.** A build's id also has a hash of the executable's loaded parts, which stripping leaves alone.

**Cost.** Each process reads 31 MB as it starts. `--version` takes 16, 14 and 15 ms of processor time, against 6 each time. Every id now has the suffix that only builds with libraries had.

**Tests.** `test_a_program_that_is_patched_under_its_old_build_id_is_another_build`, and `test_a_stripped_program_is_the_same_build`.
