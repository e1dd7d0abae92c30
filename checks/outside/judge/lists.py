"""Checks of the `list` role.

Values are unique and answers give positions, so the only possible order of a list's operations is
known, and linearizability needs no search.
"""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator

from ..history import SERIES, History, Request


def linearizable(history: History) -> Iterator[str]:
    """All answers show one list, and nothing is ordered before what had ended when it began."""
    for role, requests in _by_role(history):
        answered = [request for request in requests if request.ok]
        values = dict(enumerate(history.final.get(role, [])))
        for request in answered:
            for index, value in _shown(request):
                if values.setdefault(index, value) != value:
                    yield f"{role}[{index}] is {values[index]}, but not in {request}"
        longest_before = _highest_before([(r.end, _length(r)) for r in answered])
        for read in (request for request in answered if request.kind == "read"):
            length, count = _length(read), len(read.answer["values"])
            if length < longest_before(read.start):
                yield f"{role} had {longest_before(read.start)} values before {read}"
            available = min(length, 1) if read.first is None else max(length - read.first, 0)
            # A reply may be cut short to fit, but not to nothing.
            if count > available or (available and not count):
                yield f"the values don't fit the length in {read}"
        sent = {request.value for request in requests if request.kind == "append"}
        began = _first_sent(requests)
        for index, value in values.items():
            if value not in sent:
                yield f"{role}[{index}] is {value}, which nobody sent there"
            elif value in began and index < longest_before(began[value]):
                yield f"{role}[{index}] was there before its value {value} was sent"


def at_most_once(history: History) -> Iterator[str]:
    """No value is at two places, however often it was retried."""
    for role, requests in _by_role(history):
        places = set(enumerate(history.final.get(role, [])))
        places.update(place for r in requests if r.ok for place in _shown(r))
        for value, count in Counter(value for _, value in places).items():
            if count > 1:
                yield f"{value} is in {role} {count} times"


def series(history: History) -> Iterator[str]:
    """A series' calls run in rising order, and 422 is for those that a higher one has passed."""
    for role, values in history.final.items():
        last: dict[str, int] = {}
        for name, number in (_in_series(value) for value in values if value.startswith(SERIES)):
            if number < last.get(name, 0):
                yield f"{name}:{number} ran in {role} after number {last[name]}"
            last[name] = number
    sent, answered = Counter[str](), Counter[str]()
    # One client makes all the calls of a series, each after the last has ended.
    for request in (r for r in history.of("append") if r.value.startswith(SERIES)):
        name, number = _in_series(request.value)
        if request.ok and number < answered[name]:
            yield f"number {answered[name]} had been answered before {request}"
        if request.status == 422 and number >= sent[name]:
            yield f"no higher number can have run before {request}"
        sent[name] = max(sent[name], number * (not request.refused))
        answered[name] = max(answered[name], number * request.ok)


def appends_kept(history: History) -> Iterator[str]:
    """Whatever any answer showed is in the final list."""
    for role, requests in _by_role(history):
        if role in history.final:
            final = set(history.final[role])
            for request in (request for request in requests if request.ok):
                if any(value not in final for _, value in _shown(request)):
                    yield f"the final {role} lacks a value of {request}"


def refused_appends(history: History) -> Iterator[str]:
    """A value that was refused each time it was sent is never seen."""
    for role, requests in _by_role(history):
        seen = set(history.final.get(role, []))
        seen.update(value for r in requests if r.ok for _, value in _shown(r))
        maybe_done = _first_sent(requests)
        for request in requests:
            if (
                request.kind == "append"
                and request.value in seen
                and request.value not in maybe_done
            ):
                yield f"it was done all the same: {request}"


def generations(history: History) -> Iterator[str]:
    """A role's generation never falls, in real time or along its list."""
    for _, requests in _by_role(history):
        answered = [(r, r.generation) for r in requests if r.ok and r.generation is not None]
        highest_before = _highest_before([(r.end, generation) for r, generation in answered])
        # A keyed retry may repeat the answer of a turn that an earlier generation took.
        fresh = [(r, generation) for r, generation in answered if not (r.keyed and r.retry)]
        for request, generation in fresh:
            if generation < highest_before(request.start):
                yield f"generation {highest_before(request.start)} had answered before {request}"
        # The gateway retries too, so an append's generation is that of its turn or a later one. A
        # read's generation is exact, and no older one may add to the list that it saw.
        reads = [(_length(r), generation) for r, generation in fresh if r.kind == "read"]
        highest_at_shorter = _highest_before(reads)
        for request, generation in answered:
            if generation < highest_at_shorter(_length(request)):
                yield f"a newer generation had seen a shorter list than {request}"


def _by_role(history: History) -> Iterator[tuple[str, list[Request]]]:
    roles: dict[str, list[Request]] = defaultdict(list)
    for request in history.of("append", "read"):
        roles[request.target].append(request)
    return iter(roles.items())


def _in_series(value: str) -> tuple[str, int]:
    name, _, number = value.rpartition(":")
    return name, int(number)


def _length(request: Request) -> int:
    """Returns the list's length just after an answered request."""
    return int(request.answer["length"] if request.kind == "read" else request.answer["index"] + 1)


def _shown(request: Request) -> list[tuple[int, str]]:
    """Returns the (index, value) pairs that an answer vouches for."""
    if request.kind == "append":
        return [(request.answer["index"], request.value)]
    first = _length(request) - 1 if request.first is None else request.first
    return list(enumerate(request.answer["values"], first))


def _first_sent(requests: list[Request]) -> dict[str, float]:
    """Returns, for each value, the start of its first append that was not refused."""
    appends = [r for r in requests if r.kind == "append" and not r.refused]
    return {r.value: r.start for r in sorted(appends, key=lambda r: -r.start)}


def _highest_before(points: Iterable[tuple[float, int]]) -> Callable[[float], int]:
    """Returns a function from x to the highest y among the points (x, y) to its left."""
    ordered = sorted(points)
    times = [time for time, _ in ordered]
    highest = list(itertools.accumulate((number for _, number in ordered), max, initial=0))
    return lambda time: highest[bisect.bisect_left(times, time)]
