"""Requests by the program's native client, which goes straight to the holders.

A gateway that has no majority refuses a write by itself, so only these show what holders do.
"""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager

from .fabric import Fabric
from .history import BROKEN, History, Request
from .processes import TIED, SetupError

_FLOOD = """name = "flood"
duration = "120s"
fabric = { peers = 3, sites = 1, roles = 1 }
load = { rate = 20000, mix = { role_read = 1 } }
"""


@contextmanager
def flooding(fabric: Fabric) -> Iterator[None]:
    """Reads the first list in an open loop, far faster than Python can. Nothing is recorded."""
    scenario, record = (fabric.admin_file.with_name(f"flood.{end}") for end in ("toml", "load"))
    record.unlink(missing_ok=True)
    scenario.write_text(_FLOOD)
    peers = ",".join(f"{fabric.hosts[p].address}:{fabric.hosts[p].port}" for p in fabric.peers)
    words = ["load", str(scenario), f"--credentials={fabric.admin_file}", f"--peer={peers}"]
    words += [f"--start={int(time.time()) + 2}", f"--out={record}"]
    fabric.note("flood")
    with (
        scenario.with_suffix(".log").open("ab") as log,
        subprocess.Popen([*TIED, fabric.binary, *words], stdout=log, stderr=log) as flood,
    ):
        try:
            yield
            if flood.poll() is not None:
                raise SetupError(f"`load` ended early, with {flood.returncode}")
        finally:
            flood.kill()


@contextmanager
def appending(fabric: Fabric, history: History, requests: list[Request]) -> Iterator[None]:
    """Makes each append from its peer's host. At the end, it waits only for those that are owed."""
    calls = []
    for request in requests:
        host = fabric.hosts[request.peer]
        words = ["call", request.target, "append", json.dumps({"value": request.value}), "--json"]
        words += [f"--client={fabric.admin_file}", f"--seed={host.address}:{host.port}"]
        request.start = time.monotonic()
        calls.append(
            subprocess.Popen(
                [*host.enter, *TIED, fabric.binary, *words],
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
            )
        )
    yield
    for request, call in zip(requests, calls, strict=True):
        if not request.owed:
            call.kill()
        output, _ = call.communicate()
        request.end, request.status = time.monotonic(), BROKEN
        if call.returncode == 0:
            reply = json.loads(output)
            request.status, request.answer = 200, reply["result"]
            request.generation = reply["generation"]
        history.requests.append(request)


def begin(fabric: Fabric, seed: int, *words: str) -> subprocess.Popen[bytes]:
    """Starts an admin's command on the spare host, and does not wait for it."""
    host = fabric.hosts[seed]
    options = [f"--client={fabric.admin_file}", f"--seed={host.address}:{host.port}"]
    line = [*fabric.hosts[fabric.spare()].enter, *TIED, str(fabric.binary), *words, *options]
    fabric.note(f"native {' '.join(words)}")
    return subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def round_trip(fabric: Fabric, host: int, data: bytes) -> list[str]:
    """Stores a file from a host, and reads it back there. Returns what went wrong."""
    seed = fabric.hosts[fabric.peers[0]]
    flags = [f"--client={fabric.admin_file}", f"--seed={seed.address}:{seed.port}"]

    def run(*words: str, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        fabric.note(f"native {words[0]}")
        program = [*fabric.hosts[host].enter, *TIED, str(fabric.binary), *words, *flags]
        return subprocess.run(program, input=stdin, capture_output=True, check=False)

    put = run("put", "-", stdin=data)
    if put.returncode != 0:
        return [f"`put` failed: {put.stderr!r}"]
    get = run("get", put.stdout.decode().strip(), "--no-cache")
    return [] if get.stdout == data else [f"`get` did not give the file: {get.stderr!r}"]
