"""Drives and observes tickgrid from outside. The benchmarks and the cluster tests share it. Standard library only."""
