"""Clients behind a slow line."""

import io
import random
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from urllib.request import Request, urlopen

import pytest
from selvedge_client import Client, UnknownOutcomeError, uploads
from selvedge_client.transport import Transport

from checks.outside import fabric as outside
from checks.outside.history import History
from checks.outside.network import loopback

from .conftest import LIMIT_S, PROGRAM, Fabric

VIEW_BYTES = 460_000


def carry(source: socket.socket, sink: socket.socket, pause_s: float) -> None:
    with suppress(OSError):
        while piece := source.recv(512):
            sink.sendall(piece)
            time.sleep(pause_s)


def list_peers(fabric: Fabric, pause_s: float) -> subprocess.CompletedProcess[str]:
    """Runs `peers` through a seed whose answers pause after every 512 bytes."""
    host, port = fabric.peers[0]["address"].rsplit(":", 1)

    def relay(listener: socket.socket) -> None:
        with listener.accept()[0] as near, socket.socket() as far:
            # A slow line takes a packet at a time. A large buffer would stay shut for seconds.
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            far.connect((host, int(port)))
            threading.Thread(target=carry, args=(near, far, 0), daemon=True).start()
            carry(far, near, pause_s)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=relay, args=(listener,), daemon=True).start()
        words = [f"--client={fabric.folder}/fabric/admin.toml"]
        words += [f"--seed=127.0.0.1:{listener.getsockname()[1]}"]
        line = [PROGRAM, "peers", *words]
        limit_s = LIMIT_S + VIEW_BYTES / 512 * pause_s
        return subprocess.run(line, capture_output=True, text=True, timeout=limit_s, check=False)


def ask(fabric: Fabric, peer: int, method: str, path: str) -> str:
    headers = {"Authorization": f"Bearer {fabric.token}"}
    request = Request(fabric.url(peer) + path, headers=headers, method=method)
    with urlopen(request, timeout=LIMIT_S) as answer:
        return str(answer.read().decode())


def test_a_client_waits_for_a_first_view_that_still_arrives(fabric: Fabric) -> None:
    # With their names, the view takes 90 s at 5 kB/s.
    with ThreadPoolExecutor(50) as pool:
        list(pool.map(lambda it: ask(fabric, 0, "PUT", f"/v1/pins/p{it:059}"), range(1000)))
    fast, slow = list_peers(fabric, 0), list_peers(fabric, 0.1)
    assert fast.returncode == 0, fast.stderr
    assert slow.returncode == 0, slow.stderr


def wait_until(is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + LIMIT_S
    while True:
        with suppress(OSError):
            if is_so():
                return
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.fixture
def capped(tmp_path: Path) -> Iterator[Fabric]:
    """Five peers. The first has a line that takes over a second for each part's copies.

    It has that from its first start, and few slots, so that only a test's own bytes fill the line.
    """
    hosts, founding = loopback(6), outside.Founding(slots=64)
    peers = outside.Fabric(Path(PROGRAM), tmp_path, hosts, [], History(), founding, couriers=False)
    peers.options[0] = "--max-upload=16Mbit/s"
    with closing(peers):
        peers.start(*peers.peers)
        fabric = Fabric(tmp_path, peers.token, [{"http": f"{it.front}:{it.http}"} for it in hosts])
        wait_until(lambda: all(ask(fabric, it, "GET", "/readyz") for it in peers.peers))
        yield fabric


def test_python_waits_for_a_file_that_its_gateway_still_passes_on(capped: Fabric) -> None:
    """A gateway takes several parts at once, and reads no more until one has crossed its line."""
    # A smaller file fits in the sockets and the gateway.
    data = random.Random(1).randbytes(32 << 20)
    name = Client([capped.url(0)], capped.token, timeout=2, patience=0).put_file(io.BytesIO(data))
    is_same = b"".join(Client([capped.url(1)], capped.token).read_file(name)) == data
    assert is_same


@pytest.mark.parametrize("size", [5, 50 << 20])
def test_a_publication_leaves_a_hung_gateway_after_its_timeout(fabric: Fabric, size: int) -> None:
    with socket.create_server(("127.0.0.1", 0)) as hung:
        peers = [f"http://127.0.0.1:{hung.getsockname()[1]}", fabric.url(0)]
        began, datasets = time.monotonic(), Client(peers, fabric.token, timeout=2).datasets
        assert datasets.publish("obs", {"file": bytes(size)}) == 1
        assert time.monotonic() - began < 20


@pytest.mark.parametrize("size", [100_000, 50 << 20])
def test_python_waits_for_a_gateway_that_is_there_but_not_for_ever(
    monkeypatch: pytest.MonkeyPatch, size: int
) -> None:
    """It neither reads nor answers, as behind a balancer whose other gateways are well."""
    monkeypatch.setattr(Transport, "_is_there", lambda *_: True)
    monkeypatch.setattr(uploads, "BUFFERED_BYTES", 100_000)
    with socket.create_server(("127.0.0.1", 0)) as hung:
        peers, began = [f"http://127.0.0.1:{hung.getsockname()[1]}"], time.monotonic()
        with pytest.raises(UnknownOutcomeError, match="timed out"):
            Client(peers, "token", timeout=0.2, patience=0).put_file(io.BytesIO(bytes(size)))
        assert 2.4 < time.monotonic() - began < 20
