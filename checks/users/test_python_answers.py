"""The Python client gives right answers or errors, in forks and behind odd proxies."""

import io
import multiprocessing
import pickle
import random
import signal
import ssl
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import combinations_with_replacement
from pathlib import Path
from types import SimpleNamespace

import pytest
import urllib3
from blake3 import blake3
from selvedge_client import (
    Client,
    RefusedError,
    RequestError,
    SelvedgeError,
    UnknownOutcomeError,
    WrongAnswerError,
    answers,
    lists,
)

from .conftest import Fabric

Answer = tuple[int, dict[str, str], bytes]
DATA = random.Random(1).randbytes(700_000)
SIZE = len(DATA)


@contextmanager
def proxy(answer: Callable[[str], Answer], *then: Fabric) -> Iterator[Client]:
    """A client of a server that answers each request from its path, and `then` of a gateway."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            while "Transfer-Encoding" in self.headers and (size := int(self.rfile.readline(), 16)):
                self.rfile.read(size + 2)
            status, headers, body = answer(self.path)
            self.send_response(status)
            for name, value in {"Content-Length": str(len(body)), **headers}.items():
                if value:
                    self.send_header(name, value)
            self.end_headers()
            with suppress(ConnectionError):
                self.wfile.write(body)

        do_POST = do_PUT = do_DELETE = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            peers = [f"http://127.0.0.1:{server.server_port}", *(it.url(0) for it in then)]
            yield Client(peers, then[0].token if then else "token")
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


@pytest.mark.parametrize(("headers", "expected"), [({}, 5), ({"Selvedge-Late": "400"}, 1)])
def test_a_client_leaves_a_gateway_that_is_late(
    fabric: Fabric, headers: dict[str, str], expected: int
) -> None:
    name, asked = Client.local(fabric.folder).put(b"a map"), []

    def answer(path: str) -> Answer:
        asked.append(path)
        return 200, headers, b"a map"

    with proxy(answer, fabric) as client:
        assert [client.get(name) for _ in range(5)] == [b"a map"] * 5
    assert len(asked) == expected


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


def nested(put: Callable[[bytes], str]) -> list[str]:
    """Stores `DATA` as a list of two lists of seven parts. Gives the chunks as they are read."""
    chunks = []

    def list_of(depth: int, parts: list[str], size: bytes) -> str:
        rows = b"".join(bytes.fromhex(it) + size for it in parts)
        return put(b"selvedge file 1\n" + bytes([depth, len(parts)]) + rows)

    for half in (0, SIZE // 2):
        parts = [put(DATA[at : at + 50_000]) for at in range(half, half + SIZE // 2, 50_000)]
        chunks += [list_of(0, parts, b"\xd0\x86\x03"), *parts]
    return [list_of(1, chunks[::8], b"\xb0\xae\x15"), *chunks]


class Store(dict[str, bytes]):
    """The chunks behind a proxy."""

    def put(self, data: bytes) -> str:
        """Keeps a chunk under its hash."""
        self[name := blake3(data).hexdigest()] = data
        return name

    def answer(self, path: str) -> Answer:
        """Serves whatever is kept under a name, with that name as its `ETag`."""
        name = path.removeprefix("/v1/chunks/")
        return 200, {"ETag": f'"{name}"', "Content-Length": ""}, self[name]


def test_every_range_of_nested_lists_is_what_a_gateway_serves(fabric: Fabric) -> None:
    client = Client.local(fabric.folder)
    name, *chunks = nested(client.put)
    headers = {"Authorization": f"Bearer {fabric.token}"}
    assert urllib3.request("GET", f"{fabric.url(0)}/v1/files/{name}", headers=headers).data == DATA
    edges = [0, 1, 49_999, 50_000, SIZE // 2, SIZE // 2 + 1, SIZE - 1, SIZE, SIZE + 1]
    for start, stop in combinations_with_replacement(edges, 2):
        assert b"".join(client.read_file(name, start, stop)) == DATA[start:stop]
    with pytest.raises(RequestError, match="not a file"):
        next(client.read_file(chunks[1]))
    lying = client.put(b"selvedge file 1\n\0\1" + bytes.fromhex(chunks[1]) + b"\7")
    with pytest.raises(RequestError, match="malformed"):
        next(client.read_file(lying))


def test_a_long_files_name_is_that_of_its_nested_lists(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(lists, "LIST_PARTS", 7)
    name, *chunks = nested(Store().put)
    assert lists.name_of([lists.Part(it, 50_000) for it in chunks[1:8] + chunks[9:]]) == name


@pytest.mark.parametrize("start", [0, 70_000])
@pytest.mark.parametrize("spoil", [b"", b"<h1>Back soon</h1>", slice(-1), slice(None, None, -1)])
def test_no_byte_of_a_spoilt_answer_is_returned(start: int, spoil: bytes | slice) -> None:
    store = Store()
    chunks = nested(store.put)
    with proxy(store.answer) as client:
        assert b"".join(client.read_file(chunks[0], start)) == DATA[start:]
        for name in [chunks[at] for at in (0, 1, 3, 9, -1)]:
            good, got = store[name], bytearray()
            store[name] = spoil if isinstance(spoil, bytes) else good[spoil]
            with pytest.raises(WrongAnswerError, match=name):
                for piece in client.read_file(chunks[0], start):
                    got += piece
            assert DATA[start:].startswith(got)
            store[name] = good


def test_a_download_keeps_every_part_before_one_that_is_gone_and_then_gives_the_cause() -> None:
    store, got = Store(), bytearray()
    chunks = nested(store.put)
    gone: Answer = 410, {}, b'{"error": "gone", "cause": "taken down"}'
    with (
        proxy(lambda path: gone if chunks[4] in path else store.answer(path)) as client,
        pytest.raises(RequestError, match="taken down"),
    ):
        for piece in client.read_file(chunks[0], 1):
            got += piece
    assert got == DATA[1:100_000]


PAGES = [b"", b"<html>", b"{}", b'{"hash": "00", "id": 1, "name": "a", "dropped": 1, "chunks": 1}']


@pytest.mark.parametrize("page", PAGES)
def test_a_proxys_success_answers_nothing(page: bytes) -> None:
    name = "0" * 64
    with proxy(lambda _: (200, {}, page)) as client:
        writes: list[Callable[[], object]] = [
            lambda: client.put(b"x"),
            lambda: client.put_file(io.BytesIO(b"x")),
            lambda: client.call("list/0", "append"),
            lambda: client.create_pin("b"),
            lambda: client.drop_pin(2),
            lambda: client.take_down(name),
            lambda: client.take_down_file(name, "name-only"),
        ]
        for write in writes:
            with pytest.raises(UnknownOutcomeError):
                write()
        reads: list[Callable[[], object]] = [
            lambda: next(client.read_file(name, 0, 0)),
            lambda: client.placement("list/0"),
            lambda: next(client.roles()),
            client.pins,
            client.space,
            client.status,
        ]
        for read in reads:
            with pytest.raises(WrongAnswerError):
                read()


@pytest.mark.parametrize(("length", "body"), [("", b"12"), ("6", b"<html>")])
def test_a_reply_that_may_be_cut_or_is_no_json_settles_no_call(length: str, body: bytes) -> None:
    answer: Answer = 200, {"Selvedge-Generation": "7", "Content-Length": length}, body
    with proxy(lambda _: answer) as client, pytest.raises(UnknownOutcomeError):
        client.call("list/0", "append")


def test_a_request_goes_past_a_proxys_page_to_the_next_peer(fabric: Fabric) -> None:
    with proxy(lambda _: (200, {}, b"{}"), fabric) as client:
        name = client.put_file(io.BytesIO(DATA))
    with proxy(lambda _: (200, {}, b"{}"), fabric) as client:
        assert b"".join(client.read_file(name)) == DATA


def test_retry_after_is_honoured(monkeypatch: pytest.MonkeyPatch) -> None:
    clock, asked, waits = [0.0], [], iter(["5", "nonsense", "3600"])
    # Only the client gets this clock, or any other thread's sleep would move it.
    model = SimpleNamespace(
        monotonic=lambda: clock[-1], sleep=lambda seconds: clock.append(clock[-1] + seconds)
    )
    monkeypatch.setattr("selvedge_client.transport.time", model)

    def busy(*_: object, **__: object) -> urllib3.HTTPResponse:
        asked.append(int(clock[-1]))
        body = b'{"error": "refused", "cause": "busy"}'
        return urllib3.HTTPResponse(body, {"Retry-After": next(waits, "")}, 503)

    # It has no socket either, since a moment's trouble with one would cost seconds on that clock.
    client = Client(["http://127.0.0.1:1"], "token")
    monkeypatch.setattr(client._transport._pool, "request", busy)
    with pytest.raises(RefusedError):
        client.status()
    assert asked == [0, 5, 5]


def test_a_refusal_that_needs_an_operator_is_final_if_nothing_may_have_run() -> None:
    body = b'{"error": "refused", "cause": "suspended"}'
    refusal: Answer = 503, {"Selvedge-Needs-Operator": "true"}, body
    answers = iter([refusal, (504, {}, b""), refusal, (200, {}, b'{"id": "a", "ready": true}')])
    with proxy(lambda _: next(answers)) as client:
        with pytest.raises(RefusedError, match="suspended"):
            client.status()
        assert client.status()["id"] == "a"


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


def test_a_refusal_over_https_is_read_though_the_upload_was_cut_off(tmp_path: Path) -> None:
    pem, key = str(tmp_path / "cert.pem"), str(tmp_path / "key.pem")
    make = (
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -addext subjectAltName=IP:127.0.0.1"
    )
    subprocess.run([*make.split(), "-out", pem, "-keyout", key], check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem, key)

    class Refuser(BaseHTTPRequestHandler):
        disable_nagle_algorithm = True

        def do_POST(self) -> None:
            body = b'{"error": "gone", "cause": "dropped"}'
            self.wfile.write(b"HTTP/1.1 410 \r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    with ThreadingHTTPServer(("127.0.0.1", 0), Refuser) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.handle_request).start()
        client = Client([f"https://127.0.0.1:{server.server_port}"], "t", ca_file=pem, patience=0)
        with pytest.raises(RequestError, match="dropped"):
            client.put_file(io.BytesIO(bytes(64 << 20)))


def test_asking_again_with_a_key_never_says_not_done() -> None:
    refusal = b'{"error": "refused", "cause": "it is suspended"}'
    with proxy(lambda _: (503, {"Selvedge-Needs-Operator": "true"}, refusal)) as client:
        with pytest.raises(RefusedError):
            client.call("list/0", "append")
        with pytest.raises(UnknownOutcomeError, match="suspended"):
            client.call("list/0", "append", key="k")


def test_a_call_that_ran_stays_in_doubt_while_its_gateway_is_gone(fabric: Fabric) -> None:
    client = Client([fabric.url(0)], fabric.token, timeout=1, patience=0.5)
    other = Client([fabric.url(1)], fabric.token)
    fabric.send_signal(0, signal.SIGSTOP)
    with pytest.raises(UnknownOutcomeError) as doubt:
        client.call("list/0", "append", {"value": "pay"})
    fabric.send_signal(0, signal.SIGCONT)
    other.call("list/0", "append", {"value": "pay"}, key=doubt.value.key)
    fabric.send_signal(0, signal.SIGKILL)
    # The second time, no connection is left whose end could raise a doubt of its own.
    for _ in range(2):
        with pytest.raises(UnknownOutcomeError) as again:
            client.call("list/0", "append", {"value": "pay"}, key=doubt.value.key)
        assert again.value.key == doubt.value.key
    assert other.call("list/0", "read", {"from": 0}).value["values"] == ["pay"]


def test_errors_pass_between_processes() -> None:
    for error in [RequestError(400, "invalid", "why"), UnknownOutcomeError("why", "k")]:
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_bad_local_input_is_named(fabric: Fabric, tmp_path: Path) -> None:
    client = Client([fabric.url(0)], fabric.token, patience=1)
    with open(tmp_path / "file", "wb") as file, pytest.raises(OSError, match="read"):
        client.put_file(file)
    with pytest.raises(ValueError, match="no file system allows"):
        client.datasets.publish("obs", {"a\0b": b""})


def test_a_range_of_a_dataset_is_checked(fabric: Fabric) -> None:
    Client.local(fabric.folder).datasets.publish("obs", {"large": DATA, "small": DATA[:99]})

    def spoil(path: str) -> Answer:
        token = {"Authorization": f"Bearer {fabric.token}"}
        answer = urllib3.request("GET", fabric.url(0) + path, headers=token, timeout=60)
        return 200, {"Selvedge-Version": "1"}, answer.data.replace(DATA[10:30], bytes(20))

    with proxy(spoil) as client:
        assert b"".join(client.datasets.read("obs/large", SIZE - 9)) == DATA[-9:]
        for address in ["obs/large", "obs/small"]:
            with pytest.raises(WrongAnswerError):
                next(client.datasets.read(address, 5, 50))


def test_a_key_holds_for_equal_arguments_in_any_order(fabric: Fabric) -> None:
    client = Client.local(fabric.folder)
    for value in [{"a": 1, 2: [{"c": 3, "d": 4}]}, {2: [{"d": 4, "c": 3}], "a": 1}]:
        assert client.call("list/0", "append", {"value": value}, key="k").value == {"index": 0}


def test_a_token_is_trimmed_and_no_error_quotes_it(fabric: Fabric) -> None:
    Client([fabric.url(0)], fabric.token + "\n").pins()
    with pytest.raises(ValueError, match=r"^a token has only printable ASCII characters$"):
        Client([fabric.url(0)], "secret\nmore")


def test_python_reads_a_file_once_through_a_cache_that_ignores_ranges(fabric: Fabric) -> None:
    data, sent = random.Random(1).randbytes(24 << 20), list[int]()
    Client.local(fabric.folder).datasets.publish("obs", {"large": data})

    def ignore_range(path: str) -> Answer:
        token = {"Authorization": f"Bearer {fabric.token}"}
        answer = urllib3.request("GET", fabric.url(0) + path, headers=token, timeout=60)
        sent.append(len(answer.data))
        return 200, {"Selvedge-Version": "1"}, answer.data

    with proxy(ignore_range) as client:
        assert blake3(b"".join(client.datasets.read("obs/large"))).digest() == blake3(data).digest()
    assert sum(sent) < 1.1 * len(data)


def test_a_doubtful_calls_key_holds_for_the_same_arguments(fabric: Fabric) -> None:
    arguments = {"value": {"name": "x", "age": 1}}

    def lose_the_answer(_: urllib3.BaseHTTPResponse) -> None:
        raise urllib3.exceptions.ProtocolError

    with pytest.MonkeyPatch.context() as patch, pytest.raises(UnknownOutcomeError) as doubt:
        patch.setattr(answers, "reply", lose_the_answer)
        Client([fabric.url(0)], fabric.token, patience=1).call("list/0", "append", arguments)
    again = Client.local(fabric.folder).call("list/0", "append", arguments, key=doubt.value.key)
    assert again.value == {"index": 0}
