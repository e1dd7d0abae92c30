"""Named tokens through the Python client."""

import random
import subprocess
from pathlib import Path

import pytest
from selvedge_client import Client, RequestError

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
