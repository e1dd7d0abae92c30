"""Tests of the checker itself: `python3 -m unittest discover -s checks/outside -t .`."""
