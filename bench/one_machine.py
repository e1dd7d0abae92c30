#!/usr/bin/env python3
"""Times `selvedge up` for a large fabric, and measures what its peers cost while idle."""

import argparse
import json
import statistics
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Peer = dict[str, Any]


@dataclass
class Usage:
    """What one peer has used since it started."""

    cpu_ms: float
    frames: int
    at: float


def fields(path: str) -> dict[str, float]:
    """The numbers in a file of `Name: number` lines."""
    lines = (line.split() for line in Path(path).read_text().splitlines())
    return {w[0].rstrip(":"): float(w[1]) for w in lines if len(w) > 1 and w[1].isdigit()}


def cpu_ms(pid: int) -> float:
    """The scheduler counts nanoseconds, where `stat` counts in steps of 10 ms."""
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e6


def machine_ticks() -> tuple[int, int]:
    """The machine's busy ticks, and all its ticks."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return sum(ticks) - ticks[3] - ticks[4], sum(ticks)


def busy_percent(before: tuple[int, int]) -> int:
    busy, total = machine_ticks()
    return 100 * (busy - before[0]) // max(total - before[1], 1)


def status(peer: Peer, token: str) -> Any:
    request = urllib.request.Request(
        f"http://{peer['http']}/v1/status", headers={"Authorization": f"Bearer {token}"}
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=10) as reply:
        return json.load(reply)


def usage(peers: list[Peer], token: str, is_first: bool) -> list[Usage]:
    """Asking for a status costs the peer CPU, so that is kept outside the measured time."""

    def frames() -> list[int]:
        return [status(peer, token)["counters"]["frames"] for peer in peers]

    counts = frames() if is_first else []
    times = [(cpu_ms(peer["pid"]), time.monotonic()) for peer in peers]
    return [
        Usage(cpu, count, at) for (cpu, at), count in zip(times, counts or frames(), strict=True)
    ]


def measure_idle(manifest: Any, seconds: float) -> None:
    peers, token = manifest["peers"], manifest["token"]
    memory = [fields(f"/proc/{peer['pid']}/smaps_rollup") for peer in peers]
    before, ticks = usage(peers, token, is_first=True), machine_ticks()
    time.sleep(seconds)
    busy = busy_percent(ticks)
    after = usage(peers, token, is_first=False)
    rows = [
        {
            "cpu_ms/s": (b.cpu_ms - a.cpu_ms) / (b.at - a.at),
            "frames": b.frames - a.frames,
            "rss_mb": kib["Rss"] * 1024 / 1e6,
            "pss_mb": kib["Pss"] * 1024 / 1e6,
            "private_mb": (kib["Private_Dirty"] + kib["Private_Clean"]) * 1024 / 1e6,
            "files": len(list(Path(f"/proc/{peer['pid']}/fd").iterdir())),
        }
        for peer, a, b, kib in zip(peers, before, after, memory, strict=True)
    ]
    # A group's relay is its first member, and the first peer of all proposes the first view.
    firsts = set({peer["site"]: n for n, peer in reversed(list(enumerate(peers)))}.values())
    groups = {
        "ordinary": [row for n, row in enumerate(rows) if n not in firsts],
        "relay": [rows[n] for n in firsts],
        "first": rows[:1],
    }
    print(f"idle: machine {busy}% busy, view {status(peers[0], token)['view']}; median/most")
    for name, group in groups.items():
        columns = {key: [row[key] for row in group] for key in rows[0] if group}
        cells = (f"{k} {statistics.median(v):.2f}/{max(v):.1f}" for k, v in columns.items())
        print(f"{name}:", ", ".join(cells))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder, which keeps the peers' logs")
    parser.add_argument("--program", default="target/release/selvedge")
    parser.add_argument("--peers", type=int, default=4000)
    parser.add_argument("--sites", type=int, default=60)
    parser.add_argument("--patience", type=float, default=120, help="seconds to wait for `up`")
    parser.add_argument("--settle", type=float, default=10, help="seconds before measuring")
    parser.add_argument("--idle", type=float, default=20, help="seconds to measure, or 0")
    args = parser.parse_args()
    args.dir.mkdir()
    sizes = {"peers": args.peers, "sites": args.sites, "roles": 3 * args.peers, "dir": args.dir}
    began, manifest = time.monotonic(), args.dir / "fabric.json"
    up = subprocess.Popen([args.program, "up", *(f"--{k}={v}" for k, v in sizes.items())])
    try:
        busy = []
        while not manifest.exists() and time.monotonic() - began < args.patience:
            ticks = machine_ticks()
            time.sleep(2)
            busy.append(busy_percent(ticks))
        print("machine busy %, every 2 s:", *busy, flush=True)
        if not manifest.exists():
            raise SystemExit("the fabric did not serve in time")
        if args.idle:
            time.sleep(args.settle)
            measure_idle(json.loads(manifest.read_text()), args.idle)
    finally:
        # The peers end with it.
        up.kill()
        up.wait()


if __name__ == "__main__":
    main()
