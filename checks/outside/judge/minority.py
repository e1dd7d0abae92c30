"""Checks of what a minority does while it is cut off."""

from collections.abc import Iterator

from ..history import Cut, History, Request, Sighting

WINDOW_S = 3
_WRITING_ACTS = (
    "pin",
    "pinned-put",
    "drop",
    "takedown",
    "append",
    "$delete",
    "$suspend",
    "$resume",
)


def writes(history: History) -> Iterator[str]:
    """It acknowledges no write that was issued over 3 s after the cut."""
    for cut in history.cuts:
        for request in history.of("put", "append") + history.acts_of(*_WRITING_ACTS):
            if request.ok and _inside(cut, request):
                yield f"acknowledged {request.start - cut.start:.2f} s into {cut}: {request}"


def knows(history: History) -> Iterator[str]:
    """After those 3 s it claims no majority or readiness, and no role gets a new generation."""
    for cut in history.cuts:
        for sighting in history.sightings:
            claims = sighting.answer.get("majority") or sighting.answer.get("ready")
            if claims and _inside(cut, sighting):
                yield f"it claims a majority or readiness during {cut}: {sighting}"
        generations: dict[str, int | None] = {}
        for read in history.of("read"):
            if read.ok and _inside(cut, read):
                first = generations.setdefault(read.target, read.generation)
                if first != read.generation:
                    yield f"it also answered with generation {first} during {cut}: {read}"


def views(history: History) -> Iterator[str]:
    """After those 3 s it gets no new view, unless it can hear the majority and they have it too."""
    for cut in history.cuts:
        sightings = sorted(
            (s for s in history.sightings if s.subject != "health"), key=lambda s: s.start
        )
        inside = [s for s in sightings if _inside(cut, s)]
        had = max({s.peer: s.answer["view"] for s in reversed(inside)}.values(), default=0)
        # A peer that restarts reports version 0 until it has read the view that it had before.
        before = (s for s in sightings if s.peer in cut.minority and s.end < cut.start + WINDOW_S)
        had = max([had, *(s.answer["view"] for s in before)])
        theirs = [s for s in sightings if s.peer not in cut.minority and s.end < cut.end]
        majority = {s.peer for s in theirs if s.start > cut.start + WINDOW_S}
        # Each view needs a voter of the other side who has the one before it. So however early in
        # the cut it came, a view is at most one ahead of what all those peers say next.
        roster = {s.peer for s in theirs if s.start > cut.start - WINDOW_S}
        after = {s.peer: s.answer["view"] for s in reversed(theirs) if s.start > cut.start}
        if not cut.hears and roster and after.keys() == roster:
            had = min(had, max(after.values()) + 1)
        for sighting in inside:
            newest = had
            if cut.hears and sighting.answer["view"] > had:
                # A view that it heard is in the very next answer of whoever sent it.
                then = {
                    s.peer: s.answer["view"] for s in reversed(theirs) if s.start > sighting.end
                }
                if not then or then.keys() < majority:
                    continue
                newest = max(then.values())
            if sighting.answer["view"] > newest:
                yield f"a view of its own during {cut}: {sighting}"


def _inside(cut: Cut, asked: Request | Sighting) -> bool:
    return asked.peer in cut.minority and cut.start + WINDOW_S < asked.start and asked.end < cut.end
