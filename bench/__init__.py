"""Benchmarks of real clusters. `./run bench NAME` runs a module of `bench.scenarios`."""
