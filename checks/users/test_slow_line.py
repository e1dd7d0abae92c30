"""Clients behind a slow line."""

import io
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.request import Request, urlopen

import pytest
from selvedge_client import Client, UnknownOutcomeError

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


def test_a_client_waits_for_a_first_view_that_still_arrives(fabric: Fabric) -> None:
    def pin(number: int) -> None:
        headers = {"Authorization": f"Bearer {fabric.token}"}
        url = f"{fabric.url(0)}/v1/pins/p{number:059}"
        urlopen(Request(url, headers=headers, method="PUT"), timeout=LIMIT_S).close()

    # With their names, the view takes 90 s at 5 kB/s.
    with ThreadPoolExecutor(50) as pool:
        list(pool.map(pin, range(1000)))
    fast, slow = list_peers(fabric, 0), list_peers(fabric, 0.1)
    assert fast.returncode == 0, fast.stderr
    assert slow.returncode == 0, slow.stderr


class TimedOutError(AssertionError):
    """The client gave up a transfer that was quicker than the slowest line that it plans for."""


@pytest.mark.xfail(strict=True, raises=TimedOutError)
def test_known_issue_python_gives_up_a_file_that_its_gateway_still_passes_on(
    fabric: Fabric,
) -> None:
    """A gateway takes several parts at once, and reads no more until one has crossed its line."""
    host, port = fabric.peers[0]["http"].rsplit(":", 1)
    has_ended = threading.Event()

    def relay(listener: socket.socket) -> None:
        with listener.accept()[0] as near:
            if not has_ended.wait(30):
                with socket.create_connection((host, int(port))) as far:
                    threading.Thread(target=carry, args=(near, far, 0), daemon=True).start()
                    carry(far, near, 0)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=relay, args=(listener,), daemon=True).start()
        client = Client([f"http://127.0.0.1:{listener.getsockname()[1]}"], fabric.token, patience=0)
        try:
            client.put_file(io.BytesIO(bytes(50 << 20)))
        except UnknownOutcomeError as error:
            if "timed out" in str(error):
                raise TimedOutError from error
            raise
        finally:
            has_ended.set()
