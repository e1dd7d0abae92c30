"""A change that the Python client has given up does nothing when a proxy sends it on later."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import urllib3
from selvedge_client import Client, RefusedError, RequestError, UnknownOutcomeError

from .conftest import LIMIT_S, Fabric

Send = Callable[[], urllib3.BaseHTTPResponse]


@contextmanager
def proxy(fabric: Fabric, keeps: Callable[[str, Send], bool]) -> Iterator[str]:
    """The address of a proxy that gives no answer to each change that it `keeps`."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            while "Transfer-Encoding" in self.headers and (size := int(self.rfile.readline(), 16)):
                body += self.rfile.read(size + 2)[:-2]
            del self.headers["Transfer-Encoding"]
            url, headers = fabric.url(0) + self.path, dict(self.headers)
            once = partial(urllib3.request, retries=False, timeout=LIMIT_S)
            send = partial(once, self.command, url, body=body, headers=headers)
            if self.command == "GET" or not keeps(self.path, send):
                answer = send()
                self.wfile.write(b"HTTP/1.0 %d \r\n\r\n%s" % (answer.status, answer.data))

        do_POST = do_PUT = do_PATCH = do_DELETE = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@contextmanager
def holding_proxy(
    fabric: Fabric, *, holds_drafts: bool = False
) -> Iterator[tuple[Client, list[Send]]]:
    """A client whose changes are held back."""
    held: list[Send] = []

    def keeps(path: str, send: Send) -> bool:
        if is_held := holds_drafts or "/draft" not in path:
            held.append(send)
        return is_held

    with proxy(fabric, keeps) as address:
        yield Client([address], fabric.token, patience=0), held


def give_up(*changes: Callable[[], object]) -> None:
    for change in changes:
        with pytest.raises(UnknownOutcomeError):
            change()


def test_a_later_change_to_a_dataset_ends_those_that_were_given_up(fabric: Fabric) -> None:
    datasets = Client.local(fabric.folder).datasets
    datasets.publish("obs", {"day": b"Sunday"})
    with holding_proxy(fabric) as (client, held):
        give_up(
            lambda: client.datasets.set("obs", public=True),
            lambda: client.datasets.retire("obs", 1),
            lambda: client.datasets.publish("obs", {"day": b"Monday"}, keep=1),
        )
    datasets.publish("obs", {"day": b"Tuesday"})
    assert [send().status for send in held] == [412] * 3
    [found] = datasets.list()
    assert (found["version"], found["kept_versions"], found["public"]) == (2, 2, False)


def test_a_change_that_was_given_up_ends_with_its_time(fabric: Fabric) -> None:
    direct = Client.local(fabric.folder)
    pin = direct.create_pin("maps")
    name = direct.put(b"a map", pin=pin)
    direct.call("list/x", "append", {"value": 1})
    with holding_proxy(fabric) as (client, held):
        give_up(
            lambda: client.drop_pin(pin),
            lambda: client.take_down(name),
            lambda: client.delete_role("list/x"),
        )
    time.sleep(10.5)
    assert [send().status for send in held] == [503] * 3
    assert direct.get(name) == b"a map"
    assert direct.call("list/x", "read").value["values"] == [1]


def test_a_publication_that_was_given_up_ends_with_its_time(fabric: Fabric) -> None:
    late: list[Send] = []
    for holds_drafts in [True, False]:
        with holding_proxy(fabric, holds_drafts=holds_drafts) as (client, held):
            give_up(partial(client.datasets.publish, "obs", {"day": b"Monday"}))
        late += held
    time.sleep(10.5)
    assert [send().status for send in late] == [200, 503]
    assert list(Client.local(fabric.folder).datasets.list()) == []


@pytest.mark.parametrize("step", ["/draft", "/commit"])
def test_a_publication_whose_answer_is_lost_makes_one_version(fabric: Fabric, step: str) -> None:
    with proxy(fabric, lambda path, send: step in path and send().status < 300) as address:
        datasets = Client([address, fabric.url(0)], fabric.token).datasets
        assert datasets.publish("obs", {"a": b"1"}) == 1
    assert len(list(datasets.versions("obs"))) == 1


def test_a_publication_that_is_overtaken_sends_its_tree_once(fabric: Fabric) -> None:
    steps: list[str] = []

    def overtake(path: str, _: Send) -> bool:
        steps.append(path.removeprefix("/v1/datasets/obs/"))
        if path.endswith("revision=0"):
            Client.local(fabric.folder).datasets.publish("obs", {"a": b"2"}, keep=1)
        return False

    with proxy(fabric, overtake) as address:
        assert Client([address], fabric.token).datasets.publish("obs", {"a": b"1"}, keep=1) == 2
    assert steps == ["draft?keep=1", "commit?revision=0", "commit?revision=1"]


def test_a_change_that_is_always_overtaken_ends_with_its_patience(fabric: Fabric) -> None:
    tries = iter(range(300))

    def overtake(_path: str, _: Send) -> bool:
        if next(tries, None) is not None:
            Client.local(fabric.folder).datasets.publish("obs", {"a": b"2"})
        return False

    with proxy(fabric, overtake) as address, pytest.raises(RefusedError, match="changed"):
        Client([address], fabric.token, patience=0.2).datasets.publish("obs", {"a": b"1"})


@pytest.mark.parametrize("keep", [None, 1])
def test_a_commit_that_goes_on_elsewhere_conflicts_from_its_first_try(
    fabric: Fabric, keep: int | None
) -> None:
    other = Client.local(fabric.folder).datasets
    other.publish("obs", {"index": b"old"})

    def overtake(_: str, __: Send) -> bool:
        time.sleep(0.5)
        return bool(other.commit("obs", {"index": str(time.time()).encode()}, keep=keep))

    with proxy(fabric, overtake) as address:
        with pytest.raises(RequestError, match='"index" has changed'):
            Client([address, fabric.url(0)], fabric.token).datasets.commit("obs", {"index": b"x"})
        assert Client([address, fabric.url(0)], fabric.token).datasets.commit("obs", {"own": b"x"})


def test_a_folder_is_read_again_if_another_run_has_published_it(
    fabric: Fabric, tmp_path: Path
) -> None:
    other, file = Client.local(fabric.folder).datasets, tmp_path / "tree/a"
    file.parent.mkdir()
    file.write_bytes(b"wrong")

    def correct(path: str, _: Send) -> bool:
        if path.endswith("revision=0"):
            file.write_bytes(b"right")
            other.publish("obs", file.parent)
        return False

    with proxy(fabric, correct) as address:
        assert Client([address], fabric.token).datasets.publish("obs", file.parent) == 1
    assert b"".join(other.read("obs/a")) == b"right"
