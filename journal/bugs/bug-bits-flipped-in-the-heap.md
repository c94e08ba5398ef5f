# The trial of bad memory flipped bits in the heap

**How it showed.** On a saturated host, a worker aborted with `malloc(): invalid size (unsorted)` while `test_fault_bad_memory.py` was flipping bits in it.
The trial then read nothing from the dead process, and failed.

**Cause.** The trial took anything that began like a tile for one, in any writable memory. The heap keeps the beginnings of old copies, whose later bytes may have been reused.
In 198 scans of resting workers, 1,521 targets lay in slabs and 2,214 in the heap. Of those, 1,633 lay in free blocks, and one lay in another live block than its header did.
No scan met one of the allocator's own size fields, so that last step is inferred.

**Fix.** The trial flips bits only at the slots of slabs, where all of this model's live tiles are. Its assertions, limits and workload are the same.
`test_bits_flip_only_in_the_slots_of_slabs` tests that. No second reader has checked this change yet.

**Another failure of the same run** was the system's. A restarted node found its folder still locked after 2 s and gave up, so only five of six workers returned.
A killed worker holds the lock until its last thread has exited, and the thread that warms pages has a low priority. It was the one left in 1 of 36 kills.
`FolderLock` now waits 20 s for a dead owner's children, which `FolderLockTest` tests.

**Breaches that were none.** A wildfire trial that had failed for another reason also printed 54 breaches of `ticks_equal_one_machine`, in ticks 2447 to 2465.
Its recorder had been killed, and the last input log that it had read ended at tick 2436. With that log, `tickgrid reference` gives the same 54.
With the inputs that were acknowledged afterwards, the first for tick 2446, all 10,845 records agree. A trial now says so when it judges a record that was not closed.
