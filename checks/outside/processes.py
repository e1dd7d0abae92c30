"""Starts programs so that none of them outlives the checker."""

import ctypes
import os
import subprocess

# The kernel kills the child when the thread that started it ends, even by SIGKILL. So only the main
# thread may start one.
TIED = ["setpriv", "--pdeathsig", "KILL"]


class SetupError(Exception):
    """The run could not be set up, which says nothing about the promises."""


def unshare(flag: int, kind: str) -> None:
    """Moves this process into a new namespace. It must have only one thread."""
    if ctypes.CDLL(None, use_errno=True).unshare(flag) != 0:
        cause = os.strerror(ctypes.get_errno())
        raise SetupError(f"can't make a {kind} namespace ({cause}); try --no-namespaces")


def command(*words: str, stdin: str = "") -> None:
    """Runs a program to its end."""
    done = subprocess.run(words, input=stdin, text=True, capture_output=True, check=False)
    if done.returncode != 0:
        raise SetupError(f"`{' '.join(words)}` failed: {done.stderr.strip()}")
