"""Local clusters, source files and the NumPy reference, for tests and benchmarks."""
