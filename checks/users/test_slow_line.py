"""The command line behind a slow line."""

import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.request import Request, urlopen

from .conftest import LIMIT_S, PROGRAM, Fabric


def carry(source: socket.socket, sink: socket.socket, pause_s: float) -> None:
    with suppress(OSError):
        while piece := source.recv(512):
            sink.sendall(piece)
            time.sleep(pause_s)


def list_peers(fabric: Fabric, pause_s: float) -> subprocess.CompletedProcess[str]:
    """Runs `peers` through a seed whose answers pause after every 512 bytes."""
    host, port = fabric.peers[0]["address"].rsplit(":", 1)

    def relay(listener: socket.socket) -> None:
        with listener.accept()[0] as near, socket.create_connection((host, int(port))) as far:
            threading.Thread(target=carry, args=(near, far, 0), daemon=True).start()
            carry(far, near, pause_s)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=relay, args=(listener,), daemon=True).start()
        words = [f"--client={fabric.folder}/fabric/admin.toml"]
        words += [f"--seed=127.0.0.1:{listener.getsockname()[1]}"]
        line = [PROGRAM, "peers", *words]
        return subprocess.run(line, capture_output=True, text=True, timeout=LIMIT_S, check=False)


def test_a_client_waits_for_a_first_view_that_still_arrives(fabric: Fabric) -> None:
    def pin(number: int) -> None:
        headers = {"Authorization": f"Bearer {fabric.token}"}
        url = f"{fabric.url(0)}/v1/pins/p{number:059}"
        urlopen(Request(url, headers=headers, method="PUT"), timeout=LIMIT_S).close()

    # Their names make a view of over 60 kB, which takes 12 s at 5 kB/s.
    with ThreadPoolExecutor(50) as pool:
        list(pool.map(pin, range(1000)))
    fast, slow = list_peers(fabric, 0), list_peers(fabric, 0.1)
    assert fast.returncode == 0, fast.stderr
    assert slow.returncode == 0, slow.stderr
