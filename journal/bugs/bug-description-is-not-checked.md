# Nothing checked a model's description

**Found by** a model that tested the clients and users' own models.

**How it showed.** `check` passed a model whose short backdrop aborted the gateway, or whose misspelt layer broke
`export`.

**Cause.** Each reader of `describe()` trusted it.

**Fix.** One function refuses a layer of no field, an outline with no stops and a backdrop of the wrong size. It runs
when a new scenario is loaded, so in `check` and `up`, and wherever a description is used.

**Test.** `test_a_faulty_description_is_refused_by_name`.
