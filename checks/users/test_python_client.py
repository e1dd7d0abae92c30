"""The Python client, against real peers."""

import io
import json
import multiprocessing
import random
import signal
import socket
import subprocess
import sys
import threading
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
import urllib3
from selvedge_client import Client, RefusedError, RequestError, UnknownOutcomeError

from .conftest import COURIERS, LIMIT_S, PROGRAM, ROOT, Fabric


@pytest.fixture
def mute(fabric: Fabric) -> Iterator[str]:
    """A proxy that passes each request on to a peer, and then loses the answer."""

    class Mute(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            url, headers = fabric.url(0) + self.path, dict(self.headers)
            urllib3.request("POST", url, body=body, headers=headers, timeout=LIMIT_S)

    with HTTPServer(("127.0.0.1", 0), Mute) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_the_readme_runs(fabric: Fabric) -> None:
    code = (ROOT / "clients/python/README.md").read_text().split("```python")[1].split("```")[0]
    subprocess.run([sys.executable, "-c", code], cwd=fabric.folder.parent, check=True)


def test_a_call_whose_answer_is_lost_runs_once(fabric: Fabric, mute: str) -> None:
    client = Client([mute, fabric.url(1)], fabric.token)
    assert client.call("list/0", "append", {"value": "a"}).value == {"index": 0}

    with pytest.raises(UnknownOutcomeError) as unknown:
        Client([mute], fabric.token, patience=0).call("list/0", "append", {"value": "b"})
    again = client.call("list/0", "append", {"value": "b"}, key=unknown.value.key)
    assert again.value == {"index": 1}
    assert client.call("list/0", "read", {"from": 0}).value["values"] == ["a", "b"]


def test_later_calls_leave_the_key_of_an_unknown_outcome_good(fabric: Fabric, mute: str) -> None:
    client = Client([mute], fabric.token, patience=0)
    keys = []
    for value in range(3):
        with pytest.raises(UnknownOutcomeError) as unknown:
            client.call("list/0", "append", {"value": value})
        keys.append(unknown.value.key)
    direct = Client.local(fabric.folder)
    for value, key in enumerate(keys):
        assert direct.call("list/0", "append", {"value": value}, key=key).value == {"index": value}


def test_threads_and_forks_never_share_a_key(fabric: Fabric) -> None:
    client = Client.local(fabric.folder)

    def append(_: int = 0) -> int:
        return int(client.call("list/0", "append", {"value": "same"}).value["index"])

    with ThreadPoolExecutor(4) as pool:
        assert sorted(pool.map(append, range(100))) == list(range(100))
    client.close()
    child = multiprocessing.get_context("fork").Process(target=append)
    child.start()
    child.join()
    assert append() == 101


def test_a_role_keeps_one_key_for_many_calls(fabric: Fabric) -> None:
    client = Client.local(fabric.folder)
    for _ in range(200):
        with pytest.raises(RequestError, match="bad_argument"):
            client.call("list/0", "append")
    explain = [PROGRAM, "explain", "list/0", "--json", f"--dir={fabric.folder}"]
    holders = json.loads(subprocess.check_output(explain))["holders"]
    assert max(holder["says"]["state_bytes"] for holder in holders) < 1000


def test_a_gateways_refusal_says_nothing_of_an_earlier_attempt(fabric: Fabric, mute: str) -> None:
    with pytest.raises(UnknownOutcomeError):
        Client([mute, fabric.url(1) + "/misrouted"], fabric.token).call(
            "list/0", "append", {"value": "a"}
        )
    client = Client([mute, fabric.url(1)], fabric.token)
    # A newer build may yet read the first attempt's argument. The second call has no such attempt.
    with pytest.raises(UnknownOutcomeError, match="bad_argument"):
        client.call("list/0", "append")
    with pytest.raises(RequestError, match="bad_argument"):
        client.call("list/0", "append")
    with pytest.raises(RequestError, match="idempotency key"):
        Client.local(fabric.folder).call("list/0", "append", {"value": "b"}, key="")
    assert client.call("list/0", "read").value["values"] == ["a"]


@pytest.mark.parametrize("program", [COURIERS], ids=["couriers"])
def test_a_roles_rejection_is_final_after_an_attempt_that_may_have_run(
    fabric: Fabric, mute: str
) -> None:
    direct = Client.local(fabric.folder)
    direct.call("courier/0", "append", {"value": "a"})
    with pytest.raises(RequestError, match=r"asked to reject.*409 rejected"):
        Client([mute, fabric.url(1)], fabric.token).call(
            "courier/0", "append", {"value": "reject-b"}
        )
    assert direct.call("courier/0", "read", {"from": 0}).value["values"] == ["a"]


def test_errors_name_their_cause_and_names_stay_names(fabric: Fabric) -> None:
    client = Client.local(fabric.folder)
    assert client.get("0" * 64) is None
    with pytest.raises(RequestError, match="has no method"):
        client.call("list/0", "missing")
    with pytest.raises(RequestError, match="401"):
        Client([fabric.url(0)], "wrong").status()
    for role in ["list/..", "list/a b?#%2F", "list/é"]:
        assert client.placement(role)["role"] == role

    # A port that is bound and not listening refuses connections.
    with socket.socket() as closed, pytest.raises(RefusedError):
        closed.bind(("127.0.0.1", 0))
        peer = f"http://127.0.0.1:{closed.getsockname()[1]}"
        Client([peer], fabric.token, patience=0.2).put(b"never sent")


@pytest.mark.parametrize("size", [0, 1 << 20, (2 << 20) + 1])
def test_a_file_gets_the_name_that_the_command_gives_it(fabric: Fabric, size: int) -> None:
    data, client = random.Random(size).randbytes(size), Client.local(fabric.folder)
    name = client.put_file(io.BytesIO(data))
    assert b"".join(client.read_file(name)) == data
    assert b"".join(client.read_file(name, 5, size + 9)) == data[5:]
    put = [PROGRAM, "put", "-", f"--dir={fabric.folder}"]
    assert name in subprocess.check_output(put, input=data).decode()


def test_a_download_goes_on_when_its_peer_dies(fabric: Fabric) -> None:
    data, client = random.Random(1).randbytes(40 << 20), Client.local(fabric.folder)
    pieces = client.read_file(client.put_file(io.BytesIO(data)))
    first = next(pieces)
    fabric.send_signal(0, signal.SIGKILL)
    assert first + b"".join(pieces) == data
    assert client.status()["id"] != "peer-0"


def test_roles_are_listed_suspended_and_deleted(fabric: Fabric) -> None:
    admin = tomllib.loads((fabric.folder / "fabric/admin.toml").read_text())["token"]
    client = Client([fabric.url(0)], admin, patience=0)
    client.call("list/x", "append", {"value": 1})
    client.suspend("list/x")
    assert [row["role"] for row in client.roles("list") if row["suspended"]] == ["list/x"]
    with pytest.raises(RefusedError, match="list/x is suspended"):
        client.call("list/x", "append", {"value": 2})
    client.resume("list/x")
    assert client.call("list/x", "read").value["length"] == 1
    client.delete_role("list/x")
    assert "list/x" not in [row["role"] for row in client.roles()]


def test_only_an_admin_sees_inside_a_role_and_captures_it(fabric: Fabric, tmp_path: Path) -> None:
    files = (fabric.folder / f"fabric/{it}.toml" for it in ("admin", "write"))
    tokens = (tomllib.loads(it.read_text())["token"] for it in files)
    client, writer = (Client([fabric.url(0)], it, patience=0) for it in tokens)
    writer.call("list/seen", "append", {"value": "tea"})
    assert client.show_role("list/seen")["maps"]["v"]["first"] == [
        {"key": {"bytes": "0000000000000000", "guess": 0}, "value": "tea"}
    ]
    (tmp_path / "capture").write_bytes(client.capture_role("list/seen"))
    replayed = subprocess.check_output([PROGRAM, "replay", tmp_path / "capture"], text=True)
    assert "2 turns ran again" in replayed
    assert b"tea" not in client.capture_role("list/seen", failures_only=True)
    client.forget_failures("list/seen")
    for look in writer.show_role, writer.capture_role, writer.forget_failures:
        with pytest.raises(RequestError, match="admin token"):
            look("list/seen")


def test_a_file_is_kept_by_its_pins_until_it_is_taken_down(fabric: Fabric) -> None:
    data = random.Random(5).randbytes(2_500_000)
    with Client.local(fabric.folder) as client:
        old, new = client.create_pin("old"), client.create_pin("new")
        name = client.put_file(io.BytesIO(data), pin=old)
        assert client.put_file(io.BytesIO(data), pin=new) == name
        client.drop_pin(old)
        assert client.pins() == [{"id": new, "name": "new", "role": None}]
        assert client.space()["pins"][1]["bytes"] > 2 * len(data)
        with pytest.raises(RequestError, match="has been dropped"):
            client.put(b"late", pin=old)
        assert b"".join(client.read_file(name)) == data
        with pytest.raises(RequestError, match=r"name-only.*erase-parts"):
            client.take_down_file(name)
        part = client.put(data[: 1 << 20], pin=new)
        client.take_down_file(name, "name-only")
        with pytest.raises(RequestError, match="taken down"):
            next(client.read_file(name))
        assert client.get(part) == data[: 1 << 20]
        client.take_down_file(name, "erase-parts")
        with pytest.raises(RequestError, match="taken down"):
            client.get(part)
