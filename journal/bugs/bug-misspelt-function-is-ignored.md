# A misspelt optional function was ignored

**How it showed.** A model with `descibe()` or `habitible()` compiled, and ran as if it had no such function. Found by the review of b246a04.

**The cause.** C++20 cannot list the members of a class, so only the right names were asked for.

**The fix.** If a model lacks an optional function, `misspellings.hpp` asks for every name that is one slip away from it, and for a few likely others, such as
`is_habitable` and `addInput`. A public member of such a name that can be called as the real one can is a compile error, which names the function that was meant.

A name that was further off was still just another member, until [models had to say which functions they omit](bug-misnamed-function-is-ignored.md).

**The tests.** `tests/api/test_compile_errors.py` has each kind of slip, and helpers with similar names that must still compile. Without
the four assertions that use `misspellings.hpp`, each of the four slips fails its test.

**The cost.** The example takes about 0.1 s longer to compile. A helper with such a name and signature must be renamed or made private.

**Since then** `misspellings.hpp` was deleted, as it protected only an author who both misspells a function and lists it as omitted, and was then put back for that author.
A name that is further off, beside its entry in `omits`, is a helper like any other: nothing in such a model tells that it was meant to be called.
Its source is that of a sound model which omits the function, says so, and has a public helper that happens to take the same arguments. That model must compile.
Nor does the library tell, since a member that is never called leaves no symbol.
