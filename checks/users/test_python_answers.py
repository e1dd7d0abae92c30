"""The Python client gives right answers or errors, in forks and behind odd proxies."""

import io
import multiprocessing
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from selvedge_client import Client, RefusedError, RequestError, SelvedgeError, UnknownOutcomeError

from .conftest import Fabric

Answer = tuple[int, dict[str, str], bytes]
DATA = random.Random(1).randbytes(700_000)
SIZE = len(DATA)


@contextmanager
def proxy(answer: Callable[[str], Answer]) -> Iterator[Client]:
    """A client of a server that answers each request from its `Range`."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, body = answer(self.headers.get("Range", ""))
            self.send_response(status)
            for name, value in {"Content-Length": str(len(body)), **headers}.items():
                if value:
                    self.send_header(name, value)
            self.end_headers()
            with suppress(ConnectionError):
                self.wfile.write(body)

        def do_POST(self) -> None:
            self.do_GET()

        def do_PUT(self) -> None:
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield Client([f"http://127.0.0.1:{server.server_port}"], "token")
        finally:
            server.shutdown()


def test_forks_get_their_own_answers(fabric: Fabric) -> None:
    client = Client.local(fabric.folder)
    client.status()

    def work(worker: int) -> None:
        for number in range(100):
            data = f"{worker} {number}".encode()
            assert client.get(client.put(data)) == data
            assert client.placement(f"list/{worker}")["role"] == f"list/{worker}"

    forks = [multiprocessing.get_context("fork").Process(target=work, args=[n]) for n in range(4)]
    for fork in forks:
        fork.start()
    work(4)
    for fork in forks:
        fork.join()
    assert [fork.exitcode for fork in forks] == [0] * 4


def test_chunks_are_checked_against_their_hash() -> None:
    with proxy(lambda _: (200, {}, b'{"hash": "00"}')) as client:
        with pytest.raises(SelvedgeError, match="have the hash"):
            client.get("0" * 64)
        with pytest.raises(SelvedgeError, match="have the hash"):
            client.put(b"x")


def test_a_wrong_base_url_proves_nothing_absent(fabric: Fabric) -> None:
    client = Client([fabric.url(0) + "/v1"], fabric.token)
    with pytest.raises(RequestError, match="no such path"):
        client.get("0" * 64)
    with pytest.raises(RequestError, match="no such path"):
        client.put_file(io.BytesIO(b"x"))


def test_keys_that_differ_are_different_calls(fabric: Fabric) -> None:
    client, keys = Client.local(fabric.folder), ["a", "a ", " a", '"a"', '"a\\', " "]
    for index, key in [*enumerate(keys)] * 2:
        assert client.call("list/0", "append", {"value": 1}, key=key).value == {"index": index}
    with pytest.raises(ValueError, match="printable"):
        client.call("list/0", "append", {"value": 1}, key="a\t")


def blocks(asked: str) -> Answer:
    """Answers with the block of 100,000 bytes that has the first byte asked for."""
    first = int(asked.removeprefix("bytes=").split("-")[0] or 0) // 100_000 * 100_000
    if first >= SIZE:
        return 416, {}, b'{"error": "bad_range", "cause": ""}'
    given = f"bytes {first}-{first + 99_999}/{SIZE}"
    return 206, {"Content-Range": given}, DATA[first : first + 100_000]


@pytest.mark.parametrize(("start", "stop"), [(0, None), (2, 6), (300_000, 10**6), (SIZE, None)])
def test_a_range_is_right_whatever_part_a_proxy_sends(start: int, stop: int | None) -> None:
    bodies = iter([DATA[:400_000], DATA])
    for answer in [lambda _: (200, {"Content-Length": str(SIZE)}, next(bodies)), blocks]:
        with proxy(answer) as client:
            assert b"".join(client.read_file("f", start, stop)) == DATA[start:stop]


@pytest.mark.parametrize("answer", [blocks("bytes=100000-"), (200, {"Content-Length": ""}, b"x")])
def test_a_download_that_cannot_be_right_fails(answer: Answer) -> None:
    with proxy(lambda _: answer) as client, pytest.raises(SelvedgeError, match="the answer"):
        next(client.read_file("f"))


def test_a_download_that_is_cut_short_keeps_every_byte_and_then_gives_the_cause() -> None:
    def cut_at_100(wanted: str) -> Answer:
        if wanted == "bytes=100-":
            return 410, {}, b'{"error": "gone", "cause": "taken down"}'
        return 206, {"Content-Range": "bytes 1-999/1000", "Content-Length": "999"}, DATA[1:100]

    got = bytearray()
    with proxy(cut_at_100) as client, pytest.raises(RequestError, match="taken down"):
        for piece in client.read_file("f", 1):
            got += piece
    assert got == DATA[1:100]


def test_retry_after_is_honoured(monkeypatch: pytest.MonkeyPatch) -> None:
    clock, asked, waits = [0.0], [], iter(["5", "nonsense", "3600"])
    monkeypatch.setattr(time, "monotonic", lambda: clock[-1])
    monkeypatch.setattr(time, "sleep", lambda seconds: clock.append(clock[-1] + seconds))

    def busy(_: str) -> Answer:
        asked.append(int(clock[-1]))
        return 503, {"Retry-After": next(waits, "")}, b'{"error": "refused", "cause": "busy"}'

    with proxy(busy) as client, pytest.raises(RefusedError):
        client.status()
    assert asked == [0, 5, 5]


def test_a_refusal_that_needs_an_operator_is_final_if_nothing_may_have_run() -> None:
    body = b'{"error": "refused", "cause": "suspended"}'
    refusal: Answer = 503, {"Selvedge-Needs-Operator": "true"}, body
    answers = iter([refusal, (504, {}, b""), refusal, (200, {}, b"{}")])
    with proxy(lambda _: next(answers)) as client:
        with pytest.raises(RefusedError, match="suspended"):
            client.status()
        assert client.status() == {}


@pytest.mark.parametrize(("generation", "is_final"), [("0", False), ("7", True)])
@pytest.mark.parametrize(("status", "code"), [(404, "no_such_method"), (400, "bad_argument")])
def test_a_missing_method_or_unfit_argument_settles_a_call_only_if_the_role_said_so(
    generation: str, status: int, code: str, *, is_final: bool
) -> None:
    body = f'{{"error": "{code}", "cause": ""}}'.encode()
    answers: Iterator[Answer] = iter(
        [(504, {}, b""), (status, {"Selvedge-Generation": generation}, body)]
    )
    expected = RequestError if is_final else UnknownOutcomeError
    with proxy(lambda _: next(answers)) as client, pytest.raises(expected):
        client.call("list/0", "pop")


def test_a_rejection_settles_a_call_under_generation_0_too() -> None:
    body = b'{"error": "rejected", "cause": "empty"}'
    answers: Iterator[Answer] = iter([(504, {}, b""), (409, {"Selvedge-Generation": "0"}, body)])
    with proxy(lambda _: next(answers)) as client, pytest.raises(RequestError, match="rejected"):
        client.call("list/0", "peek")


@pytest.mark.parametrize("status", [408, 429, 500, 520])
def test_a_proxys_own_failure_is_retried(status: int) -> None:
    reply: Answer = 200, {"Selvedge-Generation": "7"}, b"1"
    answers: Iterator[Answer] = iter([(status, {}, b"<html>"), reply])
    with proxy(lambda _: next(answers)) as client:
        assert client.call("list/0", "append").value == 1


@pytest.mark.parametrize("status", [200, 302, 403, 404])
def test_only_a_gateway_settles_a_write(status: int) -> None:
    with proxy(lambda _: (status, {}, b"<html>")) as client:
        with pytest.raises(UnknownOutcomeError) as raised:
            client.call("list/0", "append", key="k")
        assert raised.value.key == "k"
        with pytest.raises(UnknownOutcomeError):
            client.take_down("0" * 64)
