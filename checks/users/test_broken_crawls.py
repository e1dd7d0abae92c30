"""A mirror that meets a fault amid its crawl fails, and keeps its files."""

import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib import import_module
from pathlib import Path

import pytest
import urllib3
from selvedge_client import Client

from .conftest import LIMIT_S, Fabric
from .test_mirrors import publish
from .test_s3 import contents, run, selvedge

pytestmark = pytest.mark.usefixtures("s3_user")


@contextmanager
def relay(peer: str, after_list: Callable[[], object]) -> Iterator[str]:
    """Passes requests on, and calls `after_list` once before a reader gets a list with `a.csv`."""
    once = threading.Lock()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            url, headers = f"http://{peer}{self.path}", dict(self.headers)
            answer = urllib3.request(self.command, url, headers=headers, retries=False, timeout=30)
            if answer.status == 200 and b"a.csv" in answer.data and once.acquire(blocking=False):
                after_list()
            self.send_response_only(answer.status)
            for name, value in answer.headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(answer.data)

        do_HEAD = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"127.0.0.1:{server.server_port}"
        server.shutdown()


def mirror(tool: str, address: str, version: int) -> list[str]:
    url, bucket = f"http://{address}/d/obs/{version}/", f"s3://obs/{version}/"
    rclone = ["rclone", "sync", "--retries=1", "--low-level-retries=1"]
    remote = f":s3,provider=Other,endpoint='http://{address}':obs/{version}"
    aws = ["aws", "s3", "sync", "--delete", "--exact-timestamps", bucket, "copy"]
    return {
        "rclone": [*rclone, "--http-url", url, ":http:", "copy"],
        "lftp": ["lftp", "-c", f"set net:max-retries 1; open {url}; mirror --delete . copy"],
        "wget": ["wget", "-qrN", "-np", "-nH", "--cut-dirs=3", "-Rindex*", "-Pcopy", url],
        "rclone-s3": [*rclone, remote, "copy"],
        "aws-s3": [*aws, f"--endpoint-url=http://{address}"],
    }[tool]


OLD = {"a.csv": b"old", "b.csv": b"same"}


def crawl(fabric: Fabric, tool: str, fault: str) -> tuple[bool, dict[str, bytes]]:
    """Whether a mirror of `OLD` fails if `fault` follows the next version's list, and its files."""
    peer = fabric.peers[0]["s3" if tool.endswith("s3") else "http"]
    run(*mirror(tool, peer, publish(fabric, OLD)))
    number = publish(fabric, OLD | {"a.csv": b"newer"})
    catalog = f"dataset-catalog/{import_module('blake3').blake3(b'obs').digest()[0] % 16}"
    faults: dict[str, Callable[[], object]] = {
        "retired": lambda: selvedge(fabric, "retire", f"obs@{number}"),
        "private": lambda: selvedge(fabric, "set", "obs", "--private"),
        "away": lambda: Client.local(fabric.folder).suspend(catalog),
        "dead": lambda: fabric.kill(0),
    }
    with relay(peer, faults[fault]) as address:
        ended = subprocess.run(mirror(tool, address, number), check=False, timeout=LIMIT_S)
    return bool(ended.returncode), contents(Path("copy"))


@pytest.mark.parametrize("fault", ["retired", "private", "away"])
@pytest.mark.parametrize("tool", ["rclone", "wget", "rclone-s3", "aws-s3"])
def test_a_fault_amid_a_crawl_takes_no_file_from_a_mirror(
    fabric: Fabric, tool: str, fault: str
) -> None:
    assert crawl(fabric, tool, fault) == (True, OLD)


def test_rclone_keeps_its_files_over_s3_if_the_gateway_dies(fabric: Fabric) -> None:
    assert crawl(fabric, "rclone-s3", "dead") == (True, OLD)


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(("tool", "fault"), [("rclone", "dead"), ("lftp", "retired")])
def test_known_issue_rclone_and_lftp_ignore_a_failed_head(
    fabric: Fabric, tool: str, fault: str
) -> None:
    assert crawl(fabric, tool, fault) == (True, OLD)
