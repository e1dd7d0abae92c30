"""Idempotency keys that cost a role one entry for many calls."""

import json
import os
import time
import uuid
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from .errors import RequestError

# A role remembers a series for a day from its first call, so it is left long before that.
SERIES_SECONDS = 600
SERIES = "selvedge-series:"


@dataclass
class _Series:
    name: str = field(default_factory=lambda: uuid.uuid4().hex)
    calls: int = 0
    began: float = field(default_factory=time.time)
    process: int = field(default_factory=os.getpid)

    def is_usable(self) -> bool:
        # After a fork, parent and child would count the same numbers.
        return self.process == os.getpid() and 0 <= time.time() - self.began < SERIES_SECONDS


class Keys:
    """Series of keys, each of which has one call under way at most. Threads may share it."""

    def __init__(self) -> None:
        self._idle: deque[_Series] = deque()

    @contextmanager
    def next(self) -> Iterator[str]:
        """The key of one call. Its series goes on only if the call gets a final answer."""
        series = self._take()
        series.calls += 1
        try:
            yield f"{SERIES}{series.name}:{series.calls}"
        except RequestError:
            self._idle.append(series)
            raise
        self._idle.append(series)

    def _take(self) -> _Series:
        try:
            while not (series := self._idle.pop()).is_usable():
                pass
        except IndexError:
            return _Series()
        return series


def header_of(key: str) -> str:
    """The key as `Idempotency-Key` carries it. HTTP would strip a bare key's outer spaces."""
    if not (key.isascii() and key.isprintable()):
        raise ValueError(f"an idempotency key is printable ASCII, and {key!r} is not")
    if key == key.strip() and not key.startswith('"'):
        return key
    return json.dumps(key)
