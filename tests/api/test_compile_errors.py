"""A mistake in a model is a compile error that says how to fix it. Each case is the example model with one edit."""

import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
EXAMPLE = (ROOT / "examples/blight/blight.cpp").read_text()

# The text to replace, its replacement, and words of the first error.
MISTAKES = {
    "misspelt describe": ("describe(", "descibe(", "needs a public `Description describe() const`"),
    "misspelt pages": (" pages(", " page(", "needs a public `std::vector<PageNumber> pages(Square) const`"),
    "misspelt habitable": ("habitable(", "habitible(", "needs a public `bool habitable(Square, Tick)`"),
    "misspelt add_input": ("add_input(", "addInput(", "needs a public `void add_input("),
    "misspelt activates": ("activates(", "activate(", "needs a public `bool activates(Square, Tick)`"),
    "misspelt step": ("void step(", "void stp(", "needs a public `void step("),
    "misspelt reach": ("reach()", "raech()", "needs a public `std::uint32_t reach() const`"),
    "misspelt Message": ("Message", "Msg", "needs a public type `Message`"),
    "non-const describe": ("static Description describe", "Description describe", "`describe` must be const"),
    "non-const pages": ("static std::vector<PageNumber>", "std::vector<PageNumber>", "`pages` must be const"),
    "habitable without a tick": (", Tick /*tick*/) { return true", ") { return true", "`bool habitable(Square, Tick)`"),
    "private hook": ("static Description describe", "private: static Description describe", "needs a public"),
    "plane missing from fields": ("struct Cells {", "struct Cells { Plane<float> age;", "missing from `fields`"),
    "plane listed twice": ("fields{", 'fields{Field{"again", &Cells::sickness}, ', "listed twice"),
    "field named x": ('Field{"sickness"', 'Field{"x"', "other than `x` and `y`"),
    "two totals of one name": ("totals{", 'totals{Total{"sick"}, ', "whose names all differ"),
    "unknown total": ('add("spores"', 'add("spore"', "a name that is not in the model's `totals`"),
    "total by index": ('add("spores"', "add(1", "give the total's name"),
    "fractional total": ('add("spores", 1)', 'add("spores", 0.5)', "a total adds integers"),
    "large message": ("std::uint32_t vigour;", "std::uint32_t vigour, more[4];", "4, 8, 12 or 16"),
}


def compile_model(source, *options):
    command = ["c++", "-std=c++20", "-fsyntax-only", "-Wno-psabi", f"-I{ROOT / 'include'}", *options, source]
    return subprocess.run(command, capture_output=True, text=True)


def test_the_example_compiles_without_a_warning():
    result = compile_model(ROOT / "examples/blight/blight.cpp", "-Wall", "-Wextra", "-Werror")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("mistake", MISTAKES)
def test_the_first_error_says_how_to_fix_a_mistake(mistake, tmp_path):
    right, wrong, advice = MISTAKES[mistake]
    assert right in EXAMPLE
    (tmp_path / "model.cpp").write_text(EXAMPLE.replace(right, wrong))
    result = compile_model(tmp_path / "model.cpp")
    assert result.returncode != 0
    assert advice in result.stderr.split("error: ")[1], result.stderr
