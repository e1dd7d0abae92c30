#!/usr/bin/env python3
"""Measures how much longer twelve small roles wait beside something large.

    python3 bench/bystanders.py target/release/selvedge idle-roles

Each case prints the longest wait without the large thing, and with it.
"""

import argparse
import http.client
import json
import os
import resource
import socket
import statistics
import subprocess
import tempfile
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

from full_peer import free_address

BYSTANDERS = [f"list/small-{number}" for number in range(12)]
MEGABYTE = json.dumps({"value": "x" * 1_000_000}).encode()


class Gateway:
    """One connection to a peer's HTTP port."""

    def __init__(self, address: str, token: str) -> None:
        self.connection = http.client.HTTPConnection(address, timeout=60)
        self.headers = {"Authorization": f"Bearer {token}"}

    def ask(self, method: str, path: str, body: bytes | None = None, pause: float = 0.005) -> Any:
        """Repeats a request until it succeeds, for up to five minutes."""
        deadline, is_dated = time.monotonic() + 300, method == "DELETE"
        while time.monotonic() < deadline:
            try:
                stamp = (
                    {"Selvedge-Stamp": self.ask("GET", "/v1/stamp")["stamp"]} if is_dated else {}
                )
                self.connection.request(method, path, body, self.headers | stamp)
                reply = self.connection.getresponse()
                text = reply.read()
                if reply.status < 300:
                    return json.loads(text) if text.startswith(b"{") else text
            except OSError:
                self.connection.close()
            time.sleep(pause)
        raise SystemExit(f"{method} {path} kept failing")


class Fabric:
    def __init__(self, program: str, folder: Path, peers: int, *options: str) -> None:
        self.program, self.folder = program, folder
        self.links = [free_address() for _ in range(peers)]
        self.http = [free_address() for _ in range(peers)]
        hosts = [f"--host=h{n},s{n},{address}" for n, address in enumerate(self.links)]
        init = [program, "init", f"--dir={folder}", *hosts, *options]
        subprocess.run(init, stdout=subprocess.DEVNULL, check=True)
        self.token = tomllib.loads((folder / "admin.toml").read_text())["token"]
        self.processes = [self.start(peer) for peer in range(peers)]
        # An earlier release needs no order.
        if (folder / "founding.plan").exists():
            found = [program, "found", f"--dir={folder}"]
            subprocess.run(found, stdout=subprocess.DEVNULL, check=True)

    def start(self, peer: int) -> subprocess.Popen[bytes]:
        host = self.folder / f"hosts/h{peer}"
        command = [self.program, "peer", f"--dir={host}/data/h{peer}-0", f"--site=s{peer}"]
        command += [f"--credentials={host}/credentials/h{peer}-0.toml", "--log=error"]
        command += [f"--listen={self.links[peer]}", f"--http={self.http[peer]}"]
        return subprocess.Popen([*command, f"--seed={','.join(self.links)}"])

    def gateway(self, peer: int) -> Gateway:
        return Gateway(self.http[peer], self.token)

    def restart(self, peer: int) -> None:
        """Kills a peer, and waits until the next process has caught up."""
        self.processes[peer].kill()
        self.processes[peer].wait()
        time.sleep(1.5)
        self.processes[peer] = self.start(peer)
        self.gateway(peer).ask("GET", "/readyz")
        time.sleep(5)

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()


def probe(address: str, token: str, stop: Path) -> list[tuple[float, float]]:
    """Calls each bystander every 10 ms until `stop` exists. Gives each call's start and wait."""
    calls = []

    def call(name: str) -> None:
        gateway = Gateway(address, token)
        while not stop.exists():
            began = time.monotonic()
            gateway.ask("POST", f"/v1/roles/{name}/append", b'{"value":1}')
            calls.append((began, time.monotonic() - began))
            time.sleep(0.01)

    threads = [threading.Thread(target=call, args=(name,)) for name in BYSTANDERS]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return calls


def longest_ms(fabric: Fabric, action: Callable[[], object]) -> float:
    """The longest wait during `action`. The callers have a process of their own."""
    stop = fabric.folder / "stop"
    with ProcessPoolExecutor(1) as pool:
        calls = pool.submit(probe, fabric.http[-1], fabric.token, stop)
        time.sleep(1)
        began = time.monotonic()
        try:
            action()
        finally:
            stop.touch()
        waits = [wait for start, wait in calls.result() if start >= began]
    stop.unlink()
    return 1000 * max(waits)


def compare(what: str, without: list[float], beside: list[float]) -> None:
    more = statistics.median(beside) - statistics.median(without)
    runs = [" ".join(f"{ms:.0f}" for ms in each) for each in (without, beside)]
    print(f"{what}: {more:+.0f} ms (without {runs[0]}, with {runs[1]})", flush=True)


def create_roles(fabric: Fabric, count: int) -> list[int]:
    """Calls each once, a thousand at a time, and gives the numbers of those that answered."""
    made = []
    gateways = [fabric.gateway(number % 3) for number in range(1000)]
    head = f"HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {fabric.token}\r\nContent-Length: 11"
    with ExitStack() as stack:
        for gateway in gateways:
            gateway.connection.connect()
        sockets = [stack.enter_context(gateway.connection.sock) for gateway in gateways]
        for first in range(0, count, len(sockets)):
            for number, each in enumerate(sockets, first):
                request = f'POST /v1/roles/list/idle-{number}/append {head}\r\n\r\n{{"value":1}}'
                each.sendall(request.encode())
            for number, each in enumerate(sockets, first):
                reply = b""
                while not reply.rstrip().endswith(b"}") and (part := each.recv(4096)):
                    reply += part
                if reply.startswith(b"HTTP/1.1 200"):
                    made.append(number)
    if len(made) < count * 0.99:
        raise SystemExit(f"only {len(made)} roles were made")
    return made


def idle_roles(fabric: Fabric, count: int = 500_000) -> None:
    def measure() -> tuple[list[float], list[float]]:
        calm = [longest_ms(fabric, partial(time.sleep, 3))]
        return calm, [longest_ms(fabric, partial(fabric.restart, n)) for n in (0, 1, 0)]

    def acting() -> int:
        return sum(fabric.gateway(n).ask("GET", "/v1/status")["roles_acting"] for n in range(3))

    without = measure()
    create_roles(fabric, count)
    while acting() > 20_000:
        time.sleep(0.5)
    time.sleep(2)
    beside = measure()
    compare(f"{count} idle roles, calm", without[0], beside[0])
    compare(f"{count} idle roles, one peer restarts", without[1], beside[1])


def compaction(fabric: Fabric) -> None:
    """Another role is filled and deleted again and again, so that the journal is compacted."""
    gateway, data = fabric.gateway(0), fabric.folder / "hosts/h0/data/h0-0"

    def churn(megabytes: int) -> int:
        for _ in range(megabytes):
            gateway.ask("POST", "/v1/roles/list/busy/append", MEGABYTE)
        gateway.ask("DELETE", "/v1/roles/list/busy")
        return min(int(path.name[6:14]) for path in data.glob("roles-*.log"))

    def until_compacted() -> None:
        oldest = churn(1)
        while churn(20) == oldest:
            pass

    without = longest_ms(fabric, lambda: [churn(20) for _ in range(50)])
    for _ in range(1000):
        gateway.ask("POST", "/v1/roles/list/large/append", MEGABYTE)
    compare("compaction of a 1 GB role", [without], [longest_ms(fabric, until_compacted)])


def stalled_downloads(fabric: Fabric) -> None:
    name = fabric.gateway(0).ask("POST", "/v1/files", os.urandom(64 << 20))["hash"]
    head = f"GET /v1/files/{name} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {fabric.token}"
    host, port = fabric.http[-1].split(":")

    def stall() -> None:
        with ExitStack() as sockets:
            for _ in range(1000):
                download = sockets.enter_context(socket.socket())
                download.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                download.connect((host, int(port)))
                download.sendall(f"{head}\r\n\r\n".encode())
                time.sleep(0.005)
            time.sleep(3)

    without = [longest_ms(fabric, partial(time.sleep, 8)) for _ in range(2)]
    compare("1000 stalled downloads", without, [longest_ms(fabric, stall) for _ in range(2)])


def main() -> None:
    # Three copies of the large role's journal would take 12 GB.
    cases: dict[str, tuple[Callable[[Fabric], None], int]] = {
        "idle-roles": (idle_roles, 3),
        "compaction": (compaction, 1),
        "stalled-downloads": (stalled_downloads, 3),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("case", choices=cases)
    args = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    case, peers = cases[args.case]
    with tempfile.TemporaryDirectory() as folder:
        fabric = Fabric(args.program, Path(folder, "fabric"), peers)
        try:
            fabric.gateway(0).ask("GET", "/readyz")
            case(fabric)
        finally:
            fabric.close()


if __name__ == "__main__":
    main()
