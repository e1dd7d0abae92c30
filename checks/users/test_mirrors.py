"""The manual's commands for mirrors, as written: each gives one whole version, or fails."""

import email
import io
import os
import re
import shlex
import socket
import subprocess
import sys
import tarfile
import time
import zipfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from importlib import import_module
from pathlib import Path

import pytest
import urllib3
from selvedge_client import Client, RequestError, answers

from .conftest import LIMIT_S, ROOT, Fabric
from .test_python_datasets import post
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
    run("wget", "-qr", "-np", "-nd", "-Pflat", f"{fabric.url(0)}/d/obs/1/", "-A*9.csv")
    assert len(list(Path("flat").glob("[0-9]*.csv"))) == 510


@pytest.mark.parametrize("door", ["http"])
def test_wget_copies_all_under_a_link_to_a_folder_and_ends(fabric: Fabric, cache: str) -> None:
    Path("tree/real/inner").mkdir(parents=True)
    Path("tree/links").mkdir()
    Path("tree/real/inner/data").write_text("data")
    for link, target in {"links/now": "../real", "real/a": ".", "real/inner/b": ".."}.items():
        Path("tree", link).symlink_to(target)
    selvedge(fabric, "publish", "obs", "tree", "--public")
    for number, start in enumerate(["now/", "now", "now/inner/", "now/inner"]):
        url = f"http://{cache}/d/obs/1/links/{start}"
        assert urllib3.request("GET", url, timeout=LIMIT_S).status == 200
        run("wget", "-qr", "-linf", "-np", "--content-disposition", "-nH", f"-P{number}", url)
        copy = {it: data for it, data in contents(Path(str(number))).items() if "data" in it}
        assert copy == {"d/obs/1/links/now/inner/data": b"data"}


def test_a_wide_folder_is_listed_whole_over_http(fabric: Fabric) -> None:
    files = {f"{it}.csv": b"%d" % it for it in range(1100)} | {"z/last": b"last"}
    url = f"{fabric.url(0)}/d/obs/{publish(fabric, files)}/"
    run("wget", "-qr", "-np", "-nH", "--cut-dirs=3", "-Rindex*", "-Pcopy", url)
    assert contents(Path("copy")) == files
    for accepted in ["*/*", "text/html,*/*", "text/html, application/json;q=0.5"]:
        whole = urllib3.request("GET", url, headers={"Accept": accepted}, timeout=LIMIT_S)
        assert len(re.findall(rb'href="\d+\.csv"', whole.data)) == 1100 and whole.chunked
    # HTTP/1.0 has no chunks, so only a length can show that a list was cut.
    head, body = subprocess.check_output(["curl", "-si", "--http1.0", url]).split(b"\r\n\r\n")
    assert body == whole.data and b"content-length: %d\r" % len(body) in head
    page = urllib3.request("GET", url + "?from=", timeout=LIMIT_S)
    assert len(re.findall(rb'href="\d+\.csv"', page.data)) == 1000 and b"?from=" in page.data


def wheel(version: str) -> tuple[str, bytes]:
    """An empty package called `nightly`."""
    with zipfile.ZipFile(data := io.BytesIO(), "w") as archive:
        info = f"nightly-{version}.dist-info"
        text = f"Metadata-Version: 2.1\nName: nightly\nVersion: {version}\n"
        archive.writestr(f"{info}/METADATA", text)
        archive.writestr(f"{info}/WHEEL", "Wheel-Version: 1.0\nTag: py3-none-any\n")
        archive.writestr(f"{info}/RECORD", "")
    return f"nightly-{version}-py3-none-any.whl", data.getvalue()


def pip_takes(*source: str) -> list[str]:
    pip = [sys.executable, "-m", "pip", "--isolated", "--disable-pip-version-check", "download"]
    run(*pip, "--no-cache-dir", "--dest=taken", *source, "nightly")
    return [it.split("-")[1] for it in os.listdir("taken")]


def test_pip_takes_the_newest_release_of_a_wide_folder(fabric: Fabric) -> None:
    publish(fabric, dict(wheel(f"1.{1001 + it}") for it in range(1200)))
    assert pip_takes("--no-index", f"--find-links={fabric.url(0)}/d/obs/1/") == ["1.2200"]


@pytest.mark.parametrize("accepted", ["*/*", "text/html"])
def test_pip_reads_an_index_that_hides_no_file_from_wget(fabric: Fabric, accepted: str) -> None:
    (name, data), (withdrawn, other) = wheel("1.0"), wheel("2.0")
    index = f'<a href="{name}">{name}</a>'.encode()
    files = {"nightly/index.html": index, f"nightly/{name}": data, f"nightly/{withdrawn}": other}
    publish(fabric, files)
    assert pip_takes(f"--index-url={fabric.url(0)}/d/obs/1/") == ["1.0"]
    poetry = {"Accept": "application/vnd.pypi.simple.v1+json, */*;q=0.1"}
    page = urllib3.request("GET", f"{fabric.url(0)}/d/obs/1/nightly/", headers=poetry)
    assert page.data.startswith(index) and withdrawn.encode() not in page.data
    assert urllib3.request("GET", f"{fabric.url(0)}/robots.txt").status == 404
    gateway = fabric.peers[0]["http"]
    run(*manual("wget", gateway, 1), "-q", f"--header=Accept: {accepted}")
    assert contents(Path(gateway, "d/obs/1")).items() >= files.items()


def test_wget_gets_all_names_though_it_asks_as_a_browser_does(fabric: Fabric) -> None:
    publish(fabric, {f"{it}.csv": b"" for it in range(5100)})
    url = f"{fabric.url(0)}/d/obs/1/"
    run("wget", "-qr", "-np", "-nd", "-Pflat", "--header=Accept: text/html", url, "-A*9.csv")
    assert len(list(Path("flat").glob("[0-9]*.csv"))) == 510


@pytest.mark.parametrize("tool", ["wget", "aws", "rclone-s3"])
def test_mirrors_follow_links_as_find_does(fabric: Fabric, tool: str) -> None:
    for name in ["real/data", "other/more", "z", "current.txt"]:
        Path("tree", name).parent.mkdir(parents=True, exist_ok=True)
        Path("tree", name).write_text(name)
    links = {"a": "z", "current": "real", "real/up": "..", "real/b": "../other", "gone": "none"}
    for link, target in (links | {"other/c": "../real", "only/links": "../z"}).items():
        Path("tree", link).parent.mkdir(exist_ok=True)
        Path("tree", link).symlink_to(target)
    selvedge(fabric, "publish", "obs", "tree", "--public")
    commands = {
        "wget": [*manual("wget", fabric.peers[0]["http"], 1), "-qnH", "--cut-dirs=3", "-Pcopy"],
        "aws": manual("aws", fabric.peers[0]["s3"], 1),
        "rclone-s3": rclone(fabric, 1),
    }
    run(*commands[tool])
    find = ["find", "-L", "tree", "-type", "f", "-printf", "%P\n"]
    found = subprocess.run(find, capture_output=True, text=True, check=False).stdout.split()
    copy = {name: data for name, data in contents(Path("copy")).items() if "index" not in name}
    assert "current/b/more" in found
    assert copy == {name: Path("tree", name).read_bytes() for name in found}


def test_wget_saves_no_listing_over_a_published_index(fabric: Fabric) -> None:
    files = {"index.html": b'<a href="x/y/index.html">b</a>', "x/y/index.html": b"<p>b"}
    publish(fabric, files)
    run(*manual("wget", gateway := fabric.peers[0]["http"], 1), "-q")
    assert contents(Path(gateway, "d/obs/1")).items() >= files.items()


def test_a_retired_version_does_not_list_as_empty(fabric: Fabric) -> None:
    endpoint, files = f"http://{fabric.peers[0]['s3']}", {"a": b"1", "b": b"2"}
    s3 = import_module("botocore.session").Session().create_client("s3", endpoint_url=endpoint)
    run(*rclone(fabric, publish(fabric, files)))
    publish(fabric, files | {"a": b"3"}, keep=1)
    assert subprocess.run(rclone(fabric, 1), check=False, timeout=LIMIT_S).returncode
    assert contents(Path("copy")) == files
    for prefix in ["", "1", "1/"]:
        with refused("AccessDenied", 410):
            s3.list_objects(Bucket="obs", Prefix=prefix, Marker="1/a")

    publish(fabric, files)
    token = s3.list_objects_v2(Bucket="obs", Prefix="2/", MaxKeys=1)["NextContinuationToken"]
    selvedge(fabric, "retire", "obs@3")
    assert s3.list_objects_v2(Bucket="obs", Prefix="2/", ContinuationToken=token)["KeyCount"] == 1


@pytest.mark.parametrize("tool", ["aws", "rclone", "wget"])
def test_a_sync_sees_other_bytes_of_the_same_size_and_time(fabric: Fabric, tool: str) -> None:
    for version, text in enumerate([b"17", b"42", b"17"], 1):
        with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as tar:
            info = tarfile.TarInfo("gauge")
            info.size, info.mtime = 2, 1_700_000_000
            tar.addfile(info, io.BytesIO(text))
        assert post(fabric, archive.getvalue()).status == 201
        selvedge(fabric, "set", "obs", "--public")
        commands = {
            "aws": manual("aws", fabric.peers[0]["s3"], version),
            "rclone": rclone(fabric, version),
            "wget": ["wget", "-qN", "-Pcopy", f"{fabric.url(0)}/d/obs/{version}/gauge"],
        }
        run(*commands[tool])
        assert contents(Path("copy")) == {"gauge": text}


def test_the_manuals_sync_keeps_no_file_of_the_version_before(fabric: Fabric) -> None:
    for files in [{"a": b"1", "b": b"2"}, {"a": b"1"}]:
        run(*manual("aws", fabric.peers[0]["s3"], publish(fabric, files)))
        assert contents(Path("copy")) == files


def test_a_sync_follows_latest_back_to_an_older_version(fabric: Fabric) -> None:
    def sync() -> bytes:
        run("wget", "-qN", f"{fabric.url(0)}/d/obs/latest/gauge")
        return Path("gauge").read_bytes()

    publish(fabric, {"gauge": b"17"})
    for text in [b"42", b"43"]:
        number = publish(fabric, {"gauge": text})
        assert sync() == text
        selvedge(fabric, "retire", f"obs@{number}")
        assert sync() == b"17"


def test_a_file_keeps_its_date_while_changes_have_later_ones(fabric: Fabric) -> None:
    Path("tree/deep").mkdir(parents=True)
    for name, time_s in [("old", 1_700_000_000), ("new", 4_000_000_000)]:
        Path("tree/deep", name).write_text(name)
        os.utime(Path("tree/deep", name), (time_s, time_s))
        selvedge(fabric, "publish", "obs", "tree", "--public")
        answer = urllib3.request("GET", f"{fabric.url(0)}/d/obs/latest/deep/old", timeout=LIMIT_S)
        assert answer.headers["Last-Modified"] == "Tue, 14 Nov 2023 22:13:20 GMT"
    listed = urllib3.request("GET", f"{fabric.url(0)}/d/obs/2/deep/", timeout=LIMIT_S).data
    assert b"2023-11-14T22:13:20Z" in listed and b"2096-" not in listed


@pytest.fixture
def is_proxied() -> bool:
    """Whether a plain proxy lies between the cache and the peer."""
    return False


@contextmanager
def held_address() -> Iterator[str]:
    """An address on which nginx can listen, and which the kernel gives to nobody else meanwhile."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{holder.getsockname()[1]}"


@pytest.fixture
def cache(fabric: Fabric, tmp_path: Path, door: str, is_proxied: bool) -> Iterator[str]:
    """nginx in front of a peer's `door`. It keeps whatever does not forbid that."""
    with held_address() as address, held_address() as proxy:
        peer = fabric.peers[0][door]
        kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        Path("nginx.conf").write_text(f"""daemon off; master_process off; pid pid; events {{}}
            http {{ access_log off; {"".join(f"{it}_temp_path {it};" for it in kinds)}
                proxy_cache_path kept keys_zone=kept:1m;
                server {{ listen {proxy}; location / {{ proxy_pass http://{peer}; }} }}
                server {{ listen {address}; location / {{
                    proxy_pass http://{proxy if is_proxied else peer};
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
@pytest.mark.parametrize(("is_proxied", "is_latest"), [(False, True), (True, False), (True, True)])
def test_ranges_are_right_behind_a_cache(fabric: Fabric, cache: str, is_latest: bool) -> None:
    def download(version: str | int) -> bytes:
        source = f"s3://obs/{version}/large"
        run("aws", "s3", "cp", source, "copy", f"--endpoint-url=http://{cache}")
        return Path("copy").read_bytes()

    versions = [os.urandom(20 << 20) for _ in range(2)]
    for data in versions:
        number = publish(fabric, {"large": data})
        if is_latest:
            with pytest.raises(subprocess.CalledProcessError):
                download("latest")
        is_same = download(number) == data
        assert is_same


@pytest.mark.parametrize(("door", "is_proxied"), [("s3", True)])
def test_latest_does_not_lag_behind_two_proxies(fabric: Fabric, cache: str) -> None:
    for number in range(1, 50):
        publish(fabric, {"a": b"%d" % number})
        answer = urllib3.request("GET", f"http://{cache}/obs/latest/a")
        assert answer.status == 400 and b"s3://obs/%d/" % number in answer.data


@pytest.mark.parametrize("door", ["s3"])
def test_s3_names_no_old_version_behind_a_cache(fabric: Fabric, cache: str) -> None:
    for text in [b"1", b"1", b"2"]:
        number = publish(fabric, {"a": text})
        answer = urllib3.request("GET", f"http://{cache}/obs/latest/a", timeout=LIMIT_S)
        assert answer.status == 400 and b"s3://obs/%d/" % number in answer.data
        assert urllib3.request("GET", f"http://{cache}/obs/{number}/a").data == text


def resume(
    fabric: Fabric, address: str, then: dict[str, bytes], keep: int, *options: str
) -> tuple[int, bytes]:
    """Cuts a download, publishes `then`, and gives wget's status and file after its retry."""
    number = publish(fabric, {"a": b"old" * 100})
    host, port = address.rsplit(":", 1)
    with socket.create_server(("127.0.0.1", 0)) as relay:
        relay.settimeout(0.1)
        url = f"http://127.0.0.1:{relay.getsockname()[1]}/d/obs/latest/a"
        command = ["wget", "-q", "--tries=2", "--no-http-keep-alive", *options, url]
        with subprocess.Popen(command) as wget:
            while wget.poll() is None:
                with (
                    suppress(TimeoutError),
                    relay.accept()[0] as near,
                    socket.create_connection((host, int(port))) as far,
                ):
                    far.sendall(near.recv(4096))
                    answer = b"".join(iter(lambda: far.recv(4096), b""))
                    if number == 1 and answer.endswith(b"old"):
                        answer, number = answer[:-100], publish(fabric, then, keep)
                    near.sendall(answer)
    assert number == 2
    return wget.returncode, Path("a").read_bytes()


@pytest.mark.parametrize("door", ["http"])
@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize(
    "then",
    [{"a": b"old" * 100, "b": b""}, {"a": b"new" * 100}, {"a": b"short"}, {"a/b": b""}],
    ids=["same", "new", "short", "folder"],
)
def test_wget_resumes_the_version_of_latest_that_it_began(
    fabric: Fabric, cache: str, is_cached: bool, then: dict[str, bytes]
) -> None:
    address = cache if is_cached else fabric.peers[0]["http"]
    options = ["--no-cookies", "--user-agent=Mozilla/5.0"]
    assert resume(fabric, address, then, 2, *options) == (0, b"old" * 100)


def test_wget_fails_if_the_version_that_it_began_is_retired(fabric: Fabric) -> None:
    ended = resume(fabric, fabric.peers[0]["http"], {"a": b"new" * 100}, 1)
    assert ended == (8, (b"old" * 100)[:-100])


def test_wgets_saved_cookies_fail_no_run_and_keep_no_old_version(fabric: Fabric) -> None:
    jar = ["--load-cookies=jar", "--save-cookies=jar", "--keep-session-cookies"]
    for text in ["1", "2", "3"]:
        publish(fabric, {"a": text.encode()}, keep=2)
        assert run("wget", "-qO-", *jar, f"{fabric.url(0)}/d/obs/latest/a") == text


def test_a_file_of_latest_is_saved_under_its_own_name(fabric: Fabric) -> None:
    publish(fabric, {"d/a b;é.txt": b"1"})
    url = f"{fabric.url(0)}/d/obs/latest/d/a%20b%3B%C3%A9.txt"
    for number, options in enumerate([[], ["--content-disposition"]]):
        run("wget", "-q", "--restrict-file-names=nocontrol", f"-P{number}", *options, url)
        assert contents(Path(str(number))) == {"a b;é.txt": b"1"}
    assert "curl -L" in run("curl", "-s", url)


def test_no_crawl_of_latest_can_span_a_publication(fabric: Fabric) -> None:
    publish(fabric, {"a": b"1", "d/b": b"2"})
    Path("copy").mkdir()
    Path("copy/mine").write_bytes(b"mine")
    for start in ["", "/", "/d", "/d/"]:
        url = f"{fabric.url(0)}/d/obs/latest{start}"
        for command in [
            ["rclone", "sync", "--retries=1", "--http-url", url, ":http:", "copy"],
            ["wget", "-qr", "-np", "-Pcopy", url],
        ]:
            assert subprocess.run(command, check=False, timeout=LIMIT_S).returncode
        answer = urllib3.request("GET", url, headers={"Accept": "text/html"})
        assert answer.status == 400 and b"/d/obs/1/" in answer.data
    assert contents(Path("copy")) == {"mine": b"mine"}


def test_the_pages_of_latest_show_one_version(fabric: Fabric) -> None:
    publish(fabric, {f"{it}": b"" for it in range(1100)})
    url, accept = f"{fabric.url(0)}/d/obs/latest/", {"Accept": "application/json"}
    first = urllib3.request("GET", url, headers=accept).json()
    publish(fabric, {"a": b""})
    assert len(urllib3.request("GET", url + first["next"], headers=accept).json()["entries"]) == 100


def test_only_what_never_was_there_is_absent(fabric: Fabric) -> None:
    """Readers of arrays, such as Zarr, take 404 for a part that is all zeros."""

    def expect(path: str, over_s3: int, to_stranger: int, with_token: int) -> None:
        token = {"Authorization": f"Bearer {fabric.token}"}
        for method, more in [("GET", {}), ("HEAD", {}), ("GET", {"Range": "bytes=0-"})]:
            for url, headers, status in [
                (f"http://{fabric.peers[0]['s3']}/{path}", more, over_s3),
                (f"{fabric.url(0)}/d/{path}", more, to_stranger),
                (f"{fabric.url(0)}/d/{path}", more | token, with_token),
            ]:
                assert urllib3.request(method, url, headers=headers).status == status, url

    for text in [b"1", b"2"]:
        publish(fabric, {"a": text}, keep=1)
    for path in ["obs/1/a", "obs/1/b", "obs/1/", "obs/1"]:
        expect(path, 410, 410, 410)
    for path in ["obs/2/b", "obs/3/a"]:
        expect(path, 404, 404, 404)
    expect("none/1/a", 403, 401, 404)
    selvedge(fabric, "set", "obs", "--private")
    expect("obs/1/a", 403, 401, 410)
    expect("obs/2/b", 403, 401, 404)
    selvedge(fabric, "retire", "obs@2")
    for path in ["obs/2/a", "obs/latest/a", "obs/"]:
        expect(path, 403, 401, 410)
    with pytest.raises(RequestError, match="410 retired"):
        list(Client.local(fabric.folder).datasets.read("obs@2/a"))


def test_ranges_by_date_and_several_at_once(fabric: Fabric) -> None:
    publish(fabric, {"a.txt": (data := os.urandom(900_000))})
    url = f"{fabric.url(0)}/d/obs/1/a.txt"
    date = urllib3.request("HEAD", url).headers["Last-Modified"]
    for known, wanted in [(date, data[7:]), ("Tue, 14 Nov 2023 22:13:20 GMT", data)]:
        headers = {"Range": "bytes=7-", "If-Range": known}
        assert urllib3.request("GET", url, headers=headers).data == wanted
    assert urllib3.request("GET", url, headers={"Range": "bytes=-999999"}).data == data
    answer = urllib3.request("GET", url, headers={"Range": "bytes=0-9,500000-700000,-1"})
    head = f"Content-Type: {answer.headers['Content-Type']}\r\n\r\n".encode()
    parts = list(email.message_from_bytes(head + answer.data).walk())[1:]
    assert answer.status == 206 and [it["Content-Range"] for it in parts] == [
        f"bytes {it}/900000" for it in ["0-9", "500000-700000", "899999-899999"]
    ]
    assert [it.get_payload(decode=True) for it in parts] == [
        data[:10],
        data[500000:700001],
        data[-1:],
    ]


@pytest.mark.parametrize("door", ["http"])
def test_latest_names_the_newest_version_behind_a_cache(fabric: Fabric, cache: str) -> None:
    for other in [b"1", b"2"]:
        number = publish(fabric, {"a": b"unchanged", "b": other})
        answer = urllib3.request("GET", f"http://{cache}/d/obs/latest/a", timeout=LIMIT_S)
        assert answer.headers["Selvedge-Version"] == str(number)


@pytest.mark.parametrize("door", ["http"])
def test_a_cache_serves_no_dataset_that_has_turned_private(fabric: Fabric, cache: str) -> None:
    publish(fabric, {"a": b"1"})
    for _ in range(2):
        assert urllib3.request("GET", f"http://{cache}/d/obs/1/a").data == b"1"
    selvedge(fabric, "set", "obs", "--private")
    time.sleep(6)
    assert urllib3.request("GET", f"http://{cache}/d/obs/1/a").status == 401


@pytest.mark.parametrize("door", ["http"])
def test_a_token_holder_renews_no_strangers_copy_in_a_cache(fabric: Fabric, cache: str) -> None:
    publish(fabric, {"a": b"1"})
    url, token = f"http://{cache}/d/obs/1/a", {"Authorization": f"Bearer {fabric.token}"}
    assert urllib3.request("GET", url).data == b"1"
    selvedge(fabric, "set", "obs", "--private")
    time.sleep(7)
    assert urllib3.request("GET", url, headers=token).data == b"1"
    assert urllib3.request("GET", url).status == 401


@pytest.mark.parametrize("door", ["http"])
def test_a_cache_keeps_no_absence_and_nothing_private(fabric: Fabric, cache: str) -> None:
    client = Client([f"http://{cache}"], fabric.token)
    assert client.get(import_module("blake3").blake3(b"hello").hexdigest()) is None
    assert client.get(client.put(b"hello")) == b"hello"
    client.pins()
    assert urllib3.request("GET", f"http://{cache}/v1/pins").status == 401


@pytest.mark.parametrize("to", ["mirror", "mirror/", "new/", "new/.", "."])
def test_a_fetch_puts_no_file_into_a_folder(fabric: Fabric, to: str) -> None:
    """Such a command would write over that folder's own files, once the name is a folder's."""
    Path("mirror").mkdir()
    publish(fabric, {"x": b"theirs"})
    with pytest.raises(subprocess.CalledProcessError):
        selvedge(fabric, "fetch", "obs/x", to)
    assert not Path(to, "x").exists() and not Path("new").exists()


@pytest.mark.parametrize("paths", [("x", "x/notes"), ("x/notes", "x")])
def test_a_fetch_fails_once_its_name_has_changed_its_kind(
    fabric: Fabric, paths: tuple[str, str]
) -> None:
    Path("mirror").mkdir()
    Path("mirror/notes").write_text("mine")
    publish(fabric, {paths[0]: b"old"})
    selvedge(fabric, "fetch", "obs/x", "mirror/x")
    publish(fabric, {paths[1]: b"new"})
    with pytest.raises(subprocess.CalledProcessError):
        selvedge(fabric, "fetch", "obs/x", "mirror/x")
    assert contents(Path("mirror")) == {"notes": b"mine", paths[0]: b"old"}


def test_only_text_that_is_utf_8_is_called_so(fabric: Fabric) -> None:
    named = {"utf-8": "text/csv; charset=utf-8", "cp1252": "text/csv"}
    text = "Z\u00fcrich \u20ac\u20ac\u20ac\n" * 99_000
    publish(fabric, {f"{it}.csv": text.encode(it) for it in named})
    for charset, kind in named.items():
        url = f"{fabric.url(0)}/d/obs/1/{charset}.csv"
        answer = urllib3.request("GET", url, timeout=LIMIT_S)
        kept = {"If-None-Match": answer.headers["ETag"]}
        again = urllib3.request("GET", url, headers=kept, timeout=LIMIT_S)
        assert again.status == 304 and "Content-Type" not in again.headers
        assert (answer.headers["Content-Type"], answer.data.decode(charset) == text) == (kind, True)


def test_a_mirror_of_all_datasets_keeps_those_whose_catalog_is_away(fabric: Fabric) -> None:
    client = Client.local(fabric.folder)
    homes = {it: import_module("blake3").blake3(it.encode()).digest()[0] % 16 for it in "abc"}
    assert len(set(homes.values())) > 1
    for name in homes:
        client.datasets.publish(name, {"file": b"1"}, public=True)
    url = f"{fabric.url(0)}/d/"
    sync = ["wget", "-qrN", "-np", "-nH", "--cut-dirs=1", "-Rindex*", "-Pcopy", url]
    run(*sync)
    client.suspend(f"dataset-catalog/{homes['a']}")
    # wget deletes nothing. A mirror that does would delete whatever a list leaves out.
    for accepted in ["*/*", "text/html,*/*"]:
        listed = urllib3.request(
            "GET", url, headers={"Accept": accepted}, timeout=LIMIT_S, retries=False
        )
        assert listed.status == 503, listed.data
    assert subprocess.run(sync, check=False, timeout=LIMIT_S).returncode
    assert contents(Path("copy")) == {f"{name}/1/file": b"1" for name in homes}


@pytest.mark.parametrize(("door", "is_proxied"), [("http", False)])
@pytest.mark.parametrize("public", [False, True])
def test_python_gets_only_its_range_through_nginx(
    fabric: Fabric, cache: str, monkeypatch: pytest.MonkeyPatch, public: bool
) -> None:
    data, sizes, stretch = os.urandom(9 << 20), list[int](), answers.stretch
    Client.local(fabric.folder).datasets.publish("obs", {"large": data}, public=public)

    def measured(response: urllib3.BaseHTTPResponse, wanted: range) -> bytes:
        sizes.append(len(response.data))
        return stretch(response, wanted)

    monkeypatch.setattr(answers, "stretch", measured)
    datasets = Client([f"http://{cache}"], fabric.token).datasets
    for start in [0, 0, 5 << 20]:
        is_same = b"".join(datasets.read("obs/large", start)) == data[start:]
        assert is_same
    assert sum(sizes) < 23 << 20
