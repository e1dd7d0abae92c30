"""Runs a scenario on many machines, faults included. README.md has the steps."""
