"""Checks of what is deleted: pins, chunks that are taken down, and roles."""

import bisect
import heapq
import math
from collections import defaultdict
from collections.abc import Iterator

from ..history import History, Request

_FETCHES = ("fetch", "fetch-cached")
_STEPS = ("append", "$delete", "$suspend", "$resume")


def pins_kept(history: History) -> Iterator[str]:
    """No chunk with a live pin is freed, and nothing is gone that nobody deleted."""
    yield from history.deletions
    dropped, taken = _first_tried(history, "drop"), _first_tried(history, "takedown")
    puts = _by_target(history, "pinned-put")
    for put in history.acts_of("pinned-put"):
        if put.status == 410 and put.end < min(dropped[put.pin], taken[put.target]):
            yield f"nobody had deleted its pin or its chunk: {put}"
    for get in history.acts_of(*_FETCHES):
        sent = puts[get.target]
        pinned = any(put.ok and put.end < get.start and get.end < dropped[put.pin] for put in sent)
        if get.ok and get.value not in (put.value for put in sent if not put.refused):
            yield f"nobody stored these bytes under this hash: {get}"
        elif get.end < taken[get.target] and (get.status == 410 or (get.status == 404 and pinned)):
            yield f"it had a live pin or was not taken down: {get}"
        elif get.owed == "kept" and not get.ok:
            yield f"it can't be read back: {get}"


def deletions_hold(history: History) -> Iterator[str]:
    """A drop or a takedown binds its gateway at once and all in the end. No id is used twice."""
    yield from history.undeleted
    for act in history.acts:
        if act.owed == "gone" and act.ok:
            yield f"this gateway had just acknowledged its deletion: {act}"
    names: dict[int, str] = {}
    for made in history.acts_of("pin"):
        if made.ok and names.setdefault(made.answer["id"], made.target) != made.target:
            yield f"{names[made.answer['id']]} had the same id: {made}"


def fates(history: History) -> dict[str, int]:
    """Returns the status that each pinned chunk must end with, where the history settles it."""
    dropped, taken = _first_tried(history, "drop"), _first_tried(history, "takedown")
    done = {act.target for act in history.acts_of("drop", "takedown") if act.ok}
    due = {}
    for name, puts in _by_target(history, "pinned-put").items():
        if name in done:
            due[name] = 410
        elif not name or taken[name] < math.inf:
            continue
        elif any(put.ok and dropped[put.pin] == math.inf for put in puts):
            due[name] = 200
        elif all(put.pin in done or put.refused for put in puts):
            due[name] = 404
    return due


def role_lifetimes(history: History) -> Iterator[str]:
    """A role shows what its steps leave, each run once, and answers nothing while suspended."""
    reads = _by_target(history, "read")
    for role, tries in _by_target(history, *_STEPS).items():
        by_key: dict[str, list[Request]] = defaultdict(list)
        for request in tries:
            by_key[request.value].append(request)
        # A key ends with its step's number. A step is answered before the next is insisted on.
        steps = sorted(by_key.values(), key=lambda same: int(same[0].value.rpartition("-")[2]))
        values: list[str] = []
        states: list[list[str] | None] = [values]
        begun, ended = [-math.inf], [-math.inf]
        for same in steps:
            method, key = same[0].kind, same[0].value
            begun.append(max(begun[-1], min(request.start for request in same)))
            ended.append(min((request.end for request in same if request.ok), default=math.inf))
            if ended[-1] < begun[-1] or (method == "append" and states[-1] is None):
                if ended[-1] < math.inf:
                    yield f"it ran while the role was suspended: {same[0]}"
                begun[-1] = math.inf
            for request in same:
                if request.ok and method == "append" and request.answer["index"] != len(values):
                    yield f"{role} had {values} before {request}"
            values = {"append": [*values, key], "$delete": []}.get(method, values)
            states.append(None if method == "$suspend" else values)
        yield from _misreads(reads[role], states, begun, ended)


def _misreads(
    reads: list[Request], states: list[list[str] | None], begun: list[float], ended: list[float]
) -> Iterator[str]:
    """Gives each read the earliest state that it can have seen."""
    floor, seen = 0, [(end, n) for n, end in enumerate(ended)]
    heapq.heapify(seen)
    for read in sorted((read for read in reads if read.ok), key=lambda read: read.start):
        while seen and seen[0][0] < read.start:
            floor = max(floor, heapq.heappop(seen)[1])
        possible = range(floor, bisect.bisect(begun, read.end))
        match = next((n for n in possible if states[n] == read.answer["values"]), None)
        if match is None:
            yield f"it had one of {[states[n] for n in possible]}, None if suspended: {read}"
        else:
            heapq.heappush(seen, (read.end, match))


def _by_target(history: History, *kinds: str) -> dict[str, list[Request]]:
    acts: dict[str, list[Request]] = defaultdict(list)
    for act in history.acts_of(*kinds):
        acts[act.target].append(act)
    return acts


def _first_tried(history: History, kind: str) -> dict[str, float]:
    """Returns from when each pin or chunk may have been deleted."""
    first: dict[str, float] = defaultdict(lambda: math.inf)
    for act in history.acts_of(kind):
        if not act.refused:
            first[act.target] = min(first[act.target], act.start)
    return first
