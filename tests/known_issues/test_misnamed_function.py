"""Without `omits`, a model's optional function is ignored if its name is more than one slip away from the right one."""

import subprocess

import pytest
from harness.local import ROOT


@pytest.mark.xfail(strict=False, reason="C++ cannot list a class's members, so only the nearest names are asked for")
def test_a_misnamed_optional_function_does_not_compile(tmp_path):
    example = (ROOT / "examples/blight/blight.cpp").read_text().replace("static constexpr std::array omits", "//")
    (tmp_path / "model.cpp").write_text(example.replace(" private:", "Description discibe() const;\n private:"))
    command = ["c++", "-std=c++20", "-fsyntax-only", f"-I{ROOT / 'include'}", tmp_path / "model.cpp"]
    assert subprocess.run(command, capture_output=True, timeout=300).returncode != 0
