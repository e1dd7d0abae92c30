"""Writes a fetched folder, and makes it outlast a loss of power."""

import ctypes
import os
import sys
import threading
from collections.abc import Iterable, Iterator
from concurrent.futures import CancelledError
from contextlib import ExitStack, contextmanager, suppress
from typing import Any
from urllib.parse import unquote_to_bytes

from blake3 import blake3

from .errors import WrongAnswerError

Entry = dict[str, Any]

# ext4, XFS, Btrfs, F2FS and tmpfs, whose `syncfs` does what an `fsync` of each file would. FUSE
# passes it on to nobody.
SYNCED_AT_ONCE = {0xEF53, 0x58465342, 0x9123683E, 0xF2F52010, 0x01021994}

# So few files are synced one by one, since the whole disk's sync waits for other programs' writes.
FEW = 32

# No system refuses a path of this length.
PATH_BYTES = 1000


class Copy:
    """A new folder. Once this is closed no more files are made, so a failure need wait for none."""

    def __init__(self, root: bytes) -> None:
        os.mkdir(root)
        self._root, self._lock, self._is_closed = root, threading.Lock(), False
        # Its folders by their paths under the root, with their times.
        self._folders: dict[bytes, int | None] = {b"": None}
        self._files: list[bytes] = []

    def add(self, entry: Entry) -> bytes:
        """Makes a folder or a link, or takes note of a file. Gives its path under the root."""
        inner = unquote_to_bytes(entry["href"]).removesuffix(b"/")
        above, _, name = inner.rpartition(b"/")
        # So no path leaves the root, or passes a link.
        if name in (b"", b".", b"..") or above not in self._folders or inner.startswith(b"/"):
            raise WrongAnswerError(f"no folder has the path {inner!r}")
        with _near(self._root + b"/" + inner) as (folder, path):
            if entry["type"] == "folder":
                os.mkdir(path, dir_fd=folder)
                self._folders[inner] = _time(entry)
            elif entry["type"] == "link":
                os.symlink(unquote_to_bytes(entry["target"]), path, dir_fd=folder)
                os.utime(path, ns=(_time(entry),) * 2, dir_fd=folder, follow_symlinks=False)
            else:
                self._files.append(inner)
        return inner

    def write(self, inner: bytes, entry: Entry, parts: Iterable[bytes]) -> None:
        """Writes a file that has been added."""
        mode = 0o777 if entry["executable"] else 0o666
        with self._lock, _near(self._root + b"/" + inner) as (folder, path):
            self._check()
            file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode, dir_fd=folder)
        try:
            # With this note, `selvedge dataset fetch` can tell the file from an edit.
            with suppress(AttributeError, OSError):
                note = entry["hash"] + blake3(inner).hexdigest(6)
                os.setxattr(file, "user.selvedge.fetched", note.encode())
            for part in parts:
                self._check()
                left = memoryview(part)
                while left:
                    left = left[os.write(file, left) :]
        finally:
            os.close(file)
        self._set_time(inner, _time(entry))

    def _set_time(self, inner: bytes, nanos: int) -> None:
        with _near(self._root + b"/" + inner) as (folder, path):
            os.utime(path, ns=(nanos, nanos), dir_fd=folder)

    def _check(self) -> None:
        if self._is_closed:
            raise CancelledError

    def close(self) -> None:
        """Lets no more be written."""
        with self._lock:
            self._is_closed = True

    def finish(self) -> list[bytes]:
        """Gives the folders their times, and returns the paths that have yet to be synced."""
        for inner, nanos in self._folders.items():
            if nanos is not None:
                self._set_time(inner, nanos)
        if len(self._folders) + len(self._files) > FEW and _sync_disk(self._root):
            return []
        return [self._root + b"/" + it for it in (*self._folders, *self._files)]


@contextmanager
def _near(path: bytes) -> Iterator[tuple[int | None, bytes]]:
    """An open folder and the rest of `path` from there, which is short enough for the system."""
    with ExitStack() as opened:
        folder = None
        while len(path) > PATH_BYTES and (cut := path.rfind(b"/", 1, PATH_BYTES)) > 0:
            folder, path = os.open(path[:cut], os.O_RDONLY, dir_fd=folder), path[cut + 1 :]
            opened.callback(os.close, folder)
        yield folder, path


def _time(entry: Entry) -> int:
    return int(entry["modified"] * 10**9 + entry["nanos"])


def _sync_disk(path: bytes) -> bool:
    """Syncs all of the file system that has `path`, if that is known to work."""
    if sys.platform != "linux":
        return False
    libc, about = ctypes.CDLL(None, use_errno=True), (ctypes.c_ulong * 64)()
    folder = os.open(path, os.O_RDONLY)
    try:
        if libc.fstatfs(folder, about) or about[0] not in SYNCED_AT_ONCE:
            return False
        if libc.syncfs(folder):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), path)
        return True
    finally:
        os.close(folder)


def sync(path: bytes) -> None:
    """Syncs one file or folder."""
    with _near(path) as (folder, rest):
        descriptor = os.open(rest, os.O_RDONLY, dir_fd=folder)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
