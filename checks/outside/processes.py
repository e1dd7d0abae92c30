"""Starts programs so that none of them outlives the checker."""

import ctypes
import os
import subprocess
from contextlib import suppress
from pathlib import Path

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


def confine(pid: int, cores: set[int], nice: int) -> None:
    """Sets where, and how nicely, all of a process's threads run."""
    # Some kernels share a core among sessions first, and each peer has its own.
    with suppress(OSError):
        Path(f"/proc/{pid}/autogroup").write_text(str(nice))
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)
            os.setpriority(os.PRIO_PROCESS, int(thread.name), nice)


def thread_of(pid: int, name: str) -> int:
    """Returns the id of a process's thread of this name."""
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            if (thread / "comm").read_text().strip() == name:
                return int(thread.name)
    raise SetupError(f"process {pid} has no thread called {name}")


def command(*words: str, stdin: str = "") -> None:
    """Runs a program to its end."""
    done = subprocess.run(words, input=stdin, text=True, capture_output=True, check=False)
    if done.returncode != 0:
        raise SetupError(f"`{' '.join(words)}` failed: {done.stderr.strip()}")
