"""A gateway that the others have missed can't tell how long its clocks stood still."""

import io
import json
import tarfile
import time
from contextlib import closing
from http.client import HTTPConnection
from signal import SIGCONT, SIGSTOP

import pytest
from selvedge_client import Client

from .conftest import LIMIT_S, Fabric


def archive() -> bytes:
    with tarfile.open(fileobj=(written := io.BytesIO()), mode="w") as tar:
        tar.addfile(tarfile.TarInfo("given up"))
    return written.getvalue()


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        pytest.param("POST", "/v1/datasets/obs", archive(), id="publication"),
        pytest.param("DELETE", "/v1/roles/list/kept", b"{}", id="call"),
        pytest.param("PUT", "/v1/roles/list", b'{"count": 1}', id="order"),
    ],
)
def test_a_gateway_that_was_missed_makes_no_stamped_change(
    fabric: Fabric, method: str, path: str, body: bytes
) -> None:
    """Its clocks go on here, and show under 10 s. It must not go by them."""
    client = Client([fabric.url(0)], fabric.token)
    client.datasets.publish("obs", {"kept": b"1"})

    def until_up(count: int) -> None:
        deadline = time.monotonic() + LIMIT_S
        while client.status()["peers_up"] != count:
            assert time.monotonic() < deadline
            time.sleep(0.05)

    headers = {"Authorization": f"Bearer {fabric.token}"}
    with closing(HTTPConnection(fabric.peers[4]["http"], timeout=LIMIT_S)) as connection:
        connection.request("GET", "/v1/stamp", headers=headers)
        headers["Selvedge-Stamp"] = json.load(connection.getresponse())["stamp"]
        headers["Content-Length"] = str(len(body))
        connection.request(method, path, headers=headers)
        # This answer comes after the gateway has looked at the stamp.
        Client([fabric.url(4)], fabric.token).datasets.resolve("obs")
        fabric.send_signal(4, SIGSTOP)
        try:
            until_up(4)
        finally:
            fabric.send_signal(4, SIGCONT)
        until_up(5)
        if method != "POST":
            # The core itself ages an order that comes just after it has heard of its absence.
            time.sleep(0.5)
        connection.send(body)
        assert connection.getresponse().status in (503, 504)
    assert client.datasets.resolve("obs") == "obs@1"
