# A forecast's Python escaped the bound on memory

Found by a model that tested forecasts and their clients. An upload of 409 KiB, with 2,000 wide places, took a gateway's forecast far beyond its quarter of the memory.

**Cause.** Only the command's own process was measured. The reader of the places and the writer of the rasters are its children.

**Fix.** All descendants are measured. The writer, which used every core, keeps to the forecast's half of them.

**Cost.** The writer's memory now counts, so a forecast that was just within the bound may be ended.

**Test.** `test_the_bound_on_memory_counts_the_commands_children`.
