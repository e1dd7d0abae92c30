"""Checks of views, placement and recovery."""

import itertools
from collections.abc import Iterator

from ..history import History, Spell, Survey
from .minority import WINDOW_S

ONE_VIEW_S = 30
RECOVERY_S = 60


def one_placement(history: History) -> Iterator[str]:
    """One view version has one placement, with three distinct holders that include the owner.

    In a view whose roster has one peer, that is the only holder.
    """
    statuses = (it.answer for it in history.sightings if it.subject == "status")
    of_one = {status["view"] for status in statuses if status.get("peers") == 1}
    known: dict[tuple[str, int], list[object]] = {}
    for sighting in history.sightings:
        answer = sighting.answer
        # A peer that has no view yet reports version 0.
        if not answer["view"] or sighting.subject == "health":
            continue
        placement = [answer.get(key) for key in ("placement_digest", "owner", "holders")]
        first = known.setdefault((sighting.subject, answer["view"]), placement)
        if first != placement:
            yield f"another answer for this view was {first}: {sighting}"
        if sighting.subject != "status":
            holders, due = answer["holders"], 1 if answer["view"] in of_one else 3
            if len(set(holders)) != due or answer.get("owner") not in (None, *holders):
                yield f"these are not {due} holders, the owner among them: {sighting}"


def one_view(history: History) -> Iterator[str]:
    """All peers agree within 30 s of the last fault, and none falls behind after that."""
    for surveys in _calms(history):
        agreed, newest = False, 0
        for survey in surveys:
            late = survey.end - survey.calm_since > ONE_VIEW_S
            # A survey is not one instant, so a view may be decided in the middle of it. Views are
            # therefore compared with the newest of the survey before.
            behind = any(view is None or view < newest for view in survey.views)
            if late and (behind or not agreed):
                yield f"views differ {survey.end - survey.calm_since:.1f} s into the calm: {survey}"
                break
            agreed |= None not in survey.views and len(set(survey.views)) == 1
            newest = max(view or 0 for view in survey.views)


def no_verdict(history: History) -> Iterator[str]:
    """Short pauses, and holes that have detours, get nobody marked down."""
    statuses = [sighting for sighting in history.sightings if sighting.subject == "status"]
    for truce in history.truces:
        for seen in statuses:
            if truce.covers(seen) and seen.answer["peers_up"] < seen.answer["peers"]:
                yield f"{seen.start - truce.start:.2f} s after {truce.why}: {seen}"
                break


def health(history: History) -> Iterator[str]:
    """Nobody says `healthy` behind a cut, or once a holder or its disk has failed for a while."""
    cuts = [Spell("a cut", cut.minority, cut.start + WINDOW_S, cut.end) for cut in history.cuts]
    claims = [seen for seen in history.sightings if seen.answer.get("condition") == "healthy"]
    for spell in history.ailments + cuts:
        if seen := next(filter(spell.covers, claims), None):
            yield f"{seen.start - spell.start:.2f} s after it had to know of {spell.why}: {seen}"


def recovery(history: History) -> Iterator[str]:
    """Within 60 s of the last fault every peer is up, ready and has all that it should hold."""
    for surveys in _calms(history):
        last = surveys[-1]
        if last.unwell and last.end - last.calm_since > RECOVERY_S:
            yield f"not recovered after {RECOVERY_S} s: {'; '.join(last.unwell)}"


def _calms(history: History) -> Iterator[list[Survey]]:
    for _, surveys in itertools.groupby(history.surveys, lambda survey: survey.calm_since):
        yield list(surveys)
