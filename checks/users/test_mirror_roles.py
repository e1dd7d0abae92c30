"""What a mirror promises about its orders, its old copies, its runs and takedowns."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from blake3 import blake3
from selvedge_client import Client

from .conftest import LIMIT_S, Fabric
from .test_misses import Slow, add, allowed, get, origin
from .test_origins import Handler, ask, mirrored, run, until

__all__ = ["allowed", "origin"]


def trickle(request: Handler, data: bytes, step: int, gate: threading.Event) -> bool:
    """Sends `step` bytes each tenth of a second, and the rest once `gate` is open."""
    request.answer(200, data, len(data), ETag=f'"{hash(data)}"')
    request.close_connection = False
    for at in range(0, len(data) * (request.command == "GET"), step):
        request.wfile.write(data[at : at + step])
        gate.wait(0.1)
    return True


def test_a_path_that_was_never_fetched_is_not_absent_after_the_mirror_has_gone(
    fabric: Fabric, origin: Slow
) -> None:
    add(fabric, origin.url)
    assert get(fabric, "000")[0] == 200
    ask(fabric, "mirror", "remove", "obs")
    assert [get(fabric, it)[0] for it in ["000", "001"]] == [200, 400]


def test_leave_to_shrink_ends_with_the_next_order(fabric: Fabric, origin: Slow) -> None:
    origin.files = {f"{it:03}": b"data" for it in range(20)}
    origin.hook = lambda _: False
    ask(fabric, "mirror", "add", "obs", origin.url, "--public")
    ask(fabric, "mirror", "sync", "obs")
    add(fabric, origin.url)
    ask(fabric, "mirror", "sync", "obs", "--allow-shrink")
    origin.files = {"000": b"data"}
    ask(fabric, "mirror", "add", "obs", origin.url, "--keep=1")
    assert run(fabric, "mirror", "sync", "obs").returncode
    assert len(mirrored(fabric)) == 20


def test_a_whole_mirrors_files_make_room_and_its_versions_stay(
    fabric: Fabric, origin: Slow
) -> None:
    origin.files = {f"{it:03}": random.randbytes(1000) for it in range(600)}
    origin.hook = lambda _: False
    ask(fabric, "mirror", "add", "obs", origin.url, "--public")
    ask(fabric, "mirror", "sync", "obs")
    add(fabric, origin.url, "--max-size=5000")
    assert get(fabric, "000") == (200, origin.files["000"])
    datasets = Client.local(fabric.folder).datasets
    until(lambda: list(datasets.versions("obs"))[-1]["bytes"] <= 5000)
    assert "000" in mirrored(fabric) and len(list(datasets.ls("obs@1"))) == 600


def test_a_copy_is_not_given_for_an_earlier_failure_or_another_origins(
    fabric: Fabric, origin: Slow
) -> None:
    add(fabric, origin.url, "--max-size=1GB", "--public", "--every=1s")
    old = origin.files["000"]
    assert get(fabric, "000") == (200, old)
    origin.hook = lambda it: it.answer(500)
    ask(fabric, "mirror", "sync", "obs")
    assert get(fabric, "000") == (200, old)
    origin.hook, origin.files["000"] = origin.send, b"new"
    assert get(fabric, "000") == (200, b"new")
    origin.hook = lambda it: it.answer(500)
    add(fabric, origin.url + "other/")
    assert get(fabric, "000")[0] == 502


def test_a_copy_is_not_given_for_a_file_that_has_outgrown_the_mirror(
    fabric: Fabric, origin: Slow
) -> None:
    add(fabric, origin.url, "--max-size=6000", "--public")
    assert get(fabric, "000")[0] == 200
    origin.files["000"] = bytes(7000)
    ask(fabric, "mirror", "sync", "obs")
    status, cause = get(fabric, "000")
    assert status == 502 and b"--max-size" in cause


def test_downloads_hold_up_no_check_and_bring_no_old_bytes(fabric: Fabric, origin: Slow) -> None:
    add(fabric, origin.url)
    assert {get(fabric, it)[0] for it in ["000", "001", "002"]} == {200}
    data = origin.files["large"][:100_000]
    origin.hook = lambda it: it.path.startswith("/slow") and trickle(it, data, 50, origin.gate)
    with ThreadPoolExecutor(20) as pool:
        pool.map(lambda it: get(fabric, f"slow-{it}"), range(20))
        until(lambda: ask(fabric, "mirror", "list")["mirrors"][0]["on_miss"]["wanted"] == 20)
        origin.files["000"], origin.files["002"] = b"new", bytes(500_000)
        ask(fabric, "mirror", "sync", "obs")
        assert all(get(fabric, it) == (200, origin.files[it]) for it in ["000", "001"])
        assert get(fabric, "002")[0] == 503
        origin.gate.set()
    until(lambda: get(fabric, "002") == (200, origin.files["002"]))


def test_a_silent_origin_brings_kept_copies_and_refusals(fabric: Fabric, origin: Slow) -> None:
    add(fabric, origin.url)
    kept, cold = ([f"0{it}" for it in range(first, first + 20)] for first in [10, 30])
    assert {get(fabric, it)[0] for it in kept} == {200}
    origin.hook = lambda _: not origin.gate.wait(2 * LIMIT_S)
    ask(fabric, "mirror", "sync", "obs")
    with ThreadPoolExecutor(40) as pool:
        statuses = list(pool.map(lambda it: get(fabric, it)[0], kept + cold))
    assert statuses == [200] * 20 + [503] * 20


def test_a_connection_that_hangs_keeps_no_change_from_readers(fabric: Fabric, origin: Slow) -> None:
    add(fabric, origin.url)
    old = origin.files["000"]
    assert get(fabric, "000") == (200, old)
    origin.hook = lambda _: not origin.gate.wait(2 * LIMIT_S)
    ask(fabric, "mirror", "sync", "obs")
    assert get(fabric, "000") == (200, old)
    origin.hook, origin.files["000"] = origin.send, b"new"
    until(lambda: origin.reads["000"] == 2)
    assert ask(fabric, "mirror", "list")["mirrors"][0]["last_error"] is None
    assert get(fabric, "000") == (200, b"new")


def test_python_waits_for_a_fetch_that_moves(fabric: Fabric, origin: Slow) -> None:
    add(fabric, origin.url)
    data = origin.files["large"][:160_000]
    origin.hook = lambda it: trickle(it, data, 1000, origin.gate)
    client = Client([fabric.url(0)], fabric.token, timeout=8, patience=2)
    assert b"".join(client.datasets.read("obs/slow")) == data


@pytest.mark.parametrize("quota", [0, 1_000_000])
def test_a_run_at_an_origin_that_never_rests_ends(fabric: Fabric, origin: Slow, quota: int) -> None:
    def change(request: Handler) -> None:
        if request.path == "/":
            origin.files["large"] = random.randbytes(700_000)

    origin.files, origin.hook = {}, change
    ask(fabric, "mirror", "add", "obs", origin.url, f"--quota={quota}")
    assert "has not stood still" in run(fabric, "mirror", "sync", "obs").stderr
    until(lambda: not ask(fabric, "mirror", "list")["mirrors"][0]["progress"])
    # The `sync` may have brought a second run.
    assert origin.reads["large"] <= (6 if quota else 16)


def test_a_run_that_stands_still_is_stale_and_says_where(fabric: Fabric, origin: Slow) -> None:
    origin.files = {"slow": bytes(5000)}
    origin.hook = lambda it: it.path == "/slow" and trickle(it, bytes(5000), 1, origin.gate)
    ask(fabric, "mirror", "add", "obs", origin.url, "--every=1s")
    time.sleep(30)
    until(lambda: "its run stands still, at its start" in run(fabric, "status").stdout)


@pytest.mark.parametrize("sort", [["--max-shrink=100%"], ["--on-miss", "--max-size=1GB"]])
def test_a_file_that_is_taken_down_is_fetched_at_most_once_more(
    fabric: Fabric, origin: Slow, sort: list[str]
) -> None:
    origin.hook, origin.files["twin"] = lambda _: False, origin.files["large"]
    ask(fabric, "mirror", "add", "obs", origin.url, "--public", *sort)
    ask(fabric, "mirror", "sync", "obs")
    assert get(fabric, "twin")[0] == 200
    ask(fabric, "dataset", "takedown", "obs/twin", "--for-good")
    until(lambda: get(fabric, "twin")[0] == 410)
    for _ in range(4):
        ask(fabric, "mirror", "sync", "obs")
        assert get(fabric, "large")[0] in (404, 410)
    assert origin.reads["large"] <= 2


def test_a_chunk_that_is_taken_down_costs_only_its_file(fabric: Fabric, origin: Slow) -> None:
    origin.hook, origin.files["banned"] = lambda _: False, random.randbytes(20_000)
    ask(fabric, "mirror", "add", "obs", origin.url)
    ask(fabric, "mirror", "sync", "obs")
    ask(fabric, "takedown", blake3(origin.files["banned"]).hexdigest(), "--chunk", "--for-good")
    origin.files["new"] = b"new"
    for _ in range(3):
        ask(fabric, "mirror", "sync", "obs")
    del origin.files["banned"]
    assert mirrored(fabric) == origin.files
    assert (origin.reads["banned"], origin.reads["000"]) == (2, 1)


def test_a_file_with_a_lost_chunk_is_fetched_again_after_sync(fabric: Fabric, origin: Slow) -> None:
    data = origin.files["rots"] = random.randbytes(20_000)
    add(fabric, origin.url)
    Client.local(fabric.folder).datasets.open("obs/rots")
    time.sleep(2)
    spoilt = 0
    for path in filter(Path.is_file, fabric.folder.glob("fabric/peer-*/data/**/*")):
        with suppress(FileNotFoundError), path.open("r+b") as file:
            if (at := file.read().find(data[5000:5032])) >= 0:
                file.seek(at)
                spoilt += bool(file.write(bytes(32)))
    assert spoilt >= 3
    assert get(fabric, "rots")[0] == 503
    ask(fabric, "mirror", "sync", "obs")
    assert all(get(fabric, it) == (200, origin.files[it]) for it in ["000", "rots"])


@pytest.mark.parametrize("every", ["1s", "1h"])
def test_a_new_read_joins_no_fetch_of_a_replaced_file(
    fabric: Fabric, origin: Slow, every: str
) -> None:
    add(fabric, origin.url, "--max-size=1GB", "--public", f"--every={every}")
    for data in [origin.files["large"], origin.files["large"], random.randbytes(6_000_000)]:
        origin.files["large"] = data
        if every == "1s":
            time.sleep(1.1)
        else:
            ask(fabric, "mirror", "sync", "obs")
        assert get(fabric, "large", Range="bytes=0-99") == (206, data[:100])
    assert origin.reads["large"] == 2


@pytest.mark.parametrize("is_whole", [True, False])
def test_a_file_that_was_published_by_hand_is_no_copy_of_the_origins(
    fabric: Fabric, origin: Slow, is_whole: bool
) -> None:
    origin.files, origin.hook = {"000": b"0", "001": b"1", "002": b"2"}, lambda _: False
    if is_whole:
        ask(fabric, "mirror", "add", "obs", origin.url, "--public")
        ask(fabric, "mirror", "sync", "obs")
    add(fabric, origin.url)
    assert get(fabric, "000") == (200, b"0")
    ask(fabric, "mirror", "sync", "obs")
    Client.local(fabric.folder).datasets.publish("obs", dict.fromkeys(origin.files, b"by hand"))
    origin.hook = lambda it: it.answer(500)
    assert [get(fabric, it)[0] for it in ["000", "001"]] == [502, 502]
    # The latest version is the mirror's after this.
    ask(fabric, "mirror", "sync", "obs")
    assert [get(fabric, it)[0] for it in origin.files] == [502] * 3
