"""Changing some files of a dataset, and tags, from Python, the command line and plain HTTP."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import urllib3
from selvedge_client import Client, RequestError

from .conftest import PROGRAM, Fabric


def run(fabric: Fabric, *words: str) -> "subprocess.CompletedProcess[str]":
    line = [PROGRAM, "dataset", *words, f"--dir={fabric.folder}"]
    return subprocess.run(line, capture_output=True, text=True, check=False)


def contents(client: Client, address: str) -> dict[str, bytes]:
    found: dict[str, bytes] = {}
    for entry in client.datasets.ls(address):
        name, inner = entry["name"], f"{address}/{entry['name']}"
        if entry["type"] == "folder":
            found |= {f"{name}/{path}": it for path, it in contents(client, inner).items()}
        else:
            found[name] = b"".join(client.datasets.read(inner))
    return found


def test_every_interface_commits_and_reads_a_tag(fabric: Fabric, tmp_path: Path) -> None:
    client = Client([fabric.url(0)], fabric.token)
    first = {"old/a": b"1", "a b+c": b"2", "kept": b"3", "gone": b"4"}
    client.datasets.publish("obs", first, public=True)
    assert run(fabric, "tag", "obs@1", "paper").returncode == 0
    (tmp_path / "year=2027").mkdir()
    (tmp_path / "year=2027/jan.csv").write_bytes(large := bytes(range(256)) * 9000)
    puts = [f"--put=year=2027={tmp_path}/year=2027", f"--put=x/y={tmp_path}/year=2027/jan.csv"]
    assert run(fabric, "commit", "obs", *puts, "--delete=old/", "--keep=1").stdout == "obs@2\n"
    assert client.datasets.commit("obs", {"x/z": b"5"}, delete=["a b+c"], keep=1) == 3
    auth, url = {"Authorization": f"Bearer {fabric.token}"}, f"{fabric.url(1)}/v1/datasets/obs"
    revision = json.loads(urllib3.request("GET", url, headers=auth).data)["revision"]
    for query, status in [("delete=gone", 400), ("merge=true&delete=gone", 201)]:
        answer = urllib3.request("POST", f"{url}?{query}&revision={revision}", headers=auth)
        assert answer.status == status, answer.data
    expected = {"kept": b"3", "x/y": large, "x/z": b"5", "year=2027/jan.csv": large}
    assert contents(client, "obs") == expected

    assert (contents(client, "obs@paper"), client.datasets.tags("obs")) == (first, {"paper": 1})
    assert urllib3.request("GET", f"{fabric.url(1)}/d/obs/paper/old/a").data == b"1"
    assert run(fabric, "fetch", "obs@paper/old", f"{tmp_path}/copy").returncode == 0
    assert (tmp_path / "copy/a").read_bytes() == b"1"
    assert "has the tag paper" in run(fabric, "retire", "obs@1").stderr
    client.datasets.set("obs", public=False)
    for tag in ["paper", "none"]:
        assert urllib3.request("GET", f"{fabric.url(1)}/d/obs/{tag}/old/a").status == 401
    client.datasets.untag("obs", "paper")
    client.datasets.retire("obs", 1)


def test_commits_at_once_all_stand_or_are_told_of_a_conflict(fabric: Fabric) -> None:
    clients = [Client([fabric.url(it % 3)], fabric.token) for it in range(6)]
    clients[0].datasets.publish("counts", {"count": b"0"})

    def work(who: int) -> None:
        datasets = clients[who].datasets
        for turn in range(3):
            datasets.commit("counts", {f"own/{who}-{turn}": b"x"})
            while True:
                base = list(datasets.versions("counts"))[-1]["version"]
                count = int(b"".join(datasets.read(f"counts@{base}/count")))
                try:
                    datasets.commit("counts", {"count": str(count + 1).encode()}, base=base)
                    break
                except RequestError as error:
                    if error.code != "conflict":
                        raise

    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(work, range(len(clients))))
    found = contents(clients[0], "counts")
    assert (len(found), int(found["count"])) == (19, 18)
    with pytest.raises(RequestError, match="conflicts with another"):
        clients[0].datasets.commit("counts", delete=["count"], base=1)


def test_no_slip_destroys_a_dataset_or_publishes_the_fabric(fabric: Fabric, tmp_path: Path) -> None:
    client = Client.local(fabric.folder)
    client.datasets.publish("obs", {"a": b"data"})
    with pytest.raises(RequestError, match="allow_shrink"):
        client.datasets.publish("obs", {".not_mounted": b""}, keep=1)
    with pytest.raises(RequestError, match="for_good"):
        client.drop_pin(pin := client.pins()[0]["id"])
    for folder in [fabric.folder, next(fabric.folder.rglob("OWNER")).parent]:
        with pytest.raises(OSError, match="only your data"):
            client.datasets.publish("all", folder)
    for own, name in [("fabric.json", "fabric.json"), ("admin.toml", "any name")]:
        (tree := tmp_path / f"with {name}").mkdir()
        (tree / name).write_bytes(next(fabric.folder.rglob(own)).read_bytes())
        with pytest.raises(OSError, match="only your data"):
            client.datasets.publish("all", tree)
    assert contents(client, "obs@1") == {"a": b"data"}
    assert client.datasets.publish("obs", {"b": b""}, keep=1, allow_shrink=True) == 2
    client.drop_pin(pin, for_good=True)
