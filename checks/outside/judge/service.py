"""Checks that the fabric answers, and in the documented way."""

import itertools
from collections.abc import Iterator
from dataclasses import replace

from ..history import BROKEN, HUNG, SERIES, UNSENT, History

# A gateway gives up after 10 s. The rest is for carrying the request and its answer.
_DEADLINE_S = 12


def owed(history: History) -> Iterator[str]:
    """Each request succeeds that was made when some promise says that it must."""
    for request in history.requests:
        if request.owed and not request.ok:
            yield f"{request.owed}: {request}"


def unnoticed(history: History) -> Iterator[str]:
    """While the faults are those that the fabric must hide, it fails no request."""
    failed = [request for request in history.requests if request.status in (503, 504)]
    for spell in history.spells:
        for request in failed:
            if spell.covers(request):
                yield f"{request.start - spell.start:.2f} s after {spell.why}: {request}"


def answers(history: History) -> Iterator[str]:
    """No request hangs, errors are as documented, and calls have a generation."""
    for request in history.requests:
        errors = [503, 504, request.doom, *[404] * (request.kind == "get")]
        errors += [422] * request.value.startswith(SERIES)
        if request.status == HUNG:
            # The client gave up while its own gateway was still starved.
            if not any(f.covers(replace(request, start=request.end)) for f in history.famines):
                yield f"no answer: {request}"
        elif request.ok:
            if request.kind in ("append", "read") and request.generation is None:
                yield f"no generation: {request}"
        elif request.status not in (UNSENT, BROKEN):
            documented = request.status in errors and request.answer.get("cause")
            if not documented or (request.status == 503 and not request.retry_after):
                yield f"not a documented answer: {request}"


def deadline(history: History) -> Iterator[str]:
    """A gateway that runs gives a request up in time. A file is many requests.

    A chunk's time runs from when it last moved, which can't be seen here. So one that did arrive
    may have taken longer.
    """
    for request in history.requests:
        has_moved = request.file or (request.kind in ("put", "get") and request.ok)
        if request.end - request.start > _DEADLINE_S and request.status > 0 and not has_moved:
            # A paused or starved gateway can't, so only the time counts in which it was answering.
            awake = sorted(
                seen.end
                for seen in history.sightings
                if seen.peer == request.peer and request.start < seen.start < seen.end < request.end
            )
            if sum(b - a for a, b in itertools.pairwise(awake) if b - a < 1) > _DEADLINE_S:
                yield f"it took {request.end - request.start:.1f} s: {request}"


def guards(history: History) -> Iterator[str]:
    """A reused key, a retired token and an order to a minority are turned down."""
    return iter(history.let_through)


def crashes(history: History) -> Iterator[str]:
    """No peer ends by itself, and an orderly stop ends with code 0."""
    return iter(history.crashes)
