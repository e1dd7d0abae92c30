"""Where a run's time went: when machines ended each phase, on what, and why the last were last."""

import csv
import json
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean
from typing import Any

from .plan import Host

# In percent of a core. `queued` is the time for which a peer's loop was ready, and did not run.
SPENDING = {
    "Computing": ["peer user", "peer's helpers user", "load user"],
    "Their system calls": ["peer system", "load system"],
    "Other programs": ["others"],
    "Disk": ["peer's helpers system", "iowait"],
    "Kernel threads": ["kernel"],
    "Stolen": ["steal"],
    "Idle": ["idle"],
    "Peers queued": ["peer queued"],
}


@dataclass
class Seen:
    """One machine's records. Times count from the load's start."""

    host: Host
    speed: dict[str, float]
    periods: list[Any]
    events: list[list[tuple[float, Any]]]
    client: list[dict[str, str]] = field(default_factory=list)

    def last(self, what: str, after: float) -> float:
        """When each of its peers had recorded such an event."""
        firsts = (
            next((at for at, it in events if at >= after and what in it), float("inf"))
            for events in self.events
        )
        return max(firsts)

    def used(self, begin: float, end: float) -> Counter[str]:
        """Each count's rise a second, in the periods that touch this span."""
        periods = [it for it in self.periods if begin - it["seconds"] + 1 < it["from"] < end]
        total, seconds = Counter[str](), sum(it["seconds"] for it in periods)
        for period in periods:
            total.update({name: count / seconds for name, count in period["used"].items()})
        total["others"] = sum(n for name, n in total.items() if name.startswith("other "))
        return total


def read(hosts: list[Host], records: Path, clients: Path) -> list[Seen]:
    def lines(name: str) -> list[Any]:
        return [json.loads(line) for line in (records / name).read_text().splitlines() if line]

    machines = {}
    for index, host in enumerate(hosts):
        speed, *periods = lines(f"{index}.usage")
        events = [
            [(it["at_us"] / 1e6 - speed["start"], it["what"]) for it in lines(f"peer-{peer}.jsonl")]
            for peer in host.numbers()
        ]
        machines[host.site, host.part] = Seen(host, speed, periods, events)
    with clients.open() as table:
        for row in csv.DictReader(table):
            machines[int(row["site"]), int(row["part"])].client.append(row)
    return list(machines.values())


def phases(machines: list[Seen], loss: float | None) -> Iterable[tuple[str, float, list[Any]]]:
    """Each phase's name and beginning, and when each machine that takes part in it ended it."""

    def clients(column: str) -> list[tuple[float, Seen]]:
        return [(float(it.client[0][column]), it) for it in machines if it.client]

    began = min(it.last("Started", -1e9) for it in machines)
    yield "Founding", began, [(it.last("Ready", began), it) for it in machines]
    yield "Preload", began + machines[0].speed["founding"], clients("preloaded_s")
    yield "Load", 0, clients("answered_s")
    if loss is not None:
        back = [it for it in machines if it.last("Started", loss) < 1e9]
        stayed = [it for it in machines if it.last("Started", loss) > 1e9]
        yield (
            "First view after the loss",
            loss,
            [(it.last("ViewAdopted", loss), it) for it in stayed],
        )
        began = min((it.last("Started", loss) for it in back), default=loss)
        yield "Return", began, [(it.last("Ready", loss), it) for it in back]
    yield "Load and read-back", 0, clients("read_back_s")


def table(head: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    head = list(head)
    for row in head, ["---"] * len(head), *rows:
        cells = (f"{cell:,.1f}" if isinstance(cell, float) else str(cell) for cell in row)
        print("|", " | ".join(cells), "|")
    print()


def spending(machines: list[Seen], begin: float, end: float) -> list[float]:
    used = [it.used(begin, end) for it in machines]
    return [fmean(sum(it[name] for name in names) for it in used) for names in SPENDING.values()]


def show(hosts: list[Host], records: Path, clients: Path, loss: float | None) -> None:
    machines = read(hosts, records, clients)
    times, shares, lasts = [], [], []
    for name, began, ends in phases(machines, loss):
        if len(ends) < 2:
            continue
        ends.sort(key=lambda end: end[0])
        tenth = len(ends) * 9 // 10
        half, most, last = (ends[at][0] for at in (len(ends) // 2, tenth - 1, -1))
        times.append([name, len(ends), half - began, most - began, last - began, last - most])
        order = [machine for _, machine in ends]
        shares.append([name, *spending(order, began, most)])
        for which, group in ("the first 90%", order[:tenth]), ("the last 10%", order[tenth:]):
            speed = fmean(it.speed["datagram"] for it in group)
            in_first = 100 * fmean(it.host.site == 0 for it in group)
            lasts.append([f"{name}, {which}", speed, in_first, *spending(group, began, last)])
    table(["Seconds", "Machines", "Half", "90%", "Last", "Tail"], times)
    table(["Up to the 90%, in % of a core", *SPENDING], shares)
    table(["To the end", "µs a datagram", "% in site 0", *SPENDING], lasts)

    seconds = sorted({period["from"] for it in machines for period in it.periods})
    used = [[it.used(second, second + 1) for it in machines] for second in seconds]
    names = sorted({name for period in used for it in period for name, n in it.items() if n >= 2})

    def spread(name: str, period: list[Counter[str]]) -> str:
        counts = sorted(it[name] / (1000 if name.endswith("bytes") else 1) for it in period)
        return f"{counts[len(counts) // 2]:.0f}/{counts[-1]:.0f}"

    rows = ([name.replace("bytes", "kB"), *(spread(name, it) for it in used)] for name in names)
    table(["Median/highest a second, from second", *map(str, seconds)], rows)
