"""No round waits for the compiler, which takes seconds for a kernel."""

import gc
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from msgspec.structs import replace
from numba.core.dispatcher import Dispatcher

from benchmarks.quality.federation import BenchmarkFederation, Run
from mtfed.coordinator.replica import compile_kernels
from mtfed.simulation.synthetic import synthesize_cohort


def list_signatures():
    kernels = [item for item in gc.get_objects() if issubclass(type(item), Dispatcher)]
    return {
        f"{kernel.py_func.__name__}{signature}"
        for kernel in kernels
        if kernel.py_func.__module__.startswith("mtfed")
        for signature in kernel.signatures
    }


def list_late_signatures(directory):
    compile_kernels()
    federation = BenchmarkFederation(Run(), directory)
    federation.apply_settings(replace(federation.manifest.settings, pace="continuous"))
    signatures = list_signatures()
    for _ in range(4):
        federation.run_round()
    assert signatures
    assert federation.model.linear_paths
    return list_signatures() - signatures


def test_the_rounds_use_only_kernels_that_were_loaded_before(tmp_path):
    synthesize_cohort(tmp_path, variant="hospital", site_count=5, subject_count=1500)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        assert not executor.submit(list_late_signatures, tmp_path).result()
