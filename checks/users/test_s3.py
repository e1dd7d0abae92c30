"""Public datasets, read with the S3 tools that people have."""

import os
import random
import re
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import timedelta
from importlib import import_module
from pathlib import Path
from typing import Any
from urllib.parse import quote

import pytest
import urllib3
from selvedge_client import Client

from .conftest import LIMIT_S, PROGRAM, Fabric

FILES = {
    "large.bin": random.Random(1).randbytes(20_000_000),
    "empty": b"",
    "a.csv": b"1,2\n",
    "link": b"1,2\n",
    "a/naïve +%20&<b>?.txt": b"odd",
    **{f"many/{number}": str(number).encode() for number in range(1100)},
}


def selvedge(fabric: Fabric, *words: str | Path) -> None:
    subprocess.run([PROGRAM, "dataset", *words, "--dir", fabric.folder], check=True)


def run(*words: str | Path) -> str:
    return subprocess.check_output(words, text=True, timeout=LIMIT_S)


def contents(folder: Path) -> dict[str, bytes]:
    files = (path for path in folder.rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): path.read_bytes() for path in files}


@pytest.fixture
def endpoint(fabric: Fabric, s3_user: None) -> str:
    """Serves `FILES` as the public dataset `obs`, beside a private one."""
    for name, data in FILES.items():
        Path("tree", name).parent.mkdir(parents=True, exist_ok=True)
        Path("tree", name).write_bytes(data)
    Path("tree/link").unlink()
    Path("tree/link").symlink_to("a.csv")
    Path("tree/out").symlink_to("../elsewhere")
    selvedge(fabric, "publish", "obs", "tree", "--public")
    selvedge(fabric, "publish", "secret", "tree")
    return f"http://{fabric.peers[0]['s3']}"


def test_the_aws_cli_syncs_signed_or_not(endpoint: str) -> None:
    aws = ["aws", "--endpoint-url", endpoint, "s3"]
    run(*aws, "sync", "s3://obs/1", "copy", "--no-sign-request")
    assert contents(Path("copy")) == FILES
    assert run(*aws, "sync", "s3://obs/1", "copy") == ""
    assert run(*aws, "ls").split()[2:] == ["obs"]
    assert run(*aws, "ls", "s3://obs").split() == ["PRE", "1/"]
    signed = run(*aws, "presign", "s3://obs/1/a.csv").strip()
    assert urllib3.request("GET", signed).data == FILES["a.csv"]


@pytest.mark.parametrize("listing", [1, 2])
def test_rclone_copies(endpoint: str, listing: int) -> None:
    remote = f":s3,provider=Other,list_version={listing},endpoint='{endpoint}':obs/1"
    run("rclone", "copy", "--retries=1", remote, "copy")
    assert contents(Path("copy")) == FILES
    run("rclone", "check", remote, "copy")


def s3cmd(fabric: Fabric) -> list[str]:
    host = fabric.peers[0]["s3"]
    return ["s3cmd", "--no-ssl", f"--host={host}", f"--host-bucket={host}", "--no-progress"]


def test_s3cmd_takes_no_tag_for_an_md5(fabric: Fabric, endpoint: str) -> None:
    sync = [*s3cmd(fabric), "sync", "s3://obs/1/a/", "copy/"]
    first, second = (subprocess.run(sync, capture_output=True, check=True) for _ in range(2))
    assert [*contents(Path("copy")).values()] == [b"odd"]
    assert b"MD5" not in first.stderr and b"download" not in second.stdout


def test_s3cmd_replaces_a_changed_file_of_the_same_size(fabric: Fabric, endpoint: str) -> None:
    for data in [b"one", b"two"]:
        number = Client.local(fabric.folder).datasets.publish("obs", {"f": data})
        subprocess.run([*s3cmd(fabric), "sync", f"s3://obs/{number}/", "copy/"], check=True)
    assert contents(Path("copy")) == {"f": b"two"}


def test_a_sync_fails_on_a_name_that_is_not_utf_8(fabric: Fabric, endpoint: str) -> None:
    Path("tree/a", os.fsdecode(b"caf\xe9")).touch()
    selvedge(fabric, "publish", "obs", "tree/a")
    sync = ["aws", "--endpoint-url", endpoint, "s3", "sync", "s3://obs/2", "copy"]
    done = subprocess.run(sync, capture_output=True, timeout=LIMIT_S, check=False)
    assert done.returncode and b"2/caf%E9 is not UTF-8" in done.stderr


def test_s3fs_lists_and_seeks(endpoint: str) -> None:
    s3 = import_module("s3fs").S3FileSystem(anon=True, endpoint_url=endpoint)
    assert s3.find("obs/1") == sorted(f"obs/1/{name}" for name in FILES)
    assert s3.isdir("obs/1/a") and not s3.exists("obs/1/none")
    with s3.open("obs/1/large.bin") as file:
        file.seek(12_345_678)
        assert file.read(1000) == FILES["large.bin"][12_345_678:][:1000]


def test_duckdb_reads_a_glob_of_parquet_files(fabric: Fabric, endpoint: str) -> None:
    database = import_module("duckdb").connect(config={"autoinstall_known_extensions": False})
    [package] = import_module("duckdb_extension_httpfs").__path__
    database.load_extension(str(next(Path(package).rglob("*.duckdb_extension"))))
    rows = "SELECT range % 12 AS month, range AS value FROM range(1000000)"
    database.sql(f"COPY ({rows}) TO 'tables' (FORMAT parquet, PARTITION_BY month)")
    selvedge(fabric, "publish", "Tide_tables", "tables", "--public")
    where = f"ENDPOINT '{fabric.peers[0]['s3']}', URL_STYLE 'path', USE_SSL false"
    database.sql(f"CREATE SECRET (TYPE s3, {where})")
    found = database.sql("SELECT sum(value) FROM 's3://Tide_tables/1/*/*.parquet'")
    assert found.fetchall() == [(sum(range(1_000_000)),)]


@contextmanager
def refused(code: str, status: int | None = None) -> Iterator[None]:
    error = import_module("botocore.exceptions").ClientError
    with pytest.raises(error, match=rf"\({code}\)") as raised:
        yield
    assert status in (None, raised.value.response["ResponseMetadata"]["HTTPStatusCode"])


@pytest.fixture
def s3(endpoint: str) -> Any:
    return import_module("botocore.session").Session().create_client("s3", endpoint_url=endpoint)


def test_conditions_and_refusals(fabric: Fabric, s3: Any) -> None:
    file = {"Bucket": "obs", "Key": "1/a.csv"}
    head = s3.head_object(**file)
    assert (head["ContentLength"], head["ContentType"]) == (4, "text/csv")
    assert s3.get_object(**file, Range="bytes=-2", IfMatch=head["ETag"])["Body"].read() == b"2\n"
    assert s3.head_object(**file, Range="bytes=1-")["ContentLength"] == 3
    empty = s3.get_object(Bucket="obs", Key="1/empty", Range="bytes=0-99")
    assert empty["ContentRange"].endswith("/0") and empty["Body"].read() == b""
    part = s3.get_object(**file, PartNumber=1)
    assert (part["ContentRange"], part["PartsCount"]) == ("bytes 0-3/4", 1)
    for code, change in [
        ("304", {"IfNoneMatch": head["ETag"]}),
        ("304", {"IfModifiedSince": head["LastModified"]}),
        ("PreconditionFailed", {"IfMatch": '"other"'}),
        ("PreconditionFailed", {"IfUnmodifiedSince": head["LastModified"] - timedelta(1)}),
        ("InvalidRange", {"Range": "bytes=4-"}),
        *[("AccessDenied", {"Bucket": name}) for name in ["secret", "none"]],
        *[("NoSuchKey", {"Key": key}) for key in ["1/a", "1/a.csv/", "2/a.csv", "1/out", "x"]],
        *[("NoSuchKey", {"Key": key}) for key in ["1//a.csv", "01/a.csv", "1/a/../a.csv"]],
    ]:
        with refused(code):
            s3.get_object(**file | change)
    with refused("AccessDenied"):
        s3.list_objects_v2(Bucket="secret")
    with refused("AccessDenied"):
        s3.put_object(**file, Body=b"new")
    with refused("AccessDenied"):
        s3.delete_object(**file)
    selvedge(fabric, "set", "obs", "--private")
    with refused("AccessDenied"):
        s3.get_object(**file)


def test_the_pages_of_a_listing_show_one_version(fabric: Fabric, s3: Any) -> None:
    pages = iter(s3.get_paginator("list_objects_v2").paginate(Bucket="obs", Prefix="1/"))
    first = next(pages)
    selvedge(fabric, "publish", "obs", "tree/a")
    keys = [found["Key"] for page in [first, *pages] for found in page["Contents"]]
    assert keys == sorted(f"1/{name}" for name in FILES)


def test_odd_requests_and_names(endpoint: str, fabric: Fabric, s3: Any) -> None:
    tag = s3.head_object(Bucket="obs", Key="1/a.csv")["ETag"].strip('"')
    for odd in list[dict[str, object]](
        [{"IfMatch": tag}, {"PartNumber": 1}, {"VersionId": "null"}]
    ):
        assert s3.get_object(Bucket="obs", Key="1/a.csv", **odd)["Body"].read() == FILES["a.csv"]
    Path("odd/hollow").mkdir(parents=True)
    Path("odd/Icon\r").touch()
    selvedge(fabric, "publish", "obs", "odd")
    listing = urllib3.request("GET", f"{endpoint}/obs?prefix=2/&delimiter=/").data
    assert b"<Key>2/Icon&#13;</Key>" in listing and b"hollow" not in listing


def test_a_reader_chooses_headers_and_unknown_parameters_mean_nothing(
    endpoint: str, s3: Any
) -> None:
    assert urllib3.request("GET", f"{endpoint}/obs/1/a.csv?t=123").data == FILES["a.csv"]
    file, saved = {"Bucket": "obs", "Key": "1/a.csv"}, 'attachment; filename="b c"'
    assert s3.get_object(**file, ResponseContentDisposition=saved)["ContentDisposition"] == saved
    with refused("InvalidArgument"):
        s3.get_object(**file, ResponseContentType="a\r\nb: c")
    with refused("InvalidPartNumber"):
        s3.get_object(**file, PartNumber=2)
    with refused("NotImplemented"):
        s3.get_object(**file, VersionId="7")


def test_settings_are_those_of_a_plain_public_bucket(fabric: Fabric, s3: Any) -> None:
    file = {"Bucket": "obs", "Key": "1/a.csv"}
    assert s3.get_object_tagging(**file)["TagSet"] == []
    assert s3.get_object_acl(**file)["Grants"][0]["Permission"] == "READ"
    assert s3.get_object_attributes(**file, ObjectAttributes=["ObjectSize"])["ObjectSize"] == 4
    assert s3.head_bucket(Bucket="obs")["BucketRegion"] == "us-east-1"
    pages = s3.get_paginator("list_object_versions").paginate(Bucket="obs")
    keys = [it["Key"] for page in pages for it in page["Versions"]]
    assert keys == sorted(f"1/{name}" for name in FILES)
    assert "File size: 4" in run(*s3cmd(fabric), "info", "s3://obs/1/a.csv")
    with refused("NoSuchKey"):
        s3.get_object_tagging(Bucket="obs", Key="1/none")
    with refused("AccessDenied"):
        s3.get_object_acl(Bucket="secret", Key="1/a.csv")
    with refused("AccessDenied"):
        s3.get_bucket_policy(Bucket="secret")


def test_latest_names_the_newest_number_and_has_no_bytes(fabric: Fabric, endpoint: str) -> None:
    selvedge(fabric, "publish", "obs", "tree/a")
    url = f"{endpoint}/obs/latest/{quote('naïve +%20&<b>?.txt')}"
    for headers in [{}, {"Range": "bytes=1-"}]:
        answer = urllib3.request("GET", url, headers=headers)
        assert answer.status == 400 and b"read s3://obs/2/" in answer.data


def test_a_listing_by_virtual_host_is_not_an_empty_success(endpoint: str) -> None:
    for query in ["list-type=2&prefix=", "prefix=1%2F"]:
        answer = urllib3.request("GET", f"{endpoint}/?{query}", headers={"Host": "obs.localhost"})
        assert answer.status == 400 and b"path-style" in answer.data


def test_a_file_is_never_denied_while_its_dataset_opens(fabric: Fabric, endpoint: str) -> None:
    def toggle() -> None:
        for flag in ["--private", "--public"] * 20:
            selvedge(fabric, "set", "obs", flag)

    with ThreadPoolExecutor() as pool:
        toggling = pool.submit(toggle)
        while not toggling.done():
            answer = urllib3.request("GET", f"{endpoint}/obs/1/a.csv", timeout=LIMIT_S)
            assert b"NoSuchKey" not in answer.data
        toggling.result()


def test_no_copy_of_latest_can_span_a_publication(endpoint: str, s3: Any) -> None:
    for prefix in ["latest", "latest/", "latest/a.csv"]:
        for listing in [s3.list_objects, s3.list_objects_v2]:
            with refused("AccessDenied", 400):
                listing(Bucket="obs", Prefix=prefix)
    for command in [
        ["aws", "--endpoint-url", endpoint, "s3", "sync", "--delete", "s3://obs/latest"],
        ["rclone", "sync", "--retries=1", f":s3,provider=Other,endpoint='{endpoint}':obs/latest"],
    ]:
        done = subprocess.run([*command, "tree"], capture_output=True, timeout=LIMIT_S, check=False)
        assert done.returncode and b"read s3://obs/1/" in done.stderr
        assert contents(Path("tree")).items() >= FILES.items()


def test_no_walk_of_s3fs_takes_a_refusal_for_an_empty_folder(fabric: Fabric, endpoint: str) -> None:
    s3 = import_module("s3fs").S3FileSystem(anon=True, endpoint_url=endpoint)
    assert list(s3.walk("obs/1/a")) == [("obs/1/a", [], ["naïve +%20&<b>?.txt"])]
    selvedge(fabric, "publish", "obs", "tree/a", "--keep=1", "--allow-shrink")
    s3.invalidate_cache()
    newest = "s3://obs/2/"
    for path, why in [("latest", newest), ("latest/a", newest), ("1", "retired"), ("3", "no such")]:
        with pytest.raises(ValueError, match=why):
            list(s3.walk(f"obs/{path}"))
        with pytest.raises(ValueError, match=why):
            s3.find(f"obs/{path}", maxdepth=2)


def test_a_catalog_that_is_away_hides_only_its_own_buckets(fabric: Fabric, endpoint: str) -> None:
    def pages(query: str) -> Iterator[str]:
        while True:
            answer = urllib3.request("GET", f"{endpoint}/?{query}", retries=False, timeout=LIMIT_S)
            yield from re.findall("<Name>(.*?)</Name>", text := answer.data.decode())
            if answer.status != 200:
                yield str(answer.status)
            if not (token := re.findall("<ContinuationToken>(.*?)<", text)):
                return
            query = f"max-buckets=2&continuation-token={quote(token[0])}"

    client, names = Client.local(fabric.folder), [*"abcdef", "obs"]
    homes = {it: import_module("blake3").blake3(it.encode()).digest()[0] % 16 for it in names}
    for name in names[:-1]:
        client.datasets.publish(name, {"file": b"1"}, public=True)
    assert list(pages("max-buckets=2")) == names
    client.suspend(catalog := f"dataset-catalog/{homes['b']}")
    present = [it for it in names if homes[it] != homes["b"]]
    assert list(pages("max-buckets=2")) == [*present, "503"]
    # This reader may not know of pages, and would take one for all.
    assert list(pages("")) == ["503"]
    begun = pages("max-buckets=2")
    first = next(begun)
    client.resume(catalog)
    assert sorted([first, *begun]) == names


def test_a_prefix_that_names_no_version_is_not_an_empty_folder(s3: Any) -> None:
    for prefix in ["01/", "+1/a/", "v1/", "/"]:
        with refused("AccessDenied", 400):
            s3.list_objects_v2(Bucket="obs", Prefix=prefix)


def test_no_link_or_unreadable_file_passes_for_an_empty_folder(
    fabric: Fabric, endpoint: str, s3: Any
) -> None:
    for prefix in ["1/out/", "1/out/a/b"]:
        with refused("AccessDenied", 400):
            s3.list_objects_v2(Bucket="obs", Prefix=prefix)
    s3fs = import_module("s3fs").S3FileSystem(anon=True, endpoint_url=endpoint)
    assert s3fs.ls("obs/1/a.csv") == ["obs/1/a.csv"]
    remote = f":s3,provider=Other,endpoint='{endpoint}':obs/1/a.csv"
    run("rclone", "sync", remote, "copy")
    selvedge(fabric, "takedown", "obs@1/a.csv", "--for-good")
    end = time.monotonic() + LIMIT_S
    while urllib3.request("HEAD", f"{endpoint}/obs/1/a.csv", timeout=LIMIT_S).status == 200:
        assert time.monotonic() < end
    with pytest.raises(subprocess.CalledProcessError):
        run("rclone", "sync", "--retries=1", remote, "copy")
    assert contents(Path("copy")) == {"a.csv": FILES["a.csv"]}
