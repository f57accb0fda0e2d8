"""The built-in encoders, their kernels, and the adapter and the checks of any encoder."""
