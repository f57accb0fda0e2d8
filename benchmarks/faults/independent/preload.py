"""The fork server imports this module, so that all of its children share PyTorch and the kernels."""

import gc
import importlib

import torch

from mtfed import codec

for module_name in ("mtfed.cli.main", "mtfed.model.training.trainer", "mtfed.site.loop"):
    importlib.import_module(module_name)
torch.set_num_threads(1)
codec.compile_kernels()
gc.freeze()
