"""The dates that mirrors go by are never in the future."""

import os
import subprocess
import time
from email.utils import parsedate_to_datetime
from pathlib import Path

import pytest
import urllib3
from selvedge_client import Client

from .conftest import LIMIT_S, Fabric


def test_dates_rise_through_a_burst_and_never_pass_the_clock(fabric: Fabric) -> None:
    datasets, dates = Client.local(fabric.folder).datasets, []
    for burst in range(3):
        for step in range(10):
            number = datasets.publish("obs", {"gauge": bytes([burst, step])}, public=True)
        url = f"{fabric.url(0)}/d/obs/{number}/gauge"
        headers = urllib3.request("HEAD", url, timeout=LIMIT_S).headers
        dates.append(parsedate_to_datetime(headers["Last-Modified"]))
        assert dates[-1] <= parsedate_to_datetime(headers["Date"])
    assert dates[0] < dates[1] < dates[2]


@pytest.mark.parametrize("version", ["1", "latest"])
def test_a_mirror_that_was_given_a_future_date_sees_a_change(
    fabric: Fabric, tmp_path: Path, version: str
) -> None:
    Client.local(fabric.folder).datasets.publish("obs", {"gauge": b"42"}, public=True)
    (copy := tmp_path / "gauge").write_bytes(b"17")
    os.utime(copy, (time.time() + 86400, time.time() + 86400))
    url = f"{fabric.url(0)}/d/obs/{version}/gauge"
    subprocess.run(["wget", "-qN", url], cwd=tmp_path, check=True, timeout=LIMIT_S)
    assert copy.read_bytes() == b"42"
    assert copy.stat().st_mtime <= time.time()
