# An optional function under another name was ignored

**How it showed.** A model with `discibe()` or `can_hold_life()` compiled, and ran as if it had no such function. Found by a developer, while [fixing slips of one letter](bug-misspelt-function-is-ignored.md).

**The cause.** Silence meant that a model wanted no such function. C++20 cannot list the members of a class, so the two cases looked alike.

**The fix.** In a model that has `omits`, as the example and the guide do, silence is now an error. Each of `habitable`, `add_input`, `pages` and `describe` must either be there or be listed in the model's
`omits`, and never both. So whatever a function is called by mistake, the compiler says that the right one is missing.

A list of those that a model *has* would not do, since forgetting it would again be silent. Nor would a base class with defaults, since `override` can be forgotten.

**What no rule can catch.** A model that says that it omits `describe`, and has a function of another name, is taken at its word. It is the same text as a
sound model with a helper of that name. The check for slips of one letter stays for that case, and `check` prints what it did not find.

**The tests.** `test_an_optional_function_under_any_other_name_does_not_compile`, and one more mistake in `tests/api/test_compile_errors.py`.

A private `omits` at first turned the check off. A tester of this fix found that, and it is now an error too.

**A wrong turn.** At first `omits` was required. That closed the class, but no earlier model compiled any more, however sound. We took that for the worse bug, and let a model
with no `omits` be checked only as before. No rule can have both, since a sound model of that kind and a faulty one are the same text.
But a compile error that names a one-line mend costs its author a minute, and an ignored function gives wrong answers for good. So `omits` is required again,
of any model that lacks one of the four. `test_a_misnamed_function_does_not_compile_without_omits_either` fails with the exception in place.
