"""A tree as a tar archive, from which a gateway builds a version."""

import io
import os
import stat
import tarfile
import time
from collections.abc import Generator, Iterator, Mapping
from functools import cache

from blake3 import blake3

from .looks import MAX_DEPTH, SECRETS, Look, entered, names, stamp
from .transport import BLOCK_BYTES

Tree = str | os.PathLike[str] | Mapping[str, bytes]
# An archive's bytes. `None` comes between two entries, while there is nothing to send.
Pieces = Iterator[bytes | None]
# How a name's bytes are given as text, whatever the locale.
TEXT = ("utf-8", "surrogateescape")
# A gateway that is short of memory ends a body that has been silent for twice as long.
LONGEST_SILENCE_S = 1.0

# By default, Linux breaks a lease 45 s after another has asked for its file.
LEASE_WAIT_S = 60
LEASE_PAUSE_S = 0.01


class ChangedError(OSError):
    """The tree has changed while it was read, so another reading may succeed."""

    def __init__(self, path: bytes) -> None:
        super().__init__(
            f"{_shown(path)} changed while it was read;"
            " the tree never stood still, so pause its writers or publish a snapshot"
        )


class UnreadableError(Exception):
    """Carries a local `OSError` through urllib3, which would take it for the network's."""

    def __init__(self, error: OSError) -> None:
        super().__init__(error)
        self.error = error


class Archive:
    """A folder, or files' bytes by their paths. It is read anew each time that it is sent."""

    def __init__(self, tree: Tree) -> None:
        self._tree = tree
        self.files = self.size = 0

    def __len__(self) -> int:
        """Its size is not known, so a gateway that is there gets as long as for a large body."""
        return 1 << 30

    def __iter__(self) -> Iterator[bytes]:
        self.files = self.size = 0
        tree, block, sent = self._tree, bytearray(), time.monotonic()
        try:
            for piece in self._given(tree) if isinstance(tree, Mapping) else self._root(tree):
                if piece is not None:
                    block += piece
                elif time.monotonic() - sent >= LONGEST_SILENCE_S:
                    block += _filler()
                if len(block) >= BLOCK_BYTES:
                    yield bytes(block)
                    block.clear()
                    sent = time.monotonic()
        except OSError as error:
            raise UnreadableError(error) from error
        yield bytes(block) + bytes(2 * tarfile.BLOCKSIZE)

    def _given(self, files: Mapping[str, bytes]) -> Iterator[bytes]:
        for path in sorted(files, key=lambda it: it.encode(*TEXT)):
            if "\0" in path:
                raise ValueError(f"no file system allows the name {path!r}")
            info, data = tarfile.TarInfo(path), bytes(memoryview(files[path]))
            info.size = len(data)
            yield _header(info)
            yield from (data[at : at + BLOCK_BYTES] for at in range(0, len(data), BLOCK_BYTES))
            yield self._end_file(info.size)

    def _root(self, path: str | os.PathLike[str]) -> Pieces:
        """The archive gets its end only if the looks before and after the reading agree."""
        given = os.fsencode(path)
        absolute = given if os.path.isabs(given) else os.path.join(os.getcwdb(), given)
        with entered(None, given) as root:
            first, last, failure = Look(), Look(), None
            yield from first.take(root)
            if first.own:
                raise _objection(os.path.join(given, first.own))
            yield from first.let_the_clock_tick()
            try:
                yield from self._folder(root, b"")
            except OSError as error:
                failure = error
            # A failure may have come inside an entry, where no filler belongs.
            yield from (step for step in last.take(root) if not failure)
            _check_in_place(root, absolute, given)
        if not last.agrees_with(first):
            raise ChangedError(os.path.join(given, last.newest)) from failure
        if failure:
            raise failure

    def _folder(self, folder: int, above: bytes) -> Pieces:
        """Reads through the open folder, since its path may come to lead to another."""
        if above.count(b"/") > MAX_DEPTH:
            start = _shown(above[:MAX_DEPTH])
            raise OSError(f"folders nest more than {MAX_DEPTH} deep under {start}")
        for name in names(folder):
            path, found = above + name, os.lstat(name, dir_fd=folder)
            info = tarfile.TarInfo(path.decode(*TEXT))
            if stat.S_ISDIR(found.st_mode):
                info.type = tarfile.DIRTYPE
                yield _time(found.st_mtime_ns) + _header(info)
                with entered(folder, name) as inner:
                    yield from self._folder(inner, path + b"/")
            elif stat.S_ISLNK(found.st_mode):
                info.type = tarfile.SYMTYPE
                info.linkname = os.readlink(name, dir_fd=folder).decode(*TEXT)
                yield _time(found.st_mtime_ns) + _header(info)
            elif stat.S_ISREG(found.st_mode):
                info.mode, info.size = found.st_mode, found.st_size
                with open((yield from _open(folder, name)), "rb", buffering=0) as file:
                    yield _time(found.st_mtime_ns) + _header(info)
                    yield from _read(file, path, found, self._end_file(info.size))
            else:
                raise OSError(f"{_shown(path)} is not a file, a folder or a symbolic link")

    def _end_file(self, size: int) -> bytes:
        self.files += 1
        self.size += size
        return bytes(-size % tarfile.BLOCKSIZE)


def _header(info: tarfile.TarInfo) -> bytes:
    """GNU's format, which takes any bytes for a name."""
    return info.tobuf(tarfile.GNU_FORMAT, *TEXT)


def _time(nanos: int) -> bytes:
    """A pax header with the next entry's exact time, in a record that fills one block."""
    seconds, fraction = divmod(abs(nanos), 10**9)
    record = f"512 mtime={'-' * (nanos < 0)}{seconds}.{fraction:09}"
    return _pax_header() + f"{record:0<511}\n".encode()


@cache
def _pax_header() -> bytes:
    info = tarfile.TarInfo("time")
    info.type, info.size = tarfile.XHDTYPE, tarfile.BLOCKSIZE
    return _header(info)


@cache
def _filler() -> bytes:
    """A block of headers that say nothing."""
    info = tarfile.TarInfo("filler")
    info.type = tarfile.XGLTYPE
    return _header(info) * (BLOCK_BYTES // tarfile.BLOCKSIZE)


def _shown(path: bytes) -> str:
    return repr(os.fsdecode(path))


def _objection(path: bytes) -> OSError:
    return OSError(
        f"won't publish {_shown(path)}: it is a peer's own or has a fabric's credentials;"
        " publish a folder that has only your data"
    )


def _check_in_place(root: int, absolute: bytes, given: bytes) -> None:
    """Whoever has removed or replaced the root may have emptied it, and `.` still leads to it."""
    own = os.fstat(root)
    try:
        found = os.stat(absolute)
    except PermissionError:
        # A user may work under a folder that is closed to them.
        found = os.stat(given)
    # Links in /proc lead to removed folders too. Some disks count no links of any folder.
    if not os.path.samestat(own, found) or not (own.st_nlink or names(root)):
        raise OSError(f"{_shown(given)} changed while it was read")


def _open(folder: int, name: bytes) -> Generator[None, None, int]:
    """It waits for the holder of a lease, but not if a pipe has taken the file's place."""
    deadline = time.monotonic() + LEASE_WAIT_S
    while True:
        try:
            return os.open(name, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK, dir_fd=folder)
        except BlockingIOError:
            if time.monotonic() >= deadline:
                raise
        time.sleep(LEASE_PAUSE_S)
        yield


def _read(file: io.FileIO, path: bytes, found: os.stat_result, padding: bytes) -> Pieces:
    """Reads it twice, since writes through a memory map move no time."""
    left, first, second = found.st_size, blake3(), blake3()
    while left and (block := file.read(min(left, BLOCK_BYTES))):
        if left == found.st_size and block.startswith(SECRETS):
            raise _objection(path)
        left -= len(block)
        first.update(block)
        yield block
    yield padding
    file.seek(0)
    while file.tell() <= found.st_size and (block := file.read(BLOCK_BYTES)):
        second.update(block)
        yield None
    is_steady = first.digest() == second.digest()
    if left or not is_steady or stamp(os.fstat(file.fileno())) != stamp(found):
        raise OSError(f"{_shown(path)} changed while it was read")
