"""A series of benchmark runs on separate machines: the parts of bench/series.py."""
