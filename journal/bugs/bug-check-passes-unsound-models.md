# `check` passed unsound models

| what passed | what catches it now |
| --- | --- |
| a plane that is missing from `fields`, or listed twice | a compile error; and `check` fails on any digest that differs |
| a field or a total that is named twice, or a field with a name that clients use | a compile error |
| padding in a far message | a compile error |
| `pages`, `describe`, `habitable` or `add_input` without `const`, private, or with other arguments | a compile error, if a member of that name exists but cannot be called |
| an input that acts before its tick | with `--inputs`, one more way, which learns of each input only at its tick |
| reading a page that `pages()` did not name | `check` offers only the named ones |
| a read beyond the rim of `before()` | one more way, with noise there. It misses a read that changes nothing |
| a NaN in a cell | `check` looks after each step |
| a `habitable()` that is true of a tile but not of its block | `check` asks about each tile of a barren block |

Found by the review of b246a04.

**The cause.** `check` compared only named fields, and gave every way all the inputs and all the pages. The optional functions were called if the
call compiled, and ignored otherwise.

**The tests.** `check_test.cpp` and `tests/api/test_compile_errors.py`.

**The cost.** A model with one of these mistakes no longer compiles, and `check` holds up to two more copies of the grid.

**What was left.** A misspelt optional function still compiled. [That has its own entry](bug-misspelt-function-is-ignored.md).
