"""A gateway that the others have missed can't tell how long its clocks stood still."""

import io
import json
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from signal import SIGCONT, SIGSTOP

import pytest
import urllib3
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


@pytest.mark.parametrize(
    ("method", "path"),
    [("PATCH", "/v1/datasets/d{}?public=true"), ("DELETE", "/v1/roles/list/r{}")],
)
def test_a_minority_makes_no_stamped_change(fabric: Fabric, method: str, path: str) -> None:
    """Two holders that have just been cut off see what two do that wake behind an old cut."""
    headers = {"Authorization": f"Bearer {fabric.token}"}
    address = f"{fabric.url(0)}/v1/placement/roles/dataset-catalog/0"
    place = urllib3.request("GET", address, headers=headers).json()
    ids = [it["id"] for it in fabric.peers]
    owner = ids.index(place["owner"])
    fellow = next(it for it in map(ids.index, place["holders"]) if it != owner)
    others = set(range(5)) - {owner, fellow}
    client, count = Client([fabric.url(owner)], fabric.token), 48
    for number in range(count):
        client.call(f"list/r{number}", "append", {"value": 1})
        client.datasets.publish(f"d{number}", {"f": b"1"})
    # A gateway may go by what its last changes have shown.
    for number in range(count):
        client.datasets.set(f"d{number}", public=False)

    def change(number: int) -> int:
        with closing(HTTPConnection(fabric.peers[owner]["http"], timeout=LIMIT_S)) as connection:
            connection.request("GET", "/v1/stamp", headers=headers)
            stamp = {"Selvedge-Stamp": json.load(connection.getresponse())["stamp"]}
            connection.request(method, path.format(number), headers=headers | stamp)
            return connection.getresponse().status

    try:
        for peer in others:
            fabric.send_signal(peer, SIGSTOP)
        # The signal takes a moment.
        time.sleep(0.1)
        with ThreadPoolExecutor(count) as pool:
            assert set(pool.map(change, range(count))) <= {503, 504}
    finally:
        for peer in others:
            fabric.send_signal(peer, SIGCONT)
