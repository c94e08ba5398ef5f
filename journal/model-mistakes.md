# A mistake in a model is a compile error

## The problem

`describe`, `pages`, `habitable` and `add_input` were optional: the runtime called each one if the call compiled. Trying the
tutorial as a new user showed the cost. A misspelt hook, or a `describe` without `const`, compiled and was ignored. A plane that
was left out of `fields` was stepped and saved, but no query showed it. `tile.add(1, n)` went to another total after the list was reordered.

## Optional hooks

C++20 cannot list a class's members, so nothing can see that `descibe` exists. It can only see that `describe` does not.

| option | a misspelt hook | cost to a model that needs none of the four |
| --- | --- | --- |
| keep them optional, and probe for likely misspellings | is caught only if we guessed it | nothing |
| a base class with virtual defaults | is caught only if its author wrote `override` | nothing |
| the model lists the hooks that it has, or those that it lacks | is missed if its author also forgets to change the list | one line |
| **every hook is required** | is always caught | four lines |

We chose the last, because it is the only one that does not rely on the author remembering something. Each error gives the
signature and the trivial body. `tests/api` makes 20 mistakes in the example model, and checks the compiler's first error for each.

## Totals

`tile.add("cells", n)` looks the name up in a `consteval` constructor, so it costs nothing at run time. `tile.add<"cells">(n)` would
give a tidier error, but inside a template, such as a `step` for several instruction sets, it must be written `tile.template add`.

Every decimal total is now printed as a signed number. A separate signed format would have been one more thing to forget, with
18446744073709551613 as the result. The bits, and so the digests, are unchanged.

## Reads beyond the halo

A bounds check in `WithHalo` would sit in the innermost loop, and `step` takes a concrete `Tile`, so it cannot be compiled once more with checks.
Instead `WithHalo` has 7 spare rows above and below the halo, besides the 64 bytes of padding at each side. A run never
touches them. `check` fills them with zeros, and in one more configuration with noise, and compares the results. With
`Neighbourhood::four` the corners get noise too: a diagonal read there was deterministic, but wrong at every tile's corner.

This misses a read that does not change the result, and a bad index into a plane itself.

## Ignitions that start no fire

The importer warned only of GeoJSON points, and only when it ran. The model now checks every ignition of the scenario, with the same
shapes and the same fire behaviour that a step uses. That needs imported pages during construction, which workers do not have, so only the
user's own command looks for warnings (`Setup::pages_for_warnings`).

## What it cost

Instructions of `reference` on one thread, counted by cachegrind with AVX2. Every tick's totals and digest are the same.

| | before | after |
| --- | --- | --- |
| `scenarios/tiny.toml` | 212.6 million | 212.9 million |
| Life, 400 generations of a 512 x 512 soup | 4,959 million | 4,959 million |
| `examples/wildfire.toml`, ticks 1 to 599 | 10,697 million | 10,630 million |
| the same, from the start through tick 0, which now includes looking for warnings | 107 million | 174 million |
