"""Each version of a mirror is a tree that its origin had, or the run fails and names the cause."""

import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import urllib3
from selvedge_client import Client

from .conftest import LIMIT_S, Fabric
from .hostile import FILE, Hostile, hostile
from .test_origins import Tree, ask, files_in, mirrored, run, until

# A mirror follows an origin that has any habit of each row.
BOTH = [["pages"], ["signed"], ["drifting times", "future times", "no length", "breaks"]]
BEARABLE = {"pages": [*BOTH, ["moved", "based"]], "bucket": [*BOTH, ["markers"]]}

# It can't follow these, and says this.
BODIES = {
    "missing file": "is listed, but the origin says that there is no such file",
    "file's notice": "redirects to the page /notice.html",
    "plain notice": "redirects to the page /outage",
    "notice in place": "a web page comes in its place",
    "gzip": "compressed with gzip",
    "always cut": "came cut short",
    "endless file": "quota",
}
CAUSES = {
    "pages": BODIES
    | {
        "index page": "is no longer listed, but the origin still serves it",
        "hidden folder": "is no longer listed, but the origin still serves it",
        "folder's notice": "which is no listing",
        "unreadable folder": "there is no such folder",
        "loop": "is a link to a folder above it",
        "endless pages": "--memory-mib",
    },
    "bucket": BODIES
    | {
        "no bucket": "there is no such bucket",
        "error as listing": "its listing can't be read",
        "truncated listing": "names no further page",
        "key beside prefix": "which is also a file",
    },
}


@pytest.fixture(autouse=True)
def allowed(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SELVEDGE_PEER_PRIVATE_ORIGINS", "true")
    monkeypatch.setenv("SELVEDGE_PEER_MEMORY_MIB", "256")


def draw_tree(rng: random.Random) -> Tree:
    paths = ["a b", "d.txt", "d/small.csv", "d/e/deep", "d/f", "d/g", "z/0", "z/1"]
    tree = {it: rng.randbytes(rng.choice([0, 9, 5000])) for it in paths}
    return tree | {f"new/{rng.random()}": b"new", FILE: rng.randbytes(1_500_000)}


def add(fabric: Fabric, name: str, origin: Hostile, sort: str, *more: str) -> None:
    pages, bucket = [f"{origin.endpoint}/pub/"], ["s3://pub", f"--endpoint={origin.endpoint}"]
    ask(fabric, "mirror", "add", name, *(pages if sort == "pages" else bucket), *more)


def versions(fabric: Fabric, name: str) -> list[Tree]:
    datasets, trees = Client.local(fabric.folder).datasets, []
    (latest,) = (it["version"] for it in datasets.list() if it["name"] == name)
    for number in range(1, latest + 1):
        with tempfile.TemporaryDirectory() as folder:
            datasets.fetch(f"{name}@{number}", Path(folder, "copy"))
            trees.append(files_in(Path(folder, "copy")))
    return trees


@pytest.mark.parametrize("sort", CAUSES)
def test_a_mirror_equals_a_hostile_origin_or_says_why_not(fabric: Fabric, sort: str) -> None:
    def follow(seed: int, harm: str) -> None:
        rng, name = random.Random(seed), f"seed-{seed}"
        old, new = draw_tree(rng), draw_tree(rng)
        habits = {rng.choice(it) for it in BEARABLE[sort] if rng.random() < 0.7}
        drift = ["--allow-drift"] * rng.randrange(2)
        story = f"seed {seed}: {harm} beside {habits} {drift}"
        with hostile(seed) as origin:
            origin.files, origin.habits = old, habits
            add(fabric, name, origin, sort, "--max-shrink=100%", "--quota=8MB", *drift)
            ask(fabric, "mirror", "sync", name)
            assert versions(fabric, name)[-1] == old, story
            # The second proof needs a file's own address.
            origin.files, origin.habits = new, habits - {"moved", "based"} | {harm}
            assert CAUSES[sort][harm] in run(fabric, "mirror", "sync", name).stderr, story
            origin.habits = habits
            until(lambda: not run(fabric, "mirror", "sync", name).returncode)
            trees = versions(fabric, name)
            assert trees[-1] == new and all(drift or it in (old, new) for it in trees), story
            assert all(it[FILE] in (old[FILE], new[FILE]) for it in trees), story

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(follow, range(100), CAUSES[sort]))


def get(fabric: Fabric, name: str, path: str) -> tuple[int, bytes]:
    answer = urllib3.request("GET", f"{fabric.url(0)}/d/{name}/latest/{path}", timeout=LIMIT_S)
    return answer.status, answer.data


def test_a_miss_gives_the_origins_file_or_says_why_not(fabric: Fabric) -> None:
    def read(seed: int, habit: str) -> None:
        name, sort = f"seed-{seed}", "bucket" if habit == "no bucket" or seed % 2 else "pages"
        cause = (CAUSES[sort] | {"endless file": "--max-size"}).get(habit)
        with hostile(seed) as origin:
            origin.files, origin.habits = draw_tree(random.Random(seed)), {habit}
            add(fabric, name, origin, sort, "--on-miss", "--max-size=4MB", "--public")
            status, body = get(fabric, name, FILE)
            if cause:
                assert status == 502 and cause.encode() in body, habit
            else:
                assert (status, body == origin.files[FILE]) == (200, True), habit
                assert get(fabric, name, "none")[0] == 404

    habits = ["signed", *BOTH[2], "no bucket", *sorted(BODIES.keys() - {"missing file"})]
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(read, range(100), habits))


def test_a_download_that_breaks_or_stalls_goes_on_where_it_was(fabric: Fabric) -> None:
    for habit in ["breaks", "stalls"]:
        with hostile() as origin:
            origin.files, origin.habits = {FILE: random.randbytes(4_000_000)}, {habit}
            add(fabric, habit, origin, "pages")
            ask(fabric, "mirror", "sync", habit)
            assert versions(fabric, habit) == [origin.files] and origin.sent < 4_010_000


def test_an_unchanged_file_costs_one_request_and_an_unlisted_one_leaves_if_allowed(
    fabric: Fabric,
) -> None:
    with hostile() as origin:
        origin.files = {f"{a}/{b}/{c}": b"1" for a in "0123" for b in "0123" for c in "0123"}
        kept = dict(origin.files)
        origin.files[FILE] = b"2"
        add(fabric, "obs", origin, "pages")
        ask(fabric, "mirror", "sync", "obs")
        until(lambda: not ask(fabric, "mirror", "list")["mirrors"][0]["progress"])
        origin.asked.clear()
        ask(fabric, "mirror", "sync", "obs")
        assert origin.asked.total() == len(origin.files) + 22
        origin.habits = {"hidden folder"}
        assert "--allow-shrink" in run(fabric, "mirror", "sync", "obs").stderr
        ask(fabric, "mirror", "sync", "obs", "--allow-shrink")
        assert versions(fabric, "obs") == [origin.files, kept]


@pytest.mark.parametrize("order", ["remove", "add"])
def test_a_download_ends_with_its_order(fabric: Fabric, order: str) -> None:
    with hostile() as endless, hostile() as sound:
        endless.files, endless.habits, sound.files = {FILE: b""}, {"endless file"}, {"a": b"1"}
        add(fabric, "obs", endless, "pages")
        until(lambda: endless.streams)
        if order == "remove":
            ask(fabric, "mirror", "remove", "obs")
            until(lambda: not endless.streams)
        add(fabric, "obs", sound, "pages")
        ask(fabric, "mirror", "sync", "obs")
        until(lambda: not endless.streams)
        assert versions(fabric, "obs") == [sound.files]


def test_slow_downloads_make_way_at_their_host(fabric: Fabric) -> None:
    with hostile() as origin, ThreadPoolExecutor(7) as pool:
        large = {f"{it}.bin": random.randbytes(2_000_000) for it in range(7)}
        origin.files, origin.habits = large | {"small": b"1"}, {"slow"}
        add(fabric, "obs", origin, "pages", "--on-miss", "--max-size=1GB", "--public")
        reads = pool.map(lambda it: get(fabric, "obs", it), large)
        try:
            until(lambda: all(origin.asked["GET", it] for it in large))
            until(lambda: get(fabric, "obs", "small") == (200, b"1"))
            assert origin.sent < 7_000_000
        finally:
            origin.habits = set()
        assert [it[1] for it in reads] == list(large.values())


@pytest.mark.parametrize("more", [[], ["--on-miss", "--max-size=1GB"]], ids=["whole", "on-miss"])
def test_a_download_goes_on_where_it_was_after_a_failover(fabric: Fabric, more: list[str]) -> None:
    with hostile() as origin, ThreadPoolExecutor() as pool:
        origin.files, origin.habits = {FILE: random.randbytes(40_000_000)}, {"stalls"}
        add(fabric, "obs", origin, "pages", "--public", *more)
        owner = Client.local(fabric.folder).placement("dataset-mirror/obs")["owner"]
        at = next(at for at, it in enumerate(fabric.peers) if it["id"] == owner)
        url = f"{fabric.url((at + 1) % 5)}/d/obs/latest/{FILE}"
        read = pool.submit(urllib3.request, "GET", url, timeout=LIMIT_S)
        until(lambda: origin.sent >= 10_000_000)
        # A failover may repeat a few seconds' work.
        time.sleep(12)
        origin.habits = set()
        fabric.kill(at)
        assert not more or read.result().data == origin.files[FILE]
        ask(fabric, "mirror", "sync", "obs")
        assert origin.sent < 50_000_000 and mirrored(fabric) == origin.files
