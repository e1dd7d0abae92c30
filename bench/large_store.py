#!/usr/bin/env python3
"""Starts one peer on a store of many tiny chunks, and prints what their number costs as JSON.

The longest turn of its event loop is taken to be the longest that /healthz waited for an answer.
"""

import argparse
import http.client
import json
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from full_peer import Peer, own_bytes

WRITERS = 16


def timed(peer: Peer, link: http.client.HTTPConnection, path: str, body: bytes | None) -> float:
    began = time.monotonic()
    method = "GET" if body is None else "POST"
    link.request(method, path, body, {"Authorization": f"Bearer {peer.token}"})
    reply = link.getresponse()
    text = reply.read()
    if reply.status >= 300 and path != "/healthz":
        raise SystemExit(f"{path}: {reply.status} {text!r}")
    return time.monotonic() - began


@contextmanager
def longest_turn(peer: Peer, figures: dict[str, float], key: str) -> Iterator[None]:
    is_over, waits = threading.Event(), [0.0]

    def watch() -> None:
        while not is_over.wait(0.005):
            link, began = http.client.HTTPConnection(peer.http), time.monotonic()
            with suppress(OSError):
                timed(peer, link, "/healthz", None)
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


def write(peer: Peer, count: int) -> list[float]:
    link = http.client.HTTPConnection(peer.http)
    return [timed(peer, link, "/v1/chunks", os.urandom(55_000)) for _ in range(count)]


def measure(peer: Peer, name: str, empty: float, count: int, writes: int) -> dict[str, float]:
    figures: dict[str, float] = {}
    began = time.monotonic()
    with peer.running() as pid:
        with longest_turn(peer, figures, "longest_turn_in_start_ms"):
            peer.ask(f"chunks/{name}")
        figures["start_s"] = round(time.monotonic() - began, 2)
        if json.loads(peer.ask("status"))["chunks"]["chunks"] <= count:
            raise SystemExit("chunks are missing")
        time.sleep(3)
        figures["bytes_per_chunk"] = round((own_bytes(pid) - empty) / count, 1)
        began = time.monotonic()
        with (
            longest_turn(peer, figures, "longest_turn_in_writes_ms"),
            ThreadPoolExecutor(WRITERS) as pool,
        ):
            shares = pool.map(lambda _: write(peer, writes // WRITERS), range(WRITERS))
            waits = sorted(wait for share in shares for wait in share)
        figures["writes_per_s"] = round(len(waits) / (time.monotonic() - began))
        figures["longest_write_ms"] = round(waits[-1] * 1000)
        link = http.client.HTTPConnection(peer.http)
        roles = (f"/v1/roles/list/r{os.urandom(8).hex()}/append" for _ in range(41))
        calls = sorted(timed(peer, link, path, b'{"value":1}') for path in roles)
        figures["idle_role_median_ms"] = round(calls[20] * 1000, 1)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", help="each gets a store of the same chunks")
    parser.add_argument("--maker", default="target/release/examples/large_store")
    parser.add_argument("--count", type=int, default=10_000_000, help="80 bytes of disk each")
    parser.add_argument("--names-per-segment", type=int, default=1220)
    parser.add_argument("--writes", type=int, default=8000, help="of 55 KB")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--spinning-disk", action="store_true")
    args = parser.parse_args()
    for program in args.programs * args.runs:
        with tempfile.TemporaryDirectory(prefix="large-store-") as folder:
            peer = Peer(program, Path(folder) / "fabric")
            with peer.running() as pid:
                name = json.loads(peer.ask("chunks", b"first"))["hash"]
                empty = own_bytes(pid)
            shape = [f"--count={args.count}", f"--names-per-segment={args.names_per_segment}"]
            subprocess.run([args.maker, peer.data, *shape], check=True)
            peer.command += ["--spinning-disk"] * args.spinning_disk
            figures = measure(peer, name, empty, args.count, args.writes)
        print(json.dumps({"program": program} | figures), flush=True)


if __name__ == "__main__":
    main()
