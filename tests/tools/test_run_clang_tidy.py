"""clang-tidy's verdict is remembered only for as long as it holds."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
FILES = {
    "src/a.cpp": '#include "a.hpp"\n#if BAD\nint* flagged = 0;\n#endif\ntypedef int Old;\n',
    "src/a.hpp": "inline int* excused = 0;  // NOLINT\n",
    ".clang-tidy": "{Checks: '-*,modernize-use-nullptr', WarningsAsErrors: '*', HeaderFilterRegex: '.*'}",
}


def clone(root):
    shutil.copytree(ROOT / "tools/checks", root / "tools/checks")
    shutil.copy(ROOT / "tools/run_clang_tidy.py", root / "tools")
    source = f"{root}/src/a.cpp"
    database = [{"directory": str(root), "file": source, "command": f"/usr/bin/clang++-16 -DBAD=0 -c {source}"}]
    for name, text in (FILES | {"build-lint/compile_commands.json": json.dumps(database)}).items():
        (root / name).parent.mkdir(exist_ok=True)
        (root / name).write_text(text)
    return root


def passes(root):
    variables = os.environ | {"XDG_CACHE_HOME": str(root.parent / "cache")}
    return subprocess.run([root / "tools/run_clang_tidy.py"], env=variables).returncode == 0


@pytest.mark.skipif(not shutil.which("clang-tidy-16"), reason="`make lint` installs clang-tidy")
@pytest.mark.parametrize(
    "file, old, new",
    [
        ("src/a.hpp", "NOLINT", ""),
        ("src/a.cpp", "a.hpp", "missing.hpp"),
        (".clang-tidy", "nullptr", "using"),
        ("build-lint/compile_commands.json", "BAD=0", "BAD=1"),
    ],
)
def test_a_pass_holds_in_any_clone_until_an_input_changes(tmp_path, file, old, new):
    first, second = clone(tmp_path / "first"), clone(tmp_path / "second")
    assert passes(first) and passes(second)
    assert len(list(tmp_path.glob("cache/*/*"))) == 1
    (second / file).write_text((second / file).read_text().replace(old, new))
    assert not passes(second) and not passes(second)
