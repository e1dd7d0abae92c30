"""Starts programs so that none of them outlives the checker."""

import subprocess

# The kernel kills the child when the thread that started it ends, even by SIGKILL. So only the main
# thread may start one.
TIED = ["setpriv", "--pdeathsig", "KILL"]


class SetupError(Exception):
    """The run could not be set up, which says nothing about the promises."""


def command(*words: str, stdin: str = "") -> None:
    """Runs a program to its end."""
    done = subprocess.run(words, input=stdin, text=True, capture_output=True, check=False)
    if done.returncode != 0:
        raise SetupError(f"`{' '.join(words)}` failed: {done.stderr.strip()}")
