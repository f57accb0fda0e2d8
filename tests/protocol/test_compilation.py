"""Kernels in an installation where Numba cannot write its cache."""

import os
import subprocess
import sys

MODULE = """
from mtfed.runtime.compilation import compile_kernel

@compile_kernel
def double_value(value):
    return 2 * value

print(double_value(21))
"""


def run_module(directory):
    (directory / "kernel.py").write_text(MODULE)
    environment = os.environ | {"HOME": os.devnull, "XDG_CACHE_HOME": os.devnull, "NUMBA_CACHE_DIR": ""}
    return subprocess.check_output([sys.executable, directory / "kernel.py"], env=environment, text=True)


def test_a_kernel_runs_without_a_writable_cache_directory(tmp_path):
    (tmp_path / "__pycache__").touch()  # Unlike a permission, a file in its place also stops root.
    assert run_module(tmp_path) == "42\n"


def test_a_kernel_is_cached_in_a_writable_directory(tmp_path):
    assert run_module(tmp_path) == "42\n"
    assert list(tmp_path.glob("__pycache__/*.nbi"))
