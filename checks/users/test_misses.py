"""Mirrors that fetch on a miss, from origins on loopback."""

import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import urllib3
from selvedge_client import Client, RequestError
from selvedge_client.fs import SelvedgeFileSystem

from .conftest import LIMIT_S, Fabric
from .test_origins import (
    TREE,
    WEED,
    Handler,
    Origin,
    ask,
    mirrored,
    nginx,
    seaweed,
    until,
    write,
)

LARGE = random.Random(2).randbytes(6_000_000)
POOL = urllib3.PoolManager(maxsize=200, timeout=LIMIT_S)


@pytest.fixture(autouse=True)
def allowed(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SELVEDGE_PEER_PRIVATE_ORIGINS", "true")


class Slow(Origin):
    """It sends the second half of `large` only once `gate` is open, from what it has by then."""

    def __init__(self) -> None:
        super().__init__()
        self.files["large"], self.gate, self.hook = LARGE, threading.Event(), self.send

    def send(self, request: Handler) -> bool:
        if request.path[1:] not in self.files:
            return request.answer(404)
        if (request.command, request.path) != ("GET", "/large"):
            return False
        self.reads["large"] += 1
        data = self.files["large"]
        request.answer(200, data, len(data) // 2, ETag=f'"{hash(data)}"')
        self.gate.wait(LIMIT_S)
        request.wfile.write(self.files["large"][len(data) // 2 :])
        return True


@pytest.fixture
def origin() -> Iterator[Slow]:
    with Slow() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.gate.set()
        server.shutdown()


def add(fabric: Fabric, url: str, *more: str) -> None:
    ask(fabric, "mirror", "add", "obs", url, "--on-miss", *(more or ["--max-size=1GB", "--public"]))


def begin(fabric: Fabric, path: str, peer: int = 0, **headers: str) -> urllib3.BaseHTTPResponse:
    url = f"{fabric.url(peer)}/d/obs/latest/{path}"
    retries = urllib3.Retry(connect=0, read=0, redirect=1, respect_retry_after_header=False)
    return POOL.request("GET", url, headers=headers, preload_content=False, retries=retries)


def get(fabric: Fabric, path: str, peer: int = 0, **headers: str) -> tuple[int, bytes]:
    answer = begin(fabric, path, peer, **headers)
    return answer.status, answer.read()


def test_a_crowd_costs_one_fetch_and_gets_bytes_as_they_come(fabric: Fabric, origin: Slow) -> None:
    add(fabric, origin.url)
    begun = threading.Barrier(201, timeout=LIMIT_S)

    def read(number: int) -> bool:
        answer = begin(fabric, "large", number % 5)
        first = answer.read(1_000_000)
        begun.wait()
        return first + answer.read() == LARGE

    with ThreadPoolExecutor(200) as pool:
        reads = pool.map(read, range(200))
        begun.wait()
        assert get(fabric, "large", Range="bytes=5-900000") == (206, LARGE[5:900001])
        assert get(fabric, "007") == (200, origin.files["007"]), "it does not wait for the other"
        origin.gate.set()
        assert all(reads)
        small = pool.map(lambda it: get(fabric, "008", it % 5), range(200))
        assert set(small) == {(200, origin.files["008"])}
    assert +origin.reads == {"large": 1, "007": 1, "008": 1}
    assert mirrored(fabric) == {it: origin.files[it] for it in origin.reads}


def test_what_was_fetched_outlives_nginx(fabric: Fabric, tmp_path: Path) -> None:
    write(root := tmp_path / "origin", TREE)
    with nginx(root) as url:
        add(fabric, url)
        with ThreadPoolExecutor(200) as pool:
            reads = pool.map(lambda it: get(fabric, "d/large", it % 5), range(200))
            assert set(reads) == {(200, TREE["d/large"])}
        assert (tmp_path / "requests").read_text().count('"GET ') == 1
        datasets = Client([fabric.url(1)], fabric.token).datasets
        for path in ["a b+c%20&?#.csv", "empty", "d/e/ünï", "many/1099", "d/large"]:
            assert b"".join(datasets.read(f"obs/{path}")) == TREE[path]
        assert [get(fabric, it)[0] for it in ["none", "d/%2e%2e/%2e%2e/x"]] == [404, 400]
        (root / "d/e/ünï").unlink()
        ask(fabric, "mirror", "sync", "obs")
        assert get(fabric, "d/e/ünï")[0] == 404
        assert "d/e/ünï" not in mirrored(fabric)
    ask(fabric, "mirror", "sync", "obs")
    assert get(fabric, "d/large", 3) == (200, TREE["d/large"])
    assert get(fabric, "d0")[0] == 502
    assert "refused" in ask(fabric, "mirror", "list")["mirrors"][0]["last_error"]["cause"]


@pytest.mark.skipif(not WEED.exists(), reason="SeaweedFS is not installed")
def test_a_private_mirror_of_a_bucket_fetches_only_for_its_readers(
    fabric: Fabric, tmp_path: Path
) -> None:
    write(root := tmp_path / "origin", {"d/large": LARGE})
    with seaweed(tmp_path / "weed") as (endpoint, fill):
        fill(root)
        add(fabric, "s3://bucket/pre fix", "--max-size=1GB", f"--endpoint={endpoint}", "--signed")
        own, other = (
            ask(fabric, "token", "create", it, f"--read={it}", "--write=*/*")["token"]
            for it in ["obs", "other"]
        )
        assert get(fabric, "d/large")[0] == 401
        assert get(fabric, "d/large", Authorization=f"Bearer {other}")[0] == 403
        with pytest.raises(RequestError, match="admin token"):
            wish = {"path": "d/large", "seen": 0}
            Client([fabric.url(0)], other).call("dataset-mirror/obs", "want", wish)
        assert mirrored(fabric) == {}
        assert get(fabric, "d/large", Authorization=f"Bearer {own}") == (200, LARGE)
        assert get(fabric, "none", Authorization=f"Bearer {own}")[0] == 404


def test_no_read_mixes_two_of_the_origins_versions(fabric: Fabric, origin: Slow) -> None:
    add(fabric, origin.url)
    answer = begin(fabric, "large")
    assert answer.read(1000) == LARGE[:1000]
    led = "large?latest=" + answer.headers["ETag"].strip('"')
    new = origin.files["large"] = LARGE[::-1]
    origin.gate.set()
    with pytest.raises(urllib3.exceptions.ProtocolError):
        answer.read()
    until(lambda: get(fabric, "large") == (200, new))
    assert get(fabric, led, Range="bytes=1000-")[0] == 410
    resumed = {"Range": "bytes=1000-", "If-Range": answer.headers["ETag"]}
    assert get(fabric, "large", 0, **resumed) == (200, new)


def test_only_the_origin_calls_a_path_absent(fabric: Fabric, origin: Slow) -> None:
    add(fabric, origin.url)
    assert POOL.request("GET", f"{fabric.url(0)}/d/obs/1/000").status == 400
    assert POOL.request("GET", f"http://{fabric.peers[0]['s3']}/obs/1/000").status == 400
    system = SelvedgeFileSystem(folder=fabric.folder)
    assert all(system.cat_file(f"obs/{it}") == origin.files[it] for it in ["000", "001", "000"])
    assert not system.exists("obs/none")
    origin.hook = lambda it: it.answer(500)
    with pytest.raises(RequestError, match="origin_failed"):
        system.exists("obs/002")


def test_a_file_that_the_dataset_has_lost_or_a_new_plan_has_dropped_is_fetched(
    fabric: Fabric, origin: Slow
) -> None:
    add(fabric, origin.url)
    assert [get(fabric, it)[0] for it in ["000", "001", "x" * 256]] == [200, 200, 400]
    assert get(fabric, "unread/", Accept="application/json")[0] == 400
    ask(fabric, "dataset", "commit", "obs", "--delete=000")
    assert get(fabric, "000") == (200, origin.files["000"])
    origin.hook = lambda _: not origin.gate.wait(LIMIT_S)
    with ThreadPoolExecutor() as pool:
        read = pool.submit(get, fabric, "002")
        until(lambda: origin.busy)
        add(fabric, origin.url)
        origin.gate.set()
        assert read.result() == (200, origin.files["002"])


def test_an_origins_error_is_no_absence(fabric: Fabric, origin: Slow) -> None:
    add(fabric, origin.url)
    assert get(fabric, "000")[0] == 200
    for number, origin.hook in enumerate(
        [
            lambda it: it.answer(500),
            lambda it: it.answer(403),
            lambda it: it.answer(200, bytes(9000), cut=100),
            lambda it: it.answer(429, Retry_After="60"),
        ],
        1,
    ):
        ask(fabric, "mirror", "sync", "obs")
        assert get(fabric, f"00{number}")[0] == (503 if number == 4 else 502)
        assert get(fabric, "000") == (200, origin.files["000"])
    assert mirrored(fabric).keys() == {"000"}


def test_the_files_that_were_checked_longest_ago_make_room(fabric: Fabric, origin: Slow) -> None:
    add(fabric, origin.url, "--max-size=16000", "--public")
    origin.files["a/b/c"] = bytes(5000)
    for name in ["000", "a/b/c", "002", "sync", "000", "003", "004"]:
        if name == "sync":
            ask(fabric, "mirror", "sync", "obs")
        else:
            assert get(fabric, name) == (200, origin.files[name])
    assert (set(mirrored(fabric)), origin.reads["000"]) == ({"000", "003", "004"}, 1)
    status, cause = get(fabric, "large")
    assert status == 502 and b"--max-size" in cause and not origin.reads["large"]
    with ThreadPoolExecutor(50) as pool:
        names = [f"0{it}" for it in range(10, 99)]
        reads = pool.map(lambda it: get(fabric, it), names)
        for name, (status, data) in zip(names, reads, strict=True):
            assert status == 503 or data == origin.files[name]
    until(lambda: len(mirrored(fabric)) <= 3)


def test_a_kept_file_is_checked_while_downloads_fill_the_origins_connections(
    fabric: Fabric, origin: Slow
) -> None:
    add(fabric, origin.url)
    assert get(fabric, "000")[0] == 200
    ask(fabric, "mirror", "sync", "obs")
    origin.hook = lambda it: it.command == "GET" and not origin.gate.wait(2 * LIMIT_S)
    with ThreadPoolExecutor(12) as pool:
        reads = pool.map(lambda it: get(fabric, f"0{it}")[0], range(10, 22))
        until(lambda: origin.busy >= 7)
        time.sleep(1)
        assert get(fabric, "000")[0] == 200
        until(lambda: ask(fabric, "mirror", "list")["mirrors"][0]["on_miss"]["wanted"] == 12)
        assert origin.reads["010"] == 0 and origin.busiest <= 8
        origin.gate.set()
        assert set(reads) == {200}


def test_a_download_goes_on_when_the_owner_is_killed(fabric: Fabric, origin: Slow) -> None:
    add(fabric, origin.url)
    owner = Client([fabric.url(0)], fabric.token).placement("dataset-mirror/obs")["owner"]
    at = next(at for at, it in enumerate(fabric.peers) if it["id"] == owner)
    answer = begin(fabric, "large", (at + 1) % 5)
    first = answer.read(1_000_000)
    fabric.kill(at)
    until(lambda: origin.reads["large"] == 2)
    origin.gate.set()
    assert first + answer.read() == LARGE


def test_no_byte_of_a_file_that_is_taken_down_comes_by_another_path(
    fabric: Fabric, origin: Slow
) -> None:
    add(fabric, origin.url)
    origin.files["twin"] = LARGE
    assert get(fabric, "twin") == (200, LARGE)
    ask(fabric, "dataset", "takedown", "obs/twin", "--for-good")
    until(lambda: get(fabric, "twin")[0] == 410)
    with ThreadPoolExecutor() as pool:
        read = pool.submit(get, fabric, "large", Range="bytes=0-99")
        time.sleep(2)
        origin.gate.set()
        assert read.result()[0] == 410


@pytest.mark.parametrize("is_public", [True, False])
def test_a_mirror_whose_version_is_retired_goes_on_with_the_access_that_it_had(
    fabric: Fabric, origin: Slow, is_public: bool
) -> None:
    add(fabric, origin.url)
    if not is_public:
        ask(fabric, "dataset", "set", "obs", "--private")
    datasets = Client([fabric.url(1)], fabric.token).datasets

    def retire() -> None:
        ask(fabric, "dataset", "retire", f"obs@{next(datasets.list())['version']}")

    for _ in range(2):
        retire()
        with ThreadPoolExecutor(10) as pool:
            statuses = set(pool.map(lambda it: get(fabric, "000", it % 5)[0], range(10)))
        assert statuses == {200 if is_public else 401}
        if is_public:
            retire()
        assert not list(datasets.list()), "a stranger has had a private mirror make a version"
        assert b"".join(datasets.read("obs/000")) == origin.files["000"]
    ask(fabric, "mirror", "remove", "obs")
    retire()
    assert get(fabric, "000", Authorization=f"Bearer {fabric.token}")[0] == 410
    add(fabric, origin.url, "--max-size=1GB")
    assert get(fabric, "000")[0] == 401


def test_a_folder_that_has_become_a_file_is_fetched_and_the_reverse(
    fabric: Fabric, origin: Slow
) -> None:
    add(fabric, origin.url)
    old = "d"
    origin.files[old] = b"inner"
    for new in ["d/e", "d", "d/e/f", "d/e"]:
        assert get(fabric, old) == (200, b"inner")
        origin.files[new] = origin.files.pop(old)
        ask(fabric, "mirror", "sync", "obs")
        assert get(fabric, new) == (200, b"inner")
        assert get(fabric, old)[0] != 200
        assert mirrored(fabric) == {new: b"inner"}
        old = new


def test_a_file_that_nginx_has_made_a_folder_is_served_no_more(
    fabric: Fabric, tmp_path: Path
) -> None:
    write(root := tmp_path / "origin", {"d": b"outer"})
    with nginx(root) as url:
        add(fabric, url)
        assert get(fabric, "d") == (200, b"outer")
        (root / "d").unlink()
        write(root, {"d/e": b"inner"})
        ask(fabric, "mirror", "sync", "obs")
        assert get(fabric, "d/", Accept="application/json")[0] == 400
        system = SelvedgeFileSystem(folder=fabric.folder)
        assert (system.info("obs/d")["type"], mirrored(fabric)) == ("directory", {})
        assert system.cat_file("obs/d/e") == b"inner"
        assert ask(fabric, "mirror", "list")["mirrors"][0]["last_error"] is None
    ask(fabric, "mirror", "sync", "obs")
    assert SelvedgeFileSystem(folder=fabric.folder).ls("obs/d", detail=False) == ["obs/d/e"]


def test_a_file_that_makes_room_spares_the_folder_that_has_taken_its_path(
    fabric: Fabric, origin: Slow
) -> None:
    add(fabric, origin.url, "--max-size=11000", "--public")
    origin.files["d"] = bytes(5000)
    assert get(fabric, "d")[0] == 200
    origin.files["d/e"] = origin.files.pop("d")
    assert [get(fabric, it)[0] for it in ["d/e", "000"]] == [200, 200]
    assert mirrored(fabric).keys() == {"d/e", "000"}


def test_files_are_checked_after_somebody_else_has_committed(fabric: Fabric, origin: Slow) -> None:
    add(fabric, origin.url)
    assert [get(fabric, it)[0] for it in ["000", "001"]] == [200, 200]
    number = ask(fabric, "dataset", "commit", "obs", "--delete=001")["version"]
    assert POOL.request("GET", f"{fabric.url(0)}/d/obs/{number}/002").status == 400
    origin.files["000"] = b"new"
    ask(fabric, "mirror", "sync", "obs")
    assert get(fabric, "000") == (200, b"new")
