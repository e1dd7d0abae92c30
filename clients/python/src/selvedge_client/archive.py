"""A tree as a tar archive, from which a gateway builds a version."""

import os
import stat
import tarfile
import time
from collections.abc import Callable, Iterator, Mapping
from functools import cache, partial

from blake3 import blake3

from .transport import BLOCK_BYTES

Tree = str | os.PathLike[str] | Mapping[str, bytes]
# A gateway that is short of memory ends a body that has been silent for twice as long.
LONGEST_SILENCE_S = 1.0

# How often a folder that keeps changing is listed, and how often one that only grows.
LISTINGS = 32
GROWING = 8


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
        """Its size is not known, so its answer is waited for as that to a large body is."""
        return 1 << 30

    def __iter__(self) -> Iterator[bytes]:
        self.files = self.size = 0
        tree, block = self._tree, bytearray()
        try:
            for piece in (
                self._given(tree) if isinstance(tree, Mapping) else self._folder(None, tree, "")
            ):
                block += piece
                if len(block) >= BLOCK_BYTES:
                    yield bytes(block)
                    block.clear()
        except OSError as error:
            raise UnreadableError(error) from error
        yield bytes(block) + bytes(2 * tarfile.BLOCKSIZE)

    def _given(self, files: Mapping[str, bytes]) -> Iterator[bytes]:
        for path in sorted(files, key=os.fsencode):
            if "\0" in path:
                raise ValueError(f"no file system allows the name {path!r}")
            info, data = tarfile.TarInfo(path), bytes(memoryview(files[path]))
            info.size = len(data)
            yield _header(info)
            yield from (data[at : at + BLOCK_BYTES] for at in range(0, len(data), BLOCK_BYTES))
            yield self._end_file(info.size)

    def _folder(self, at: int | None, name: str | os.PathLike[str], above: str) -> Iterator[bytes]:
        """Reads through the open folder, since its path may come to lead to another."""
        flags = os.O_RDONLY | os.O_DIRECTORY | (0 if at is None else os.O_NOFOLLOW)
        folder, path = os.open(name, flags, dir_fd=at), above or os.fspath(name)
        try:
            names = _settled(path, lambda: (set(os.listdir(folder)), _stamp(os.fstat(folder))))
            for inner in sorted(names, key=os.fsencode):
                yield from self._entry(folder, inner, above + inner)
            # Whoever has replaced it may have been emptying it, at any depth.
            own = os.fstat(folder)
            # `.` still leads to a removed folder. Some disks count no links of any folder.
            is_removed = at is None and not own.st_nlink and not names
            if is_removed or not os.path.samestat(own, os.stat(name, dir_fd=at)):
                raise _changed(path)
        finally:
            os.close(folder)

    def _entry(self, folder: int, name: str, path: str) -> Iterator[bytes]:
        info, found = tarfile.TarInfo(path), os.lstat(name, dir_fd=folder)
        yield _time(found.st_mtime_ns)
        if stat.S_ISDIR(found.st_mode):
            info.type = tarfile.DIRTYPE
            yield _header(info)
            yield from self._folder(folder, name, f"{path}/")
        elif stat.S_ISLNK(found.st_mode):
            info.type, info.linkname = tarfile.SYMTYPE, os.readlink(name, dir_fd=folder)
            yield _header(info)
        elif stat.S_ISREG(found.st_mode):
            info.mode, info.size = found.st_mode, found.st_size
            yield _header(info)
            yield from _read(folder, path, found, self._end_file(info.size))
        else:
            raise OSError(f"{path!r} is not a file, a folder or a symbolic link")

    def _end_file(self, size: int) -> bytes:
        self.files += 1
        self.size += size
        return bytes(-size % tarfile.BLOCKSIZE)


def _header(info: tarfile.TarInfo) -> bytes:
    """GNU's format, since a gateway can't read a line break in a pax record."""
    return info.tobuf(tarfile.GNU_FORMAT, "utf-8", "surrogateescape")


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


def _stamp(found: os.stat_result) -> tuple[int, ...]:
    return found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns


def _changed(path: str) -> OSError:
    return OSError(f"{path!r} changed while it was read")


def _settled(path: str, look: Callable[[], tuple[set[str], object]]) -> set[str]:
    """A folder's names, once two looks agree on them and on its stamp, or several only add some.

    A listing can miss a name that is replaced meanwhile.
    """
    last = look()
    since, least = 0, len(last[0])
    for count in range(1, LISTINGS):
        before, last = last, look()
        if not before[0] <= last[0]:
            since, least = count, len(last[0])
        elif before == last or (count - since >= GROWING and len(last[0]) > least):
            return last[0]
    raise _changed(path)


def _read(folder: int, path: str, found: os.stat_result, padding: bytes) -> Iterator[bytes]:
    """Reads it twice, since writes through a memory map move no time."""
    opener = partial(os.open, dir_fd=folder)
    with open(os.path.basename(path), "rb", buffering=0, opener=opener) as file:
        left, first, second = found.st_size, blake3(), blake3()
        while left and (block := file.read(min(left, BLOCK_BYTES))):
            left -= len(block)
            first.update(block)
            yield block
        yield padding
        file.seek(0)
        sent = time.monotonic()
        while file.tell() <= found.st_size and (block := file.read(BLOCK_BYTES)):
            second.update(block)
            if time.monotonic() - sent >= LONGEST_SILENCE_S:
                yield _filler()
                sent = time.monotonic()
        is_steady = first.digest() == second.digest()
        if left or not is_steady or _stamp(os.fstat(file.fileno())) != _stamp(found):
            raise _changed(path)
