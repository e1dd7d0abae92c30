#!/usr/bin/env python3
"""Fills the only peer of a fabric with chunks, and times its return after each `kill -9`."""

import argparse
import json
import os
import socket
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from one_machine import fields


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


class Peer:
    """One founder of a new fabric."""

    def __init__(self, program: str, folder: Path, host: str, links: str) -> None:
        self.links, self.http = links, free_address()
        self.data = folder / f"hosts/{host}/data/{host}-0"
        self.token = tomllib.loads((folder / "write.toml").read_text())["token"]
        self.command = [program, "peer", f"--dir={self.data}", "--site=site", "--log=error"]
        self.command += [f"--credentials={folder}/hosts/{host}/credentials/{host}-0.toml"]
        self.command += [f"--listen={links}", f"--http={self.http}"]

    @contextmanager
    def running(self) -> Iterator[int]:
        """Starts it as `selvedge host` would, and kills it afterwards."""
        process = subprocess.Popen(self.command, env=os.environ | {"MIMALLOC_ALLOW_THP": "0"})
        try:
            yield process.pid
        finally:
            process.kill()
            process.wait()

    def ask(self, path: str, body: bytes | None = None) -> bytes:
        """Repeats a request until it succeeds, for up to two minutes."""
        headers, deadline = {"Authorization": f"Bearer {self.token}"}, time.monotonic() + 120
        request = urllib.request.Request(f"http://{self.http}/v1/{path}", body, headers)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while True:
            try:
                with opener.open(request) as reply:
                    return bytes(reply.read())
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.005)

    def drop_cached_pages(self) -> None:
        for path in self.data.iterdir():
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def fabric(program: str, folder: Path, count: int = 1, slots: int = 49) -> list[Peer]:
    hosts = {f"h{number}": free_address() for number in range(count)}
    init = [program, "init", f"--dir={folder}", f"--slots={slots}"]
    init += [f"--host={host},site,{links}" for host, links in hosts.items()]
    subprocess.run(init, stdout=subprocess.DEVNULL, check=True)
    peers = [Peer(program, folder, host, links) for host, links in hosts.items()]
    for peer in peers:
        peer.command += [f"--seed={it.links}" for it in peers if it is not peer]
    # An earlier release needs no order.
    if (folder / "founding.plan").exists():
        with ExitStack() as running:
            for peer in peers:
                running.enter_context(peer.running())
            found = [program, "found", f"--dir={folder}"]
            subprocess.run(found, stdout=subprocess.DEVNULL, check=True)
    return peers


def own_bytes(pid: int) -> float:
    return fields(f"/proc/{pid}/status")["RssAnon"] * 1024


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder, which keeps the data")
    parser.add_argument("--program", default="target/release/selvedge")
    parser.add_argument("--filler", default="target/release/examples/measure")
    parser.add_argument("--count", type=int, default=1_000_000)
    parser.add_argument("--size", type=int, default=4096)
    args = parser.parse_args()
    [peer], body = fabric(args.program, args.dir), os.urandom(args.size)
    with peer.running() as pid:
        name = json.loads(peer.ask("chunks", body))["hash"]
        empty = own_bytes(pid)
    # It ends by `abort`, as a crash would.
    fill = [args.filler, "fill", peer.data, f"--count={args.count}", f"--size={args.size}"]
    subprocess.run(fill, check=False)
    for cache in ["warm"] * 5 + ["cold"] * 3:
        if cache == "cold":
            peer.drop_cached_pages()
        began = time.monotonic()
        with peer.running() as pid:
            if peer.ask(f"chunks/{name}") != body:
                raise SystemExit("a chunk came back wrong")
            read = time.monotonic() - began
            body = os.urandom(args.size)
            name = json.loads(peer.ask("chunks", body))["hash"]
            written, held = time.monotonic() - began, json.loads(peer.ask("status"))["chunks"]
            each = (own_bytes(pid) - empty) / args.count
        print(f"{cache}: read {read:.2f} s, write {written:.2f} s, {each:.1f} bytes each, {held}")


if __name__ == "__main__":
    main()
