"""What a machine spends during a load, as its own kernel counts it."""

import json
import statistics
from pathlib import Path

from .faults import sleep_until

EVERY = 5
TICKS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def counters() -> dict[str, int]:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    now = dict(zip(TICKS, ticks, strict=True)) | {"peer": 0, "load": 0}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            match (process / "cmdline").read_text().split("\0"):
                case [program, "peer" | "load" as job, *_] if "selvedge" in program:
                    now[job] += sum(map(int, (process / "stat").read_text().split()[13:15]))
        except OSError:
            continue
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, numbers = line.split(":")
        if name.strip() != "lo":
            now[f"{name.strip()}_bytes"] = sum(map(int, numbers.split()[0::8]))
            now[f"{name.strip()}_packets"] = sum(map(int, numbers.split()[1::8]))
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for names, values in zip(lines[::2], lines[1::2], strict=True):
        for name, value in zip(names, values, strict=True):
            if name in ("OutSegs", "RetransSegs", "ActiveOpens", "InDatagrams", "RcvbufErrors"):
                now[names[0] + name] = int(value)
    return now


def record(path: Path, start: float, end: float) -> None:
    with path.open("w", buffering=1) as out:
        for second in range(-EVERY, int(end - start) + 1, EVERY):
            sleep_until(start + second)
            print(json.dumps(counters()), file=out)


def summarise(paths: list[Path]) -> None:
    """Prints each counter's rise a second, as median/highest over the machines, for each period."""
    series = [[json.loads(line) for line in path.read_text().splitlines()] for path in paths]
    periods = range(max(map(len, series)) - 1)
    print(f"{'from second':20}", *(f"{(period - 1) * EVERY:>13}" for period in periods))
    for name in series[0][0]:
        scale, cells = EVERY * (1000 if name.endswith("bytes") else 1), []
        for n in periods:
            rises = [(it[n + 1][name] - it[n][name]) / scale for it in series if len(it) > n + 1]
            cells.append(f"{statistics.median(rises):.0f}/{max(rises):.0f}")
        if set(cells) != {"0/0"}:
            print(f"{name.replace('bytes', 'kB'):20}", *(f"{cell:>13}" for cell in cells))
