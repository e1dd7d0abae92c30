"""A change that the Python client has given up does nothing when a proxy sends it on later."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import urllib3
from selvedge_client import Client, UnknownOutcomeError

from .conftest import Fabric

Held = list[Callable[[], urllib3.BaseHTTPResponse]]


@contextmanager
def holding_proxy(fabric: Fabric) -> Iterator[tuple[Client, Held]]:
    """A client of a proxy that passes reads on, and keeps each change with no answer."""
    held: Held = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            while "Transfer-Encoding" in self.headers and (size := int(self.rfile.readline(), 16)):
                body += self.rfile.read(size + 2)[:-2]
            del self.headers["Transfer-Encoding"]
            url, headers = fabric.url(0) + self.path, dict(self.headers)
            send = partial(
                urllib3.request, self.command, url, body=body, headers=headers, retries=False
            )
            if self.command == "GET":
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + send().data)
            else:
                held.append(send)

        do_POST = do_PUT = do_PATCH = do_DELETE = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield Client([f"http://127.0.0.1:{server.server_port}"], fabric.token, patience=0), held
        finally:
            server.shutdown()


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


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True)
def test_known_issue_a_publication_that_was_given_up_ends_with_its_time(fabric: Fabric) -> None:
    with holding_proxy(fabric) as (client, held):
        give_up(lambda: client.datasets.publish("obs", {"day": b"Monday"}))
    time.sleep(10.5)
    if held[0]().status == 201:
        pytest.fail("it was published, since nothing else had changed the dataset")
