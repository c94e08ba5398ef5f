"""Runs tickgrid from the outside, breaks things, records what clients see, and judges the record."""
