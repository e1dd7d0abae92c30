"""The manual's commands for mirrors, as written: each gives one whole version, or fails."""

import os
import shlex
import socket
import subprocess
from collections.abc import Iterator, Mapping
from importlib import import_module
from pathlib import Path

import pytest
import urllib3
from selvedge_client import Client

from .conftest import LIMIT_S, ROOT, Fabric
from .test_s3 import contents, refused, run, selvedge

pytestmark = pytest.mark.usefixtures("s3_user")


def manual(tool: str, gateway: str, version: int) -> list[str]:
    lines = (ROOT / "docs/datasets.md").read_text().splitlines()
    [line] = [it for it in lines if it.startswith(f"{tool} ")]
    line = line.replace("//GATEWAY", f"//{gateway}").replace("//S3", f"//{gateway}")
    return shlex.split(line.replace("obs/1", f"obs/{version}"))


def rclone(fabric: Fabric, version: int) -> list[str]:
    remote = f":s3,provider=Other,endpoint='http://{fabric.peers[0]['s3']}':obs/{version}"
    return ["rclone", "sync", remote, "copy"]


def publish(fabric: Fabric, files: Mapping[str, bytes], keep: int | None = None) -> int:
    return Client.local(fabric.folder).datasets.publish("obs", files, public=True, keep=keep)


def test_wget_copies_a_wide_and_deep_tree(fabric: Fabric) -> None:
    files = {f"{it}.csv": b"%d" % it for it in range(5100)} | {"d/" * 9 + "deep.csv": b"deep"}
    publish(fabric, files)
    run(*manual("wget", gateway := fabric.peers[0]["http"], 1), "-q")
    copy = contents(Path(gateway, "d/obs/1"))
    assert {path: data for path, data in copy.items() if "index.html" not in path} == files


def test_wget_copies_what_links_lead_to(fabric: Fabric) -> None:
    Path("tree/real").mkdir(parents=True)
    Path("tree/real/data").write_text("data")
    Path("tree/z").write_text("z")
    for link, target in {"a": "z", "current": "real", "real/up": ".."}.items():
        Path("tree", link).symlink_to(target)
    selvedge(fabric, "publish", "obs", "tree", "--public")
    run(*manual("wget", gateway := fabric.peers[0]["http"], 1), "-q")
    wanted = {"a": b"z", "z": b"z", "real/data": b"data"}
    assert contents(Path(gateway, "d/obs/1")).items() >= wanted.items()


def test_a_retired_version_does_not_list_as_empty(fabric: Fabric) -> None:
    endpoint, files = f"http://{fabric.peers[0]['s3']}", {"a": b"1", "b": b"2"}
    s3 = import_module("botocore.session").Session().create_client("s3", endpoint_url=endpoint)
    run(*rclone(fabric, publish(fabric, files)))
    publish(fabric, files, keep=1)
    assert subprocess.run(rclone(fabric, 1), check=False, timeout=LIMIT_S).returncode
    assert contents(Path("copy")) == files
    for prefix in ["", "1/"]:
        with refused("InvalidArgument"):
            s3.list_objects(Bucket="obs", Prefix=prefix, Marker="1/a")

    publish(fabric, files)
    token = s3.list_objects_v2(Bucket="obs", Prefix="2/", MaxKeys=1)["NextContinuationToken"]
    selvedge(fabric, "retire", "obs@3")
    assert s3.list_objects_v2(Bucket="obs", Prefix="2/", ContinuationToken=token)["KeyCount"] == 1


@pytest.fixture
def cache(fabric: Fabric, tmp_path: Path, door: str) -> Iterator[str]:
    """nginx in front of a peer's `door`. It keeps whatever does not forbid that."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{holder.getsockname()[1]}"
        kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        Path("nginx.conf").write_text(f"""daemon off; master_process off; pid pid; events {{}}
            http {{ access_log off; {"".join(f"{it}_temp_path {it};" for it in kinds)}
                proxy_cache_path kept keys_zone=kept:1m;
                server {{ listen {address}; location / {{
                    proxy_pass http://{fabric.peers[0][door]};
                    proxy_cache kept; proxy_cache_valid any 10m; proxy_cache_revalidate on;
            }} }} }}""")
        command = ["nginx", "-p", str(tmp_path), "-c", "nginx.conf", "-e", "stderr"]
        with subprocess.Popen(command) as nginx:
            try:
                urllib3.request(
                    "GET", f"http://{address}/", retries=urllib3.Retry(10, backoff_factor=0.05)
                )
                yield address
            finally:
                nginx.kill()


@pytest.mark.parametrize("door", ["s3"])
def test_ranges_are_right_behind_a_cache(fabric: Fabric, cache: str) -> None:
    for _ in range(2):
        files = {"large": os.urandom(20 << 20)}
        publish(fabric, files)
        run("aws", "s3", "cp", "s3://obs/latest/large", "copy/", f"--endpoint-url=http://{cache}")
        assert [data == files["large"] for data in contents(Path("copy")).values()] == [True]


@pytest.mark.parametrize("door", ["http"])
def test_a_cache_serves_no_dataset_that_has_turned_private(fabric: Fabric, cache: str) -> None:
    publish(fabric, {"a": b"1"})
    for _ in range(2):
        assert urllib3.request("GET", f"http://{cache}/d/obs/1/a").data == b"1"
    selvedge(fabric, "set", "obs", "--private")
    assert urllib3.request("GET", f"http://{cache}/d/obs/1/a").status == 401


@pytest.mark.parametrize("door", ["http"])
def test_a_cache_keeps_no_absence_and_nothing_private(fabric: Fabric, cache: str) -> None:
    client = Client([f"http://{cache}"], fabric.token)
    assert client.get(import_module("blake3").blake3(b"hello").hexdigest()) is None
    assert client.get(client.put(b"hello")) == b"hello"
    client.pins()
    assert urllib3.request("GET", f"http://{cache}/v1/pins").status == 401
