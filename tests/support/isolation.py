"""A pytest plugin that makes a test independent of the machine's CPU count, and of the tests before it."""

import os

import hypothesis
import pytest

# The libraries read these when they are imported. A thread per CPU in every worker would overload the
# machine, and the thread count changes the order of sums. Polars keeps several, as its order of rows varies.
os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", MKL_NUM_THREADS="1", POLARS_MAX_THREADS="4")

hypothesis.settings.register_profile(
    "reproducible",
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
)
hypothesis.settings.load_profile("reproducible")


@pytest.fixture(autouse=True)
def single_threaded_torch():
    """Also after a test that has changed the thread count."""
    import torch

    torch.set_num_threads(1)
    torch.manual_seed(0)
    yield
    torch.set_num_threads(1)


@pytest.fixture(autouse=True)
def restore_environment():
    """A command that runs in the test's process can set variables, which later child processes inherit."""
    environment = dict(os.environ)
    yield
    os.environ.clear()
    os.environ.update(environment)
