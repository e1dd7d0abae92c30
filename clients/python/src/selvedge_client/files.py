"""Files in both directions, checked against their names."""

import io
import os
import stat
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from http import HTTPStatus
from typing import IO

from blake3 import blake3

from .archive import UnreadableError
from .errors import RequestError
from .lists import PART_BYTES, ChunkList, Part, name_of
from .transport import BLOCK_BYTES

# The most parts that are read at once.
WINDOW = 8

# Gives the chunk with a hash, checked against it.
Fetch = Callable[[str], bytes]
# The same for a file's list, which is told by its place in the file too.
FetchList = Callable[[str, int], bytes]


class Upload:
    """The rest of a seekable file. It can be sent again, and works out its name as it goes."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file, self._start = file, file.tell()
        # This also writes out what the caller has left in the file's buffer.
        self._size = file.seek(0, os.SEEK_END) - self._start
        # Known once the last attempt has sent all of it.
        self.name: str | None = None

    def __len__(self) -> int:
        return max(self._size, 0)

    def __iter__(self) -> Iterator[bytes]:
        try:
            yield from self._blocks()
        except OSError as error:
            raise UnreadableError(error) from error

    def rewind(self) -> None:
        """Puts the file's position back."""
        self._file.seek(self._start)

    def _stamp(self) -> tuple[int, int] | None:
        """The size of a regular file on a disk, and the time of its last write."""
        if not isinstance(raw := getattr(self._file, "raw", self._file), io.FileIO):
            return None
        found = os.fstat(raw.fileno())
        return (found.st_size, found.st_mtime_ns) if stat.S_ISREG(found.st_mode) else None

    def _blocks(self) -> Iterator[bytes]:
        self.name, before = None, self._stamp()
        self.rewind()
        parts: list[Part] = []
        while not parts or parts[-1].size == PART_BYTES:
            hasher, size = blake3(), 0
            while size < PART_BYTES and (
                block := self._file.read(min(BLOCK_BYTES, PART_BYTES - size))
            ):
                hasher.update(block)
                size += len(block)
                yield block
            parts.append(Part(hasher.hexdigest(), size))
        if self._stamp() != before:
            raise OSError("the file changed while it was read")
        self.name = name_of([part for part in parts if part.size])


def download(fetch: Fetch, name: str, start: int, stop: int | None) -> Iterator[bytes]:
    """Yields the bytes from `start` up to `stop`, or to the file's end if that comes first."""
    root = ChunkList.decode(fetch(name))
    if root is None:
        raise RequestError(
            HTTPStatus.BAD_REQUEST, "invalid", "the chunk is not a file's chunk list"
        )
    end = root.size if stop is None else stop

    def read(part: Part, offset: int) -> bytes:
        if len(chunk := fetch(part.name)) != part.size:
            raise _malformed(part)
        return chunk[max(start - offset, 0) : end - offset]

    pool = ThreadPoolExecutor(WINDOW)
    ahead: deque[Future[bytes]] = deque()
    try:
        # The window opens as parts arrive, so that a slow line gives its first bytes soon.
        window = 2
        for part, offset in walk(lambda it, _: fetch(it), root, 0, range(start, end)):
            ahead.append(pool.submit(read, part, offset))
            if len(ahead) >= window:
                yield ahead.popleft().result()
                window = min(window + 1, WINDOW)
        while ahead:
            yield ahead.popleft().result()
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def walk(
    fetch: FetchList, root: ChunkList, offset: int, wanted: range
) -> Iterator[tuple[Part, int]]:
    """The parts that have any of the `wanted` bytes, each with its place in the file."""
    for part in root.parts:
        if max(offset, wanted.start) < min(offset + part.size, wanted.stop):
            if root.depth == 0:
                yield part, offset
            else:
                inner = ChunkList.decode(fetch(part.name, offset))
                if inner is None or (inner.depth, inner.size) != (root.depth - 1, part.size):
                    raise _malformed(part)
                yield from walk(fetch, inner, offset, wanted)
        offset += part.size


def _malformed(part: Part) -> RequestError:
    cause = f"the file is malformed: chunk {part.name} is not what its list says"
    return RequestError(HTTPStatus.BAD_REQUEST, "invalid", cause)
