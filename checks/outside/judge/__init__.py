"""Pure checks of a history against the promises."""

from ..history import History
from . import chunks, couriers, lifetimes, lists, minority, service, views

CHECKS = {
    "linearizable": lists.linearizable,
    "at-most-once": lists.at_most_once,
    "series": lists.series,
    "appends-kept": lists.appends_kept,
    "refused-appends": lists.refused_appends,
    "generations": lists.generations,
    "chunk-bytes": chunks.chunk_bytes,
    "chunks-kept": chunks.chunks_kept,
    "refused-chunks": chunks.refused_chunks,
    "pins-kept": lifetimes.pins_kept,
    "deletions-hold": lifetimes.deletions_hold,
    "role-lifetimes": lifetimes.role_lifetimes,
    "messages": couriers.messages,
    "timers": couriers.timers,
    "role-calls": couriers.calls,
    "fenced-chunks": couriers.fenced_chunks,
    "outside-effects": couriers.outside_effects,
    "one-placement": views.one_placement,
    "one-view": views.one_view,
    "no-verdict": views.no_verdict,
    "health": views.health,
    "recovery": views.recovery,
    "minority-writes": minority.writes,
    "minority-knows": minority.knows,
    "minority-views": minority.views,
    "owed": service.owed,
    "unnoticed": service.unnoticed,
    "answers": service.answers,
    "deadline": service.deadline,
    "delays": service.delays,
    "guards": service.guards,
    "budgets": service.budgets,
    "manual": service.manual,
    "crashes": service.crashes,
}


def judge(history: History) -> dict[str, list[str]]:
    """Returns the violations that each failing check found."""
    return {name: found for name, check in CHECKS.items() if (found := list(check(history)))}
