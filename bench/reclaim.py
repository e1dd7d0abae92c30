"""Measures how fast the peers of a quiet fabric get space back after a pin is dropped.

    python3 bench/reclaim.py target/release/selvedge --megabytes 1000 --dropped 0.2

It needs the Python client. The two pins' chunks are interleaved, so every segment must be copied.
"""

import argparse
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from selvedge_client import Client

# The rate is taken when this share of the dropped bytes is back, since a segment with very few
# of them is never copied.
SHARE = 0.85
LIMIT_S = 120


def on_disk(client: Client) -> dict[str, int]:
    """The size of each peer's segments."""
    return {peer["id"]: peer["disk_bytes"] for peer in client.space()["peers"]}


def measure(client: Client, chunks: int, size: int, dropped: float) -> None:
    """Fills the fabric, drops one pin, and prints each peer's rate."""
    old, new = client.create_pin("old"), client.create_pin("new")

    def store(number: int) -> None:
        is_old = int((number + 1) * dropped) > int(number * dropped)
        client.put(random.Random(number).randbytes(size), pin=old if is_old else new)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(store, range(chunks)))
    time.sleep(3)
    before, start = on_disk(client), time.monotonic()
    client.drop_pin(old)
    while before and time.monotonic() < start + LIMIT_S:
        for peer, now in on_disk(client).items():
            freed, seconds = before.get(peer, 0) - now, time.monotonic() - start
            if freed >= SHARE * dropped * chunks * size:
                mb = freed / 1e6
                print(f"{peer}: {mb:.0f} MB in {seconds:.1f} s, {mb / seconds:.0f} MB/s")
                del before[peer]
        time.sleep(0.05)
    if before:
        raise SystemExit(f"after {LIMIT_S} s these have not got it back: {sorted(before)}")


def main() -> None:
    """Starts three peers, each of which holds everything."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--megabytes", type=int, default=1000)
    parser.add_argument("--chunk-bytes", type=int, default=1 << 20)
    parser.add_argument("--dropped", type=float, default=0.5, help="the share that is dropped")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary, "fabric")
        command = [args.program, "up", "--peers=3", f"--dir={folder}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as up:
            try:
                while up.poll() is None and not (folder / "fabric.json").exists():
                    time.sleep(0.05)
                with Client.local(folder) as client:
                    chunks = args.megabytes * 10**6 // args.chunk_bytes
                    measure(client, chunks, args.chunk_bytes, args.dropped)
            finally:
                up.terminate()


if __name__ == "__main__":
    main()
