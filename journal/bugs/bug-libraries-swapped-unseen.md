# A library could be swapped without changing the build

**Found by** a developer, who listed the ways [with the rule](../upgrades.md#what-counts-as-a-build).

**How it showed.** A run resumed unchecked with other physics, if the library was opened with `dlmopen`, was closed again in the constructor, or kept its build id. One that was overwritten under the same id changed a live run.

**Cause.** `dl_iterate_phdr` lists only the caller's namespace, and only what is loaded now. A build id was believed.

**Fix.** The other namespaces are listed too, which needs glibc 2.35. The program's own `dlclose` unloads nothing. A library's id covers its file's loaded parts, which are hashed again when the file's times change. That costs a reading of each library at the start, and an `fstat` of each for every job. The bundled models have none.

**Test.** The ways `apart`, `closed` and `same_id` in `test_libraries.py`.
