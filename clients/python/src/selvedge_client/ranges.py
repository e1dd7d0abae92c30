"""A range of a dataset's file, read as whole parts so that each can be checked against its hash."""

from collections.abc import Iterator
from typing import Any

from blake3 import blake3

from .errors import WrongAnswerError
from .files import FetchList, walk
from .lists import ChunkList, Part

# Parts that follow each other, each with its place in the file.
Run = list[tuple[Part, int]]


def runs(fetch: FetchList, file: dict[str, Any], wanted: range, most_bytes: int) -> Iterator[Run]:
    """The parts that have the `wanted` bytes of a `file`, which is as `?parts` describes it."""
    root: ChunkList | None = ChunkList(0, [Part(file["hash"], file["bytes"])])
    if file["list"]:
        root = ChunkList.decode(fetch(file["list"], 0))
    if root is None or root.size != file["bytes"]:
        raise WrongAnswerError(f"chunk {file['list']} is not the file's list")
    run: Run = []
    for part, offset in walk(fetch, root, 0, wanted):
        if run and offset + part.size - run[0][1] > most_bytes:
            yield run
            run = []
        run.append((part, offset))
    if run:
        yield run


def span(run: Run) -> range:
    """The bytes that `run` covers."""
    return range(run[0][1], run[-1][1] + run[-1][0].size)


def checked(run: Run, data: bytes, wanted: range) -> bytes:
    """Those of the `wanted` bytes that are in `data`, which must be all of `run`."""
    start = span(run).start
    for part, offset in run:
        if blake3(data[offset - start : offset - start + part.size]).hexdigest() != part.name:
            raise WrongAnswerError(f"the bytes at {offset} don't have the hash {part.name}")
    return data[max(wanted.start - start, 0) : wanted.stop - start]
