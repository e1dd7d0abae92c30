"""Fills a live fabric whose peers have sizes, drops a pin, and writes again.

Prints how full the fabric was at the first failed write, and the most that any folder took.
"""

import argparse
import json
import os
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MIB = 1 << 20
CHUNK_BYTES = 256 << 10
WRITERS = 4


def taken(folder: str) -> int:
    """The bytes of a folder's blocks. Files come and go meanwhile, so `du` may complain."""
    du = subprocess.run(["du", "-sB1", folder], capture_output=True, text=True, check=False)
    return int(du.stdout.split()[0])


class Fabric:
    def __init__(self, manifest: Path, sizes: list[int]) -> None:
        listing = json.loads(manifest.read_text())
        self.peers, self.token, self.sizes = listing["peers"], listing["token"], sizes
        self.peaks = [0.0] * len(sizes)
        self.ended = threading.Event()

    def ask(self, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        url = f"http://{self.peers[-1]['http']}/v1/{path}"
        headers = {"Authorization": f"Bearer {self.token}", "Cache-Control": "no-cache"}
        if method == "DELETE":
            headers["Selvedge-Stamp"] = json.loads(self.ask("GET", "stamp")[1])["stamp"]
        try:
            with urllib.request.urlopen(
                urllib.request.Request(url, body, headers, method=method)
            ) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()

    def put(self, pin: int) -> tuple[int, bytes]:
        return self.ask("POST", f"chunks?pin={pin}", os.urandom(CHUNK_BYTES))

    def watch(self) -> None:
        while not self.ended.wait(0.1):
            for number, (peer, size) in enumerate(zip(self.peers, self.sizes, strict=True)):
                self.peaks[number] = max(self.peaks[number], taken(peer["dir"]) / size)

    def percent(self, chunks: int) -> str:
        return f"{100 * 3 * chunks * CHUNK_BYTES / sum(self.sizes):.1f}%"


def fill(fabric: Fabric, pool: ThreadPoolExecutor, pins: list[int]) -> list[str]:
    """Writes under each pin in turn until nearly all fail. Returns the first pin's chunks."""
    kept: list[str] = []
    stored, has_failed = 0, False
    while True:
        answers = list(pool.map(fabric.put, pins * 16))
        kept += [json.loads(body)["hash"] for status, body in answers[::2] if status == 201]
        failures = [answer for answer in answers if answer[0] != 201]
        if failures and not has_failed:
            has_failed = True
            print(f"first failure at {fabric.percent(stored)}: {failures[0]}", flush=True)
        stored += len(answers) - len(failures)
        if len(failures) >= len(answers) - 1:
            print(f"nearly all fail at {fabric.percent(stored)}", flush=True)
            return kept


def exercise(fabric: Fabric, pool: ThreadPoolExecutor) -> None:
    pins = [json.loads(fabric.ask("PUT", f"pins/{name}")[1])["id"] for name in ("new", "old")]
    kept = fill(fabric, pool, pins)
    time.sleep(20)
    for _ in range(3):
        began = time.monotonic()
        print(f"a write: {fabric.put(pins[0])} in {1000 * (time.monotonic() - began):.0f} ms")
    reads = list(pool.map(lambda name: fabric.ask("GET", f"chunks/{name}")[0], kept))
    calls = [fabric.ask("POST", f"roles/list/{n}/append", b'{"value": 7}')[0] for n in range(16)]
    print(f"{reads.count(200)} of {len(reads)} reads and {calls.count(200)} of 16 calls work")

    print("dropping half:", fabric.ask("DELETE", f"pins/{pins[1]}")[0], flush=True)
    began = time.monotonic()
    while any(status != 201 for status, _ in list(pool.map(fabric.put, pins[:1] * 20))):
        time.sleep(1)
    print(f"20 writes in a row succeed after {time.monotonic() - began:.1f} s", flush=True)
    while json.loads(fabric.ask("GET", "health")[1])["condition"] != "healthy":
        time.sleep(1)
    print(f"healthy after {time.monotonic() - began:.1f} s")
    print("the most of each size that was used:", *(f"{peak:.1%}" for peak in fabric.peaks))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the selvedge program")
    parser.add_argument("mib", type=int, nargs="+", help="each peer's size in MiB")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(WRITERS) as pool:
        count, sizes = len(args.mib), ",".join(f"{mib}MiB" for mib in args.mib)
        flags = [f"--dir={folder}/f", f"--peers={count}", f"--sites={count}", f"--sizes={sizes}"]
        manifest = Path(folder, "f/fabric.json")
        with subprocess.Popen([args.program, "up", *flags]) as up:
            try:
                while not manifest.exists():
                    if up.poll() is not None:
                        raise SystemExit("the fabric did not start")
                    time.sleep(0.1)
                fabric = Fabric(manifest, [mib * MIB for mib in args.mib])
                threading.Thread(target=fabric.watch, daemon=True).start()
                exercise(fabric, pool)
                fabric.ended.set()
            finally:
                up.terminate()


if __name__ == "__main__":
    main()
