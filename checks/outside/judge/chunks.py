"""Checks of chunks."""

from collections.abc import Iterator

from ..history import History


def chunk_bytes(history: History) -> Iterator[str]:
    """A chunk is named by its BLAKE3, and a read gives exactly the bytes that were sent."""
    sent = {}
    for put in history.of("put"):
        sent[put.target] = put.value
        if put.ok and put.answer.get("hash") != put.target:
            yield f"the hash is wrong in {put}"
    for get in history.of("get"):
        if get.ok and sent.get(get.target) != get.value:
            yield f"nobody stored these bytes under this hash: {get}"


def chunks_kept(history: History) -> Iterator[str]:
    """No read that began after a chunk was acknowledged says that it is absent."""
    puts = sorted(history.of("put"), key=lambda put: -put.end)
    acknowledged = {put.target: put for put in puts if put.ok}
    for get in history.of("get"):
        put = acknowledged.get(get.target)
        if get.status == 404 and put and put.end < get.start:
            yield f"{get} came after {put}"


def refused_chunks(history: History) -> Iterator[str]:
    """A chunk that was refused each time it was sent is never served."""
    puts = history.of("put")
    refused = {put.target for put in puts} - {put.target for put in puts if not put.refused}
    for get in history.of("get"):
        if get.ok and get.target in refused:
            yield f"it was refused, and stored all the same: {get}"
