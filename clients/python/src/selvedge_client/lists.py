"""A file's lists of chunks, whose hashes tie each of its bytes to its name."""

from dataclasses import dataclass
from typing import Self

from blake3 import blake3

PART_BYTES = 1 << 20
LIST_PARTS = 1 << 14
_MAGIC = b"selvedge file 1\n"
_DEPTHS = 4
_HASH_BYTES = 32
# In a varint's byte, this bit says that another byte follows.
_MORE = 0x80


@dataclass(frozen=True)
class Part:
    """A chunk, and how many of the file's bytes it covers."""

    name: str
    size: int


@dataclass(frozen=True)
class ChunkList:
    """At depth 0 the parts are the file's bytes. Otherwise each is a list, one less deep."""

    depth: int
    parts: list[Part]

    @property
    def size(self) -> int:
        """How many of the file's bytes it covers."""
        return sum(part.size for part in self.parts)

    @classmethod
    def decode(cls, chunk: bytes) -> Self | None:
        """The list that `chunk` is, if it is one."""
        if not chunk.startswith(_MAGIC):
            return None
        try:
            depth, parts = chunk[len(_MAGIC)], []
            count, at = _read_varint(chunk, len(_MAGIC) + 1)
            for _ in range(count):
                size, end = _read_varint(chunk, at + _HASH_BYTES)
                parts.append(Part(chunk[at : at + _HASH_BYTES].hex(), size))
                at = end
        except IndexError:
            return None
        return cls(depth, parts) if depth < _DEPTHS and all(it.size for it in parts) else None

    def as_part(self) -> Part:
        """How a deeper list names it."""
        rows = b"".join(bytes.fromhex(part.name) + _varint(part.size) for part in self.parts)
        chunk = _MAGIC + bytes([self.depth]) + _varint(len(self.parts)) + rows
        return Part(blake3(chunk).hexdigest(), self.size)


def name_of(parts: list[Part], depth: int = 0) -> str:
    """The name that the fabric gives to the file with these parts."""
    if len(parts) <= LIST_PARTS:
        return ChunkList(depth, parts).as_part().name
    starts = range(0, len(parts), LIST_PARTS)
    lists = [ChunkList(depth, parts[at : at + LIST_PARTS]).as_part() for at in starts]
    return name_of(lists, depth + 1)


def _read_varint(data: bytes, start: int) -> tuple[int, int]:
    """The number of up to 64 bits at `start`, and where it ends."""
    number = 0
    for index in range(10):
        byte = data[start + index]
        number |= (byte & ~_MORE) << 7 * index
        if byte < _MORE:
            return number, start + index + 1
    raise IndexError(start)


def _varint(number: int) -> bytes:
    if number < _MORE:
        return bytes([number])
    return bytes([number % _MORE | _MORE]) + _varint(number >> 7)
