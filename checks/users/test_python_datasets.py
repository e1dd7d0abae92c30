"""Datasets through the Python client, and archives through the gateway."""

import io
import os
import random
import subprocess
import tarfile
import threading
from pathlib import Path
from typing import Any

import pytest
import urllib3
from blake3 import blake3
from selvedge_client import Client, RefusedError, RequestError, WrongAnswerError, answers
from selvedge_client.copies import Copy
from selvedge_client.transport import Transport

from .conftest import LIMIT_S, PROGRAM, Fabric

LARGE = random.Random(1).randbytes(9_000_000)


@pytest.fixture
def tree(tmp_path: Path) -> Path:
    tree = tmp_path / "tree"
    files = {"a.csv": b"1", "a/large": LARGE, "a/\udcff%?#" + "x" * 200: b"odd", "r\nun": b""}
    for name, data in (files | {f"many/{it}": bytes(it) for it in range(1100)}).items():
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
        (tree / name).write_bytes(data)
    (tree / "empty").mkdir()
    (tree / "r\nun").chmod(0o755)
    (tree / "link").symlink_to("../\udcfe" + "y" * 200)
    os.utime(tree / "a.csv", ns=(0, -1_500_000_001))
    return tree


def describe(folder: Path) -> dict[Path, object]:
    def facts(path: Path) -> object:
        content = path.readlink() if path.is_symlink() else path.is_dir() or path.read_bytes()
        return path.lstat().st_mode, path.lstat().st_mtime_ns, content

    return {path.relative_to(folder): facts(path) for path in folder.rglob("*")}


def post(fabric: Fabric, body: bytes, token: str | None = None) -> urllib3.BaseHTTPResponse:
    headers = {"Authorization": f"Bearer {token or fabric.token}"}
    url = f"{fabric.url(0)}/v1/datasets/obs"
    url += f"?revision={urllib3.request('GET', url, headers=headers).json().get('revision', 0)}"
    return urllib3.request("POST", url, body=body, headers=headers, timeout=60)


def archive(*paths: str) -> bytes:
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as tar:
        for path in paths:
            tar.addfile(tarfile.TarInfo(path))
    return buffer.getvalue()


def test_every_way_of_publishing_makes_the_same_tree(fabric: Fabric, tree: Path) -> None:
    datasets = Client.local(fabric.folder).datasets
    assert datasets.publish("obs", tree, public=True) == 1
    subprocess.run([PROGRAM, "dataset", "publish", "obs", tree, "--dir", fabric.folder], check=True)
    assert post(fabric, subprocess.check_output(["tar", "-cHpax", "."], cwd=tree)).status == 201
    assert datasets.fetch("obs", tree.with_name("copy")) == 1
    assert describe(tree.with_name("copy")) == describe(tree)
    subprocess.run([PROGRAM, "dataset", "publish", "cli", tree, "--dir", fabric.folder], check=True)
    datasets.retire("obs", 1)
    assert post(fabric, subprocess.check_output(["tar", "-cHpax", "."], cwd=tree)).status == 201
    for name in ["cli", "obs"]:
        datasets.fetch(name, tree.with_name(name))
        assert describe(tree.with_name(name)) == describe(tree)
    assert len(list(datasets.ls("obs@2/many"))) == 1100
    for start, stop in [(0, None), (5, 5), (7, 8_500_000), (8_999_999, 10**9), (10**9, None)]:
        assert b"".join(datasets.read("obs/a/large", start, stop)) == LARGE[start:stop]


def test_versions_are_retired_and_settings_changed(fabric: Fabric) -> None:
    datasets = Client.local(fabric.folder).datasets
    for number in range(1, 5):
        assert datasets.publish("obs", {"a/b": bytes(number), "é\n" * 60: b""}, keep=3) == number
    datasets.retire("obs", 4)
    datasets.set("obs", public=True, quota=5000)
    [found] = datasets.list()
    assert (found["version"], found["kept_versions"], found["public"]) == (3, 2, True)
    for address, cause in [("obs@4/a/b", "retired"), ("obs/a", "a folder"), ("obs/x", "no obs/x")]:
        with pytest.raises(RequestError, match=cause):
            list(datasets.read(address))
    with pytest.raises(RequestError, match="quota"):
        datasets.publish("obs", {"large": LARGE})


def test_a_bad_tree_publishes_nothing(fabric: Fabric, tree: Path) -> None:
    datasets = Client.local(fabric.folder).datasets
    os.mkfifo(tree / "pipe")
    with pytest.raises(OSError, match="pipe"):
        datasets.publish("obs", tree)
    with pytest.raises(FileNotFoundError):
        datasets.publish("obs", tree / "none")
    for body, cause in [
        (b"", "cut short"),
        (archive("a", "b")[:512], "cut short"),
        (archive("a") + archive("b"), "more follows"),
        (LARGE[:5000], "not a whole"),
        (archive("x" * 2_000_000), "over 1 MiB"),
        (archive("../a"), "no file system allows"),
        (archive("a", "a"), "twice"),
        (archive("a", "a.b", "a/b"), "twice"),
        (archive("a/b", "c", "a/d"), "twice"),
    ]:
        answer = post(fabric, body)
        assert answer.status == 400 and cause in answer.json()["cause"], answer.data
    assert post(fabric, archive("a"), "wrong").status == 401
    assert list(datasets.list()) == []


def test_a_catalog_that_is_away_hides_only_its_own_datasets(fabric: Fabric) -> None:
    client = Client([fabric.url(0)], fabric.token, patience=1)
    for name in ["obs", "tides"]:
        Client.local(fabric.folder).datasets.publish(name, {"a": b""})
    catalog = f"dataset-catalog/{blake3(b'obs').digest()[0] % 16}"
    client.call(catalog, "$suspend")
    early, late = client.datasets.list(), client.datasets.list()
    assert next(early)["name"] == next(late)["name"] == "tides"
    with pytest.raises(RefusedError, match="suspended"):
        next(early)
    command = [PROGRAM, "dataset", "list", "--dir", str(fabric.folder)]
    listed = subprocess.run(command, capture_output=True, text=True, check=False, timeout=LIMIT_S)
    assert listed.returncode == 1 and "tides" in listed.stdout and catalog in listed.stderr
    client.call(catalog, "$resume")
    assert [it["name"] for it in late] == ["obs"]


def test_small_files_come_many_to_a_request(
    fabric: Fabric, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    datasets, real, sent = Client.local(fabric.folder).datasets, Transport.request, []
    # These names sort around the slash, and the pages end amid folders and between them.
    tree = {f"a{'-/0'[it % 3]}{it % 7}/%{it}": b"%d" % it * (it % 900) for it in range(4500)}
    tree |= {f"b/{size}": os.urandom(size) for size in (256 << 10, (256 << 10) + 1)}
    datasets.publish("obs", tree)

    def counted(*words: Any, **options: Any) -> Any:
        sent.append(words[2])
        return real(*words, **options)

    monkeypatch.setattr(Transport, "request", counted)
    datasets.fetch("obs", tmp_path / "copy")
    files = (it for it in (tmp_path / "copy").rglob("*") if it.is_file())
    assert {str(it.relative_to(tmp_path / "copy")): it.read_bytes() for it in files} == tree
    assert len(sent) < 10


@pytest.mark.parametrize("path", ["../out", "/out", "link/out", "none/out", "link/../../out", "."])
def test_no_path_of_an_answer_leads_out_of_a_copy(tmp_path: Path, path: str) -> None:
    copy, time = Copy(os.fsencode(tmp_path / "copy")), {"modified": 0, "nanos": 0}
    copy.add({"href": "link", "type": "link", "target": "..", **time})
    with pytest.raises(WrongAnswerError):
        copy.add({"href": path + "/", "type": "folder", **time})


def test_a_fetch_that_fails_waits_for_no_other_file(
    fabric: Fabric, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    datasets, has_ended, tried = Client.local(fabric.folder).datasets, threading.Event(), []
    datasets.publish("obs", {f"{it:02}": bytes([it]) * 300_000 for it in range(40)})
    (place := tmp_path / "place").mkdir()

    def hang(response: urllib3.BaseHTTPResponse, name: str) -> bytes:
        if response.data[0] == 0:
            raise KeyboardInterrupt
        tried.append(name)
        assert has_ended.wait(LIMIT_S)
        return response.data

    monkeypatch.setattr(answers, "chunk", hang)
    with pytest.raises(KeyboardInterrupt):
        datasets.fetch("obs", place / "copy")
    assert len(tried) <= 4
    has_ended.set()
    assert list(place.iterdir()) == []


def test_no_way_of_publishing_takes_an_empty_tree_unasked(fabric: Fabric, tmp_path: Path) -> None:
    datasets, mount = Client.local(fabric.folder).datasets, tmp_path / "mount"
    (mount / "lost+found").mkdir(parents=True)
    datasets.publish("obs", {"a": b"1"})
    command: list[str | Path] = [PROGRAM, "dataset", "publish", "obs", mount, "--keep=1"]
    command += ["--dir", fabric.folder]
    refused = subprocess.run(command, capture_output=True, check=False)
    assert refused.returncode and b"--allow-empty" in refused.stderr
    assert post(fabric, archive()).status == 409
    with pytest.raises(RequestError, match="no files"):
        datasets.publish("obs", {}, keep=1)
    assert [it["files"] for it in datasets.versions("obs")] == [1]
    assert datasets.publish("obs", {}, allow_empty=True) == 2
    assert subprocess.check_output([*command, "--allow-empty"]) == b"obs@3\n"


def test_a_timer_makes_no_version_of_the_same_bytes_with_new_times(
    fabric: Fabric, tree: Path
) -> None:
    datasets = Client.local(fabric.folder).datasets
    datasets.publish("obs", {"a": b"Monday"})
    for time_s in [1_700_000_000, 1_800_000_000]:
        for path in tree.rglob("*"):
            os.utime(path, (time_s, time_s), follow_symlinks=False)
        assert datasets.publish("obs", tree, keep=2) == 2
    assert b"".join(datasets.read("obs@1/a")) == b"Monday"
    (tree / "a.csv").chmod(0o755)
    assert datasets.publish("obs", tree, keep=2) == 3


def test_a_tree_whose_paths_pass_the_systems_limit_is_fetched(
    fabric: Fabric, tmp_path: Path
) -> None:
    datasets = Client.local(fabric.folder).datasets
    datasets.publish("obs", {"/".join(["n" * 50] * 200): b"deep"})
    datasets.fetch("obs", tmp_path / "copy")
    found = subprocess.check_output(["find", tmp_path / "copy", "-type", "f", "-printf", "%d %s"])
    assert found == b"200 4"


def test_every_step_and_range_of_an_address_may_be_escaped(fabric: Fabric) -> None:
    datasets = Client.local(fabric.folder).datasets
    datasets.tag("obs", datasets.publish("obs", {"f": b"0123456789"}, public=True), "v1.0")
    assert b"".join(datasets.read("obs@v1.0/f")) == b"0123456789"
    for version in ["1", "latest", "v1.0"]:
        answer = urllib3.request("GET", f"{fabric.url(0)}/d/obs/{version}/f?bytes=4%2D5")
        assert (answer.status, answer.data) == (206, b"45")


def test_a_commit_of_too_many_deletions_is_refused_for_that(fabric: Fabric) -> None:
    datasets, paths = Client.local(fabric.folder).datasets, [f"{it:030}" for it in range(1200)]
    datasets.publish("obs", dict.fromkeys([*paths, "kept"], b"1"))
    with pytest.raises(RequestError, match="too long"):
        datasets.commit("obs", delete=paths)
    assert datasets.commit("obs", delete=paths[:500]) == 2


def test_only_a_tokens_read_can_wait_for_a_catalogs_owner(fabric: Fabric) -> None:
    Client.local(fabric.folder).datasets.publish("obs", {"f": b"1"}, public=True)
    url, stamp = f"{fabric.url(0)}/d/obs/1/f", {"Selvedge-Stamp": "1.1.peer-0"}
    assert urllib3.request("GET", url, headers=stamp).status == 401
    token = {"Authorization": f"Bearer {fabric.token}"}
    assert urllib3.request("GET", url, headers=stamp | token).data == b"1"
