"""A mistake in a model's declarations is a compile error that says how to mend it. Each is one edit of the example."""

import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
EXAMPLE = (ROOT / "examples/blight/blight.cpp").read_text()


def member(text):
    return " private:", f"{text}\n private:"


# The text to replace, its replacement, and words of the error.
OMITS = re.search("static constexpr std::array omits.*", EXAMPLE).group()
MISTAKES = {
    "describe without const": (*member("Description describe() { return {}; }"), "`describe` must be"),
    "private describe": (*member("private: Description describe() const { return {}; }"), "`describe` must be"),
    "pages without const": (*member("std::vector<PageNumber> pages(Square) { return {}; }"), "`pages` must be"),
    "habitable without a tick": (*member("bool habitable(Square) { return true; }"), "`habitable` must be"),
    "input by reference": ("add_input(const Settings&", "add_input(Settings&", "`add_input` must be"),
    "a letter left out": (*member("Description descibe() const;"), "misspelt `describe`"),
    "a letter changed": (*member("bool habitible(Square, Tick) const;"), "misspelt `habitable`"),
    "a letter added": ("add_input", "add_inputs", "misspelt `add_input`"),
    "two letters swapped": (*member("std::vector<PageNumber> apges(Square) const;"), "misspelt `pages`"),
    "a function that is there and omitted": (*member("Description describe() const;"), "take it out of `omits`"),
    "private omits": (OMITS, f"private: {OMITS} public:", "`omits` must be public"),
    "misspelt Far": ("Far", "Fare", "needs a public type `Far`"),
    "plane missing from fields": ("struct Cells {", "struct Cells { Plane<float> age;", "missing from `fields`"),
    "plane listed twice": ("fields{", 'fields{Field{"again", &Cells::sickness}, ', "listed twice"),
    "field named x": ('Field{"sickness"', 'Field{"x"', "each field needs a name of its own"),
    "field named active": ('Field{"sickness"', 'Field{"active"', "each field needs a name of its own"),
    "two fields of one name": (
        "  };\n  static constexpr std::tuple fields{",
        'Plane<float> age; }; static constexpr std::tuple fields{Field{"sickness", &Cells::age}, ',
        "each field needs a name of its own",
    ),
    "two totals of one name": ("totals{", 'totals{Total{"sick"}, ', "each total needs a name of its own"),
    "padding": ("std::uint32_t vigour;", "std::uint32_t vigour; char kind;", "without padding"),
    "padding after a float": ("std::uint32_t vigour;", "std::uint32_t vigour; float size; char k;", "without padding"),
}


def compile_model(folder, text, *options):
    (folder / "model.cpp").write_text(text)
    command = ["c++", "-std=c++20", "-fsyntax-only", "-Wno-psabi", f"-I{ROOT / 'include'}", folder / "model.cpp"]
    return subprocess.run([*command, *options], capture_output=True, text=True, timeout=300)


def test_the_example_compiles_without_a_warning(tmp_path):
    result = compile_model(tmp_path, EXAMPLE, "-Wall", "-Wextra", "-Werror")
    assert result.returncode == 0, result.stderr


def test_a_final_model_with_a_float_in_its_message_compiles(tmp_path):
    text = EXAMPLE.replace("class Blight", "class Blight final").replace("t vigour;", "t vigour; float size = 0;")
    result = compile_model(tmp_path, text)
    assert result.returncode == 0, result.stderr


def test_helpers_whose_names_are_like_those_of_optional_functions_compile(tmp_path):
    helpers = "int page(Square); int ages; void add_inputs(const Settings&, Tick); private: Description described();"
    result = compile_model(tmp_path, EXAMPLE.replace(*member(helpers)))
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("mistake", MISTAKES)
def test_the_compiler_says_how_to_mend_a_mistake(mistake, tmp_path):
    right, wrong, advice = MISTAKES[mistake]
    assert right in EXAMPLE
    errors = compile_model(tmp_path, EXAMPLE.replace(right, wrong)).stderr.splitlines()
    assert any("static assertion failed" in line and advice in line for line in errors), errors


def test_a_misnamed_function_does_not_compile_without_omits_either(tmp_path):
    text = EXAMPLE.replace(OMITS, "").replace(*member("Description discibe() const;"))
    errors = compile_model(tmp_path, text).stderr.splitlines()
    assert any("static assertion failed" in line and "has no `describe`" in line for line in errors), errors


@pytest.mark.parametrize(
    "function, declaration",
    [
        ("describe", "Description discibe() const;"),
        ("habitable", "bool can_hold_life(Square, Tick) const;"),
        ("pages", "private: std::vector<PageNumber> needs(Square) const;"),
        ("add_input", ""),
    ],
)
def test_an_optional_function_under_any_other_name_does_not_compile(function, declaration, tmp_path):
    text = re.sub(rf"Optional::{function}\b,?", "", EXAMPLE).replace(*member(declaration))
    if function == "add_input":
        text = text.replace("add_input", "take_order")
    errors = compile_model(tmp_path, text).stderr.splitlines()
    assert any("static assertion failed" in line and f"has no `{function}`" in line for line in errors), errors
