"""Checks that the fabric answers, and in the documented way."""

import itertools
from collections.abc import Iterator
from dataclasses import replace

from ..history import BROKEN, HUNG, SERIES, UNSENT, History

# A gateway gives up after 10 s. The rest is for carrying the request and its answer.
_DEADLINE_S = 12
# A file's part may be tried again for this long.
_RETRIES_S = 2
# No line here is so slow that a body of this size moves for seconds.
_SMALL_BYTES = 65536
_ERRORS = {"get": [404], "fetch": [404, 410], "fetch-cached": [404, 410], "pinned-put": [410]}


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
    for request in history.requests + history.acts:
        errors = [503, 504, request.doom, *_ERRORS.get(request.kind, [])]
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
    """A gateway that runs gives a request up in time.

    A chunk's time runs from when it last moved, which can't be seen here. So a large one that did
    arrive may have taken longer. A file is many requests, and only a download that fails shows when
    the last of them began.
    """
    for request in history.requests + history.acts:
        since, limit = request.start, _DEADLINE_S
        if not request.file:
            is_large = request.kind in ("put", "get") and request.size > _SMALL_BYTES
            is_judged = request.status > 0 and not (is_large and request.ok)
        else:
            is_judged, limit = request.kind == "get" and not request.ok, limit + _RETRIES_S
            since = request.heard if request.status < 0 and request.heard else since
        if is_judged and request.end - since > limit:
            # A paused or starved gateway can't, so only the time counts in which it was answering.
            awake = sorted(
                seen.end
                for seen in history.sightings
                if seen.peer == request.peer and since < seen.start < seen.end < request.end
            )
            if sum(b - a for a, b in itertools.pairwise(awake) if b - a < 1) > limit:
                yield f"it took {request.end - since:.1f} s: {request}"


def delays(history: History) -> Iterator[str]:
    """A dead machine is found quickly, reads wait for no owner, and a slow body is waited for."""
    return iter(history.delays)


def guards(history: History) -> Iterator[str]:
    """A reused key, a retired token and an order to a minority are turned down."""
    return iter(history.let_through)


def budgets(history: History) -> Iterator[str]:
    """Sizes, memory and a method's time are kept to, and a refusal names the one that ran out."""
    return iter(history.overruns)


def manual(history: History) -> Iterator[str]:
    """What an aimed episode asks for is as the manual says."""
    return iter(history.surprises)


def crashes(history: History) -> Iterator[str]:
    """No peer ends by itself, and an orderly stop ends with code 0."""
    return iter(history.crashes)
