"""Drives a local pool and a generator from a script. The demo and the benchmarks share it."""
