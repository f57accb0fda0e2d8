"""Kernels after an upgrade, and with a cache that is unwritable, full or corrupt."""

import os
import subprocess
import sys

import pytest

MODULES = {
    "__init__": "",
    "constants": "FACTOR = 2",
    "helpers": """
from package.constants import FACTOR
from mtfed.runtime.compilation import compile_kernel

@compile_kernel
def scale_value(value):
    return FACTOR * value
""",
    "kernels": """
from package import helpers
from mtfed.runtime.compilation import compile_kernel

@compile_kernel
def compute_answer(value):
    return helpers.scale_value(value)
""",
}
PROGRAM = (
    "from package.kernels import compute_answer as kernel; print(kernel(21), len(kernel.stats.cache_hits))"
)


@pytest.fixture
def package(tmp_path):
    (directory := tmp_path / "package").mkdir()
    for name, source in MODULES.items():
        (directory / f"{name}.py").write_text(source)
    return directory


def run_kernel(package, prelude=""):
    """Return the kernel's result, and whether it came from the cache."""
    environment = os.environ | {"HOME": os.devnull, "XDG_CACHE_HOME": os.devnull, "NUMBA_CACHE_DIR": ""}
    command = [sys.executable, "-B", "-c", prelude + PROGRAM]
    return tuple(map(int, subprocess.check_output(command, env=environment, cwd=package.parent).split()))


def test_a_kernel_runs_without_a_writable_cache_directory(package):
    (package / "__pycache__").touch()  # Unlike a permission, a file in its place also stops root.
    assert run_kernel(package) == (42, False)


@pytest.mark.parametrize("has_space", [True, False])
def test_a_change_of_an_imported_module_invalidates_the_cache(package, has_space):
    assert run_kernel(package) == (42, False)
    (package / "unrelated.py").touch()
    assert run_kernel(package) == (42, True)
    (package / "constants.py").write_text("FACTOR = 3")
    if not has_space:  # An index fits in this size, and machine code does not.
        prelude = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096)); "
        assert run_kernel(package, prelude) == (63, False)
    assert [run_kernel(package) for _ in range(2)] == [(63, False), (63, True)]


@pytest.mark.parametrize("suffix", ["nbi", "nbc"])
@pytest.mark.parametrize(
    "corrupt_bytes",
    [lambda data: data[: len(data) // 2], lambda data: data[:500] + bytes(500) + data[1000:]],
    ids=["truncated", "zeroed"],
)
def test_a_corrupt_cache_file_is_replaced(package, suffix, corrupt_bytes):
    run_kernel(package)
    for path in package.glob(f"__pycache__/*.{suffix}"):
        path.write_bytes(corrupt_bytes(path.read_bytes()))
    assert [run_kernel(package) for _ in range(2)] == [(42, False), (42, True)]
