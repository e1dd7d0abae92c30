"""Named tokens through the Python client."""

import os
import random
import subprocess
from pathlib import Path

import pytest
import urllib3
from selvedge_client import Client, RequestError
from selvedge_client.lists import ChunkList

from .conftest import PROGRAM, Fabric


def test_a_publisher_keeps_to_its_patterns_and_its_quota(fabric: Fabric, tmp_path: Path) -> None:
    words = ["token", "create", "weather", "--write=weather-*", "--write=list/weather-*"]
    made = subprocess.check_output([PROGRAM, *words, "--quota=5MB", f"--dir={fabric.folder}"])
    client = Client([fabric.url(0)], made.decode().strip())
    (tree := tmp_path / "tree").mkdir()
    (tree / "data").write_bytes(random.Random(1).randbytes(60_000_000))
    with pytest.raises(RequestError, match="weather may not write the dataset other"):
        client.datasets.publish("other", tree)
    with pytest.raises(RequestError, match="weather would pass its quota"):
        client.datasets.publish("weather-eu", tree)

    (tree / "data").write_bytes(data := random.Random(2).randbytes(4_000_000))
    client.datasets.publish("weather-eu", tree)
    client.datasets.fetch("weather-eu", tmp_path / "copy")
    assert (tmp_path / "copy/data").read_bytes() == data
    client.call("list/weather-1", "append", {"value": "x" * 600_000})
    with pytest.raises(RequestError, match="weather would pass its quota"):
        client.call("list/weather-1", "append", {"value": "y" * 600_000})
    with pytest.raises(RequestError, match="weather may not read the role list/0"):
        client.call("list/0", "read", {})


def test_a_reader_gets_the_lists_of_its_own_files_and_no_others(
    fabric: Fabric, tmp_path: Path
) -> None:
    """The large file has lists of two depths."""
    files = {"small": random.Random(1).randbytes(500_000), "large": os.urandom(150 << 20)}
    Client.local(fabric.folder).datasets.publish("obs", files)
    words = ["token", "create", "reader", "--read=obs", f"--dir={fabric.folder}"]
    token = subprocess.check_output([PROGRAM, *words]).decode().strip()
    datasets = Client([fabric.url(0)], token).datasets
    assert b"".join(datasets.read("obs/large", (150 << 20) - 9)) == files["large"][-9:]
    datasets.fetch("obs", tmp_path / "copy")
    is_same = {it: (tmp_path / "copy" / it).read_bytes() for it in files} == files
    assert is_same

    def get(path: str) -> urllib3.BaseHTTPResponse:
        headers = {"Authorization": f"Bearer {token}"}
        return urllib3.request("GET", f"{fabric.url(0)}/d/obs/1/{path}", headers=headers)

    top = get("large?parts").json()["list"]
    root = ChunkList.decode(get(f"large?parts={top}").data)
    assert root and root.depth
    last = root.parts[-1].name
    for query in [f"small?parts={top}", f"large?parts={last}", "large?parts=x"]:
        assert get(query).status == 400
    for at in ["x", 1 << 63]:
        assert get(f"large?parts={last}&at={at}").status == 400
