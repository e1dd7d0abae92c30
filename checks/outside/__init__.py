"""Checks a live Selvedge fabric from outside, through its processes and HTTP alone."""
