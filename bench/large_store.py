#!/usr/bin/env python3
"""Starts one peer on a store of many tiny chunks, and prints what their number costs as JSON.

The longest turn of its event loop is taken to be the longest that /healthz waited for an answer.
The first start makes the index. Each later one follows a `kill -9` just after many writes.
"""

import argparse
import http.client
import json
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import product
from pathlib import Path

from full_peer import Peer, fabric, own_bytes
from one_machine import fields

Figures = dict[str, float]


@contextmanager
def longest_turn(peer: Peer, figures: Figures, key: str) -> Iterator[None]:
    is_over, waits = threading.Event(), [0.0]

    def watch() -> None:
        while not is_over.wait(0.005):
            link, began = http.client.HTTPConnection(peer.http), time.monotonic()
            with suppress(OSError):
                link.request("GET", "/healthz")
                link.getresponse().read()
            waits.append(time.monotonic() - began)
            link.close()

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield
    finally:
        is_over.set()
        watcher.join()
        figures[key] = round(max(waits) * 1000)


def cpu_s(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / 100


def start(peer: Peer, pid: int, name: str, count: int) -> Figures:
    figures: Figures = {}
    began = time.monotonic()
    with longest_turn(peer, figures, "turn_in_start_ms"):
        while json.loads(peer.ask("status"))["chunks"]["chunks"] <= count:
            time.sleep(0.02)
        peer.ask(f"chunks/{name}")
        peer.ask("chunks", str(began).encode())
    figures["start_s"] = round(time.monotonic() - began, 2)
    time.sleep(5)
    figures["mb_after_start"] = round(own_bytes(pid) / 1e6)
    return figures


def load(peer: Peer, pid: int, args: argparse.Namespace, count: int, spins: bool) -> Figures:
    figures: Figures = {}
    client = [args.examples / "store_rates", peer.data.parents[3] / "write.toml", peer.links]
    tasks = [("reads", "read", count, 0.5), ("55kb_writes", "write", 55_000, 0.2)]
    for key, task, amount, share in [*tasks, ("tiny_writes", "write", 16, 1)]:
        shape = [
            task,
            str(amount),
            str(args.seconds * share),
            "4" if spins and task == "read" else "128",
        ]
        before = cpu_s(pid)
        with longest_turn(peer, figures, f"turn_in_{key}_ms"):
            done, seconds, longest = map(float, subprocess.check_output(client + shape).split())
        figures[f"{key}_per_s"] = round(done / seconds)
        figures[f"{key}_cpu_us"] = round((cpu_s(pid) - before) / done * 1e6, 1)
        figures[f"longest_of_{key}_ms"] = round(longest * 1000)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", help="each gets stores of the same chunks")
    parser.add_argument("--examples", type=Path, default=Path("target/release/examples"))
    counts = [1_000_000, 10_000_000]
    parser.add_argument("--counts", type=int, nargs="+", default=counts, help="130 bytes each")
    parser.add_argument("--names-per-segment", type=int, default=1220)
    parser.add_argument("--memory-mib", type=int, default=1024, help="enforced by RLIMIT_DATA")
    parser.add_argument("--seconds", type=float, default=8, help="of tiny writes in each run")
    disks = ["plain", "spinning"]
    parser.add_argument("--runs", nargs="*", choices=disks, default=["plain"] * 3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="large-store-") as folder:
        stores: list[tuple[str, int, Peer, list[str], str]] = []
        for program, count in product(args.programs, args.counts):
            [peer] = fabric(program, Path(folder) / str(len(stores)))
            limit = ["prlimit", f"--data={args.memory_mib << 20}"]
            peer.command = [*limit, *peer.command, f"--memory-mib={args.memory_mib}"]
            with peer.running():
                name = json.loads(peer.ask("chunks", b"first"))["hash"]
            shape = [f"--count={count}", f"--names-per-segment={args.names_per_segment}"]
            subprocess.run([args.examples / "large_store", peer.data, *shape], check=True)
            stores.append((program, count, peer, peer.command, name))
        for run, (program, count, peer, command, name) in product(["first", *args.runs], stores):
            peer.command = command + ["--spinning-disk"] * (run == "spinning")
            with peer.running() as pid:
                figures = start(peer, pid, name, count)
                if run != "first":
                    figures |= load(peer, pid, args, count, run == "spinning")
                figures["peak_mb"] = round(fields(f"/proc/{pid}/status")["VmHWM"] * 1.024e-3)
            print(
                json.dumps({"program": program, "count": count, "run": run} | figures), flush=True
            )


if __name__ == "__main__":
    main()
