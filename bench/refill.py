#!/usr/bin/env python3
"""Wipes one of three peers, and prints as JSON how fast it refills and what reads take.

The sources share their segments' files, so the folder needs room for two copies.
With one source, the other is killed once the names have been learned.
"""

import argparse
import http.client
import json
import random
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from blake3 import blake3
from full_peer import Peer, fabric

Figures = dict[str, object]


def held(peer: Peer) -> tuple[int, int]:
    chunks = json.loads(peer.ask("status"))["chunks"]
    return chunks["chunks"], chunks["wanted"]


def read(peer: Peer, body: bytes) -> float | None:
    """How long it took, unless it was refused."""
    link, began = http.client.HTTPConnection(peer.http), time.monotonic()
    headers = {"Authorization": f"Bearer {peer.token}"}
    link.request("GET", f"/v1/chunks/{blake3(body).hexdigest()}", headers=headers)
    reply = link.getresponse()
    if reply.status == 404 or (reply.status == 200 and reply.read() != body):
        raise SystemExit("a chunk came back wrong")
    link.close()
    return time.monotonic() - began if reply.status == 200 else None


@contextmanager
def reads(peers: list[Peer], args: argparse.Namespace, out: Figures, key: str) -> Iterator[None]:
    """Reads at random times, however many are unanswered."""
    is_over = threading.Event()
    begun: list[Future[float | None]] = []

    def offer() -> None:
        while args.reads and not is_over.wait(random.expovariate(args.reads)):
            body = random.randrange(args.count).to_bytes(8, "little") * -(-args.size // 8)
            begun.append(pool.submit(read, random.choice(peers), body))

    with ThreadPoolExecutor(256) as pool:
        offering = pool.submit(offer)
        try:
            yield
        finally:
            is_over.set()
            offering.result()
    if times := sorted(took for it in begun if (took := it.result())):
        p50, p99 = (round(times[len(times) * it // 100] * 1000, 1) for it in (50, 99))
        out[key] = {"served": len(times), "refused": len(begun) - len(times), "ms": [p50, p99]}


def fetch_bodies(peer: Peer, args: argparse.Namespace, figures: Figures) -> None:
    course, began = [held(peer)[0]], time.monotonic()
    while course[-1] < args.count and time.monotonic() < began + args.seconds:
        time.sleep(0.1)
        course.append(held(peer)[0])
    seconds = time.monotonic() - began
    figures["s_for_bodies"] = round(seconds, 1)
    figures["mb_per_s"] = round((course[-1] - course[0]) * args.size / seconds / 1e6, 1)
    figures["held"] = course[:: len(course) // 12 + 1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", help="each gets a fabric of the same chunks")
    parser.add_argument("--examples", type=Path, default=Path("target/release/examples"))
    parser.add_argument("--count", type=int, default=50_000)
    parser.add_argument("--size", type=int, default=55_000)
    parser.add_argument("--slots", type=int, default=65_536)
    parser.add_argument("--sources", type=int, choices=[1, 2], default=2)
    parser.add_argument("--disk", choices=["plain", "spinning"], default="spinning")
    parser.add_argument("--reads", type=float, default=0, help="a second, before and during it")
    parser.add_argument("--seconds", type=float, default=60, help="after which it is cut short")
    args = parser.parse_args()
    for program in args.programs:
        with tempfile.TemporaryDirectory(prefix="refill-") as folder, ExitStack() as running:
            peers = fabric(program, Path(folder) / "fabric", 3, args.slots)
            for peer in peers:
                running.enter_context(peer.running())
            peers[0].ask("chunks", b"first")
            running.close()
            shape = [f"--count={args.count}", f"--size={args.size}"]
            shape.append(f"--names-per-segment={min(16_384, (64 << 20) // args.size)}")
            made = Path(folder) / "segments"
            made.mkdir()
            subprocess.run([args.examples / "large_store", made, *shape], check=True)
            for peer in peers:
                for file in made.iterdir():
                    (peer.data / file.name).hardlink_to(file)
                peer.command += ["--spinning-disk"] * (args.disk == "spinning")
            figures: Figures = {"program": program}
            lives = [running.enter_context(ExitStack()) for _ in peers]
            for life, peer in zip(lives, peers, strict=True):
                life.enter_context(peer.running())
            while min(map(held, peers))[0] < args.count:
                time.sleep(0.25)
            peers[0].ask("chunks", b"second")
            time.sleep(5)
            lives[2].close()
            shutil.rmtree(peers[2].data)
            time.sleep(6)
            with reads(peers[: args.sources], args, figures, "quiet_reads"):
                time.sleep(30 if args.reads else 0)
            lives[2].enter_context(peers[2].running())
            with reads(peers[: args.sources], args, figures, "reads_beside_it"):
                began = time.monotonic()
                while sum(held(peers[2])) < args.count:
                    time.sleep(0.1)
                figures["s_for_names"] = round(time.monotonic() - began, 1)
                if args.sources == 1:
                    lives[1].close()
                    time.sleep(4)
                fetch_bodies(peers[2], args, figures)
            print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
