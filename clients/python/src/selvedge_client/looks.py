"""Looks at a whole tree. What is read between two that agree is the tree of one moment."""

import os
import stat
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from blake3 import blake3

# How deep a dataset's folders may nest.
MAX_DEPTH = 256

# How long changes can get the same time, on disks with and without fractions of seconds.
TICK_NS = 20 * 10**6
COARSE_TICK_NS = 2020 * 10**6

# How a peer's folder's label begins, and a fabric's credentials.
LABEL = b"selvedge-1 "
SECRETS = tuple(
    b'format = 1\nkind = "a %b"' % it
    for it in (b"fabric's authority", b"peer's credentials", b"client's credentials")
)
# The same for the list that `up` writes, which has the admin's token.
LIST = b'{\n  "authority": '


class Look:
    """It has no inode numbers, which some disks draw anew for what the kernel has forgotten."""

    def __init__(self) -> None:
        self._mark = blake3()
        self._changed_ns = 0
        # The path of what was changed last.
        self.newest = b""
        # That of a fabric's own file, which no tree may have.
        self.own: bytes | None = None

    def agrees_with(self, other: "Look") -> bool:
        """Whether nothing has changed between the two."""
        return self._mark.digest() == other._mark.digest()

    def take(self, folder: int, path: bytes = b"") -> Iterator[None]:
        """Yields after each step. What can't be seen is left for the reading to report."""
        self._note(path, os.fstat(folder))
        inner_names = names(folder)
        # A listing can miss a name that is replaced meanwhile.
        self._note(path, os.fstat(folder))
        for name in inner_names:
            yield
            with suppress(OSError):
                self._note(path + name, found := os.lstat(name, dir_fd=folder))
                if stat.S_ISREG(found.st_mode) and not self.own and _is_own(folder, name):
                    self.own = path + name
                if stat.S_ISDIR(found.st_mode) and path.count(b"/") < MAX_DEPTH:
                    with entered(folder, name) as inner:
                        yield from self.take(inner, path + name + b"/")

    def let_the_clock_tick(self) -> Iterator[None]:
        """Waits until any further change gets a time of its own, and yields meanwhile."""
        tick = TICK_NS if self._changed_ns % 10**9 else COARSE_TICK_NS
        age = max(time.time_ns() - self._changed_ns, 0)
        for _ in range(age, tick, TICK_NS):
            time.sleep(TICK_NS / 1e9)
            yield

    def _note(self, path: bytes, found: os.stat_result) -> None:
        self._mark.update(b"%b\0%d %d %d %d\0" % (path, *stamp(found)))
        if found.st_ctime_ns >= self._changed_ns:
            self._changed_ns, self.newest = found.st_ctime_ns, path


def _is_own(folder: int, name: bytes) -> bool:
    named = {b"OWNER": LABEL, b"fabric.json": LIST}
    if name not in named and not name.endswith(b".toml"):
        return False
    file = os.open(name, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK, dir_fd=folder)
    try:
        return os.read(file, 64).startswith(named.get(name, SECRETS))
    finally:
        os.close(file)


def stamp(found: os.stat_result) -> tuple[int, int, int, int]:
    """What a change to a file changes, unless it is made through a memory map."""
    return found.st_mode, found.st_size, found.st_mtime_ns, found.st_ctime_ns


def names(folder: int) -> list[bytes]:
    """An open folder's names, sorted."""
    if sys.getfilesystemencoding() != "utf-8":
        # A descriptor's names come as text, and Big5 gives some other bytes back.
        return sorted(os.listdir(b"/proc/self/fd/%d" % folder))
    return sorted(map(os.fsencode, os.listdir(folder)))


@contextmanager
def entered(above: int | None, name: bytes) -> Iterator[int]:
    """Opens a folder. Only the path that the user gave may lead through a link."""
    flags = os.O_RDONLY | os.O_DIRECTORY | (0 if above is None else os.O_NOFOLLOW)
    folder = os.open(name, flags, dir_fd=above)
    try:
        yield folder
    finally:
        os.close(folder)
