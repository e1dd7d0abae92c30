"""How well a run recovered from each sudden change."""

import json
import re
from collections import Counter
from collections.abc import Iterable
from itertools import groupby
from pathlib import Path
from typing import Any

from .summary import Seen, table

# A failed request counts as this long, so a p99 reaches it when over 1% fail or take as long.
TIMEOUT_MS = 10_000
NAMED_CLIENTS = 5


def spans(seconds: Iterable[int]) -> str:
    runs = groupby(enumerate(sorted(seconds)), lambda each: each[1] - each[0])
    ends = ([second for _, second in run] for _, run in runs)
    return ", ".join(f"{it[0]}-{it[-1]}" if it[1:] else str(it[0]) for it in ends) or "none"


def failing(report: Any) -> dict[str, list[int]]:
    """The seconds in which over 1% of each kind failed, the stranded apart."""
    return {
        kind: [second for second, p99 in enumerate(p99s) if (p99 or 0) >= TIMEOUT_MS]
        for kind, p99s in report["p99_ms_by_second"].items()
    }


def recovery(machines: list[Seen], faults: list[Any], bad: set[int]) -> Iterable[tuple[str, str]]:
    starts = {it: at for it, each in enumerate(machines) if (at := each.last("Started", 0)) < 1e9}
    heals = [fault["at_s"] for fault in faults if "Heal" in fault["action"]]
    changes = {"the last start": max(starts.values(), default=None), "the heal": max(heals or [0])}
    for name, at in changes.items():
        if at:
            yield f"Failing seconds after {name}, at {at:.1f}", str(sum(it >= at for it in bad))
    if starts:
        ready = sorted(machines[it].last("Ready", 0) - max(starts.values()) for it in starts)
        marks = ready[len(ready) // 2], ready[len(ready) * 9 // 10 - 1], ready[-1]
        yield "From that start until half are ready; 90%; all", "; ".join(f"{s:.1f}" for s in marks)


def totals(report: Any) -> Iterable[tuple[str, str]]:
    def count(group: str, what: str) -> int:
        return sum(kind[what] for kind in report[group].values())

    failed, sent = count("requests", "failed"), count("requests", "sent")
    yield "Failed, the stranded apart", f"{failed:,} of {sent:,} ({failed / sent:.4%})"
    yield "Failed, with the stranded", f"{failed + count('stranded', 'failed'):,}"
    for name in (
        "acknowledged",
        "acknowledged_lost",
        "running_marked_down",
        "views",
        "view_convergence_ms",
        "longest_role_gap_ms",
        "calm_p99_ms",
        "storm_p99_ms",
        "worst_second",
        "worst_second_p99_ms",
        "longest_send_lag_ms",
    ):
        yield name, "unknown" if report[name] is None else f"{report[name]:,.0f}"
    for violation in report["violations"]:
        yield f"Broken: {violation['promise']}", violation["detail"]


def show(machines: list[Seen], faults: list[Any], path: Path) -> None:
    report = json.loads(path.read_text())
    by_kind = failing(report)
    bad = {second for seconds in by_kind.values() for second in seconds}
    kinds = ((f"Failing seconds of {kind}", spans(seconds)) for kind, seconds in by_kind.items())
    table(["Figure", "Value"], [*kinds, *recovery(machines, faults, bad), *totals(report)])
    causes = Counter[str]()
    for cause, count in report["failure_causes"].items():
        causes[re.sub(r"peer-\d+", "a peer", cause)] += count
    table(["Error", "Failed, with the stranded"], causes.most_common())
    failed = [sum(int(row["failed"]) for row in it.client) for it in machines]
    worst = sorted(range(len(machines)), key=lambda it: -failed[it])[:NAMED_CLIENTS]
    table(["Machine", "Its client's failures"], ((it, failed[it]) for it in worst if failed[it]))
