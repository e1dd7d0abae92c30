"""Checks that the fabric answers, and in the documented way."""

from collections.abc import Iterator

from ..history import BROKEN, HUNG, UNSENT, History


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
            inside = spell.start < request.start and request.end < spell.end
            if inside and request.peer in spell.gateways:
                yield f"{request.start - spell.start:.2f} s after {spell.why}: {request}"


def answers(history: History) -> Iterator[str]:
    """No request hangs, errors are as documented, and calls have a generation."""
    for request in history.requests:
        errors = (404, 503, 504) if request.kind == "get" else (503, 504)
        if request.status == HUNG:
            yield f"no answer: {request}"
        elif request.ok:
            if request.kind in ("append", "read") and request.generation is None:
                yield f"no generation: {request}"
        elif request.status not in (UNSENT, BROKEN):
            documented = request.status in errors and request.answer.get("cause")
            if not documented:
                yield f"not a documented answer: {request}"


def crashes(history: History) -> Iterator[str]:
    """No peer ends by itself, and an orderly stop ends with code 0."""
    return iter(history.crashes)
