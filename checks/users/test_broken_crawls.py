"""A mirror that meets a fault amid its crawl fails and keeps its files, or else gets no list."""

import re
import shlex
import shutil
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
from .test_mirrors import cache, held_address, publish  # noqa: F401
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
@pytest.mark.parametrize("tool", ["wget", "rclone-s3", "aws-s3"])
def test_a_fault_amid_a_crawl_takes_no_file_from_a_mirror(
    fabric: Fabric, tool: str, fault: str
) -> None:
    assert crawl(fabric, tool, fault) == (True, OLD)


def test_rclone_keeps_its_files_over_s3_if_the_gateway_dies(fabric: Fabric) -> None:
    assert crawl(fabric, "rclone-s3", "dead") == (True, OLD)


def refusal(command: list[str]) -> str:
    """What a mirror says as it fails. It must leave an old copy as it was."""
    Path("copy").mkdir(exist_ok=True)
    for name, data in OLD.items():
        Path("copy", name).write_bytes(data)
    ended = subprocess.run(command, capture_output=True, text=True, check=False, timeout=LIMIT_S)
    assert ended.returncode and contents(Path("copy")) == OLD
    return ended.stderr


@pytest.mark.parametrize(("door", "is_proxied"), [("http", False)])
@pytest.mark.parametrize("tool", ["rclone", "lftp"])
def test_tools_that_ignore_a_failed_head_get_no_list(
    fabric: Fabric,
    cache: str,  # noqa: F811
    tool: str,
) -> None:
    publish(fabric, {"a.csv": b"newer", "c.csv": b"new"})
    for address in [fabric.peers[0]["http"], cache]:
        for path in ["", "obs/", "obs/1/", "obs/1", "obs/latest/", "obs/9/", "none/1/"]:
            url = f"http://{address}/d/{path}"
            command = [
                it.replace(f"http://{address}/d/obs/1/", url) for it in mirror(tool, address, 1)
            ]
            # The cache now has the list, as it is for each tool's own `Accept`.
            for headers in [{}, {"Accept": "*/*"}]:
                for kept in [url, f"http://{address}/"]:
                    urllib3.request("GET", kept, headers=headers, timeout=LIMIT_S)
            is_told = tool == "rclone" or address != cache
            assert ("selvedge dataset fetch" if is_told else "inflate") in refusal(command)
        assert urllib3.request("GET", f"http://{address}/d/obs/1/").status == 200


@pytest.mark.parametrize("tool", ["rclone", "lftp"])
def test_the_commands_in_the_refusal_make_the_mirror(fabric: Fabric, tool: str) -> None:
    publish(fabric, {"it's a;b/a.csv": b"newer"})
    command = mirror(tool, fabric.peers[0]["http"], 1)
    command = [it.replace("/obs/1/", "/obs/1/it%27s%20a%3Bb/") for it in command]
    for which in range(2):
        advised = shlex.split(re.findall("`(.*?)`", refusal(command))[which])
        if advised[0] == "selvedge":
            selvedge(fabric, *advised[2:])
        else:
            run(*(it.replace("//S3", f"//{fabric.peers[0]['s3']}") for it in advised))
        assert contents(Path("copy")) == {"a.csv": b"newer"}


def test_rclone_under_another_name_reads_whole_lists(fabric: Fabric) -> None:
    for names in [["c.csv"], [f"{it}.csv" for it in range(1100)]]:
        number = publish(fabric, files := dict.fromkeys(names, b"new"))
        run(*mirror("rclone", fabric.peers[0]["http"], number), "--user-agent=Mozilla/5.0")
        assert contents(Path("copy")) == files


def test_rclone_still_copies_the_files_that_it_is_told_of(fabric: Fabric) -> None:
    url = f"{fabric.url(0)}/d/obs/{publish(fabric, OLD)}/"
    Path("names").write_text("a.csv\nb.csv\n")
    options = ["--retries=1", "--files-from=names", "--no-traverse", "--http-url", url]
    run("rclone", "copy", *options, ":http:", "copy")
    assert contents(Path("copy")) == OLD
    publish(fabric, {"c.csv": b"new"}, keep=1)
    refusal(["rclone", "sync", *options, ":http:", "copy"])


@contextmanager
def nginx(locations: str) -> Iterator[str]:
    """A site whose own `/` is a list with no names. Its cache `kept` ignores `Vary`."""
    Path("site").mkdir(exist_ok=True)
    with held_address() as address:
        kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        Path("site.conf").write_text(f"""daemon off; master_process off; pid pid; events {{}}
            http {{ access_log off; {"".join(f"{it}_temp_path {it};" for it in kinds)}
                proxy_cache_path kept keys_zone=kept:1m;
                proxy_cache kept; proxy_cache_valid any 10m; proxy_ignore_headers Vary;
                server {{ listen {address}; root site; autoindex on; {locations} }} }}""")
        command = ["nginx", "-p", str(Path.cwd()), "-c", "site.conf", "-e", "stderr"]
        with subprocess.Popen(command) as server:
            try:
                retries = urllib3.Retry(10, backoff_factor=0.05)
                urllib3.request("GET", f"http://{address}/", retries=retries)
                yield address
            finally:
                server.kill()


def lftp(url: str, name: str = "Mozilla/5.0") -> list[str]:
    settings = f"set net:max-retries 1; set http:user-agent {name}"
    return ["lftp", "-c", f"{settings}; open {url}; mirror --delete . copy"]


def browse(url: str) -> None:
    for kind in ["application/json", "text/html"]:
        urllib3.request("GET", url, headers={"Accept": kind}, timeout=LIMIT_S)


def test_lftp_under_another_name_takes_no_other_page_for_its_folder(fabric: Fabric) -> None:
    publish(fabric, {"c.csv": b"retired"})
    files = OLD | {"index.html": b"<p>no links"}
    number, peer = publish(fabric, files, keep=1), fabric.peers[0]["http"]
    with nginx(f"location / {{ proxy_pass http://{peer}; }}") as cached:
        for address in [peer, cached]:
            for path in ["obs/1/", "obs/latest/", "obs/9/", "none/1/"]:
                browse(f"http://{address}/")
                refusal(lftp(f"http://{address}/d/{path}"))
            url = f"http://{address}/d/obs/{number}/"
            browse(url)
            run(*lftp(url))
            assert contents(Path("copy")) == files
            Path("copy/index.html").unlink()


def test_no_refusal_sends_lftp_to_another_sites_root(fabric: Fabric) -> None:
    publish(fabric, OLD)
    with nginx(f"location /d/ {{ proxy_pass {fabric.url(0)}; }}") as address:
        for path in ["obs/1/", "obs/latest/", "obs/9/"]:
            refusal(lftp(f"http://{address}/d/{path}", "lftp/4"))


def test_rclone_under_another_name_gets_no_browsers_list_from_a_cache(fabric: Fabric) -> None:
    number = publish(fabric, files := {"c.csv": b"new", "d/index.html": b"<p>", "d/e": b"new"})
    with nginx(f"location /d/ {{ proxy_pass {fabric.url(0)}; }}") as address:
        for folder in ["", "d/"]:
            browse(f"http://{address}/d/obs/{number}/{folder}")
        run(*mirror("rclone", address, number), "--user-agent=Mozilla/5.0")
        assert contents(Path("copy")) == files


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("server", ["gateway", "nginx"])
def test_known_issue_lftp_mirrors_a_sites_root_for_a_missing_folder(
    fabric: Fabric, server: str
) -> None:
    """With plain nginx no gateway has a part in it."""
    passed = f"location /d/ {{ proxy_pass {fabric.url(0)}; }}"
    with nginx(passed if server == "gateway" else "") as address:
        refusal(lftp(f"http://{address}/d/obs/9/"))


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("server", ["gateway", "nginx"])
def test_known_issue_lftp_passes_over_a_file_that_fails(fabric: Fabric, server: str) -> None:
    """It keeps the old file and succeeds, or it removes that and then fails."""
    newer = OLD | {"a.csv": b"newer"}
    number = publish(fabric, newer)
    folder = Path(f"site/d/obs/{number}")
    folder.mkdir(parents=True)
    for name, data in newer.items():
        (folder / name).write_bytes(data)
    passed = f"location /d/ {{ proxy_pass {fabric.url(0)}; }}" if server == "gateway" else ""
    with nginx(f"location ~ a.csv {{ return 410; }} {passed}") as address:
        refusal(lftp(f"http://{address}/d/obs/{number}/"))


def outcome(url: str, start: str) -> tuple[bool, dict[str, bytes]]:
    """Whether a renamed lftp that has `OLD` fails, and what it has then."""
    shutil.rmtree("copy", ignore_errors=True)
    Path("copy").mkdir()
    for name, data in OLD.items():
        Path("copy", name).write_bytes(data)
    *command, script = lftp(url)
    ended = subprocess.run([*command, start + script], check=False, timeout=LIMIT_S)
    return bool(ended.returncode), contents(Path("copy"))


@pytest.mark.parametrize("start", ["", "set cmd:fail-exit yes; set xfer:use-temp-file yes; "])
def test_lftp_does_at_a_gateway_what_it_does_at_nginx(fabric: Fabric, start: str) -> None:
    """The folder is missing, or one file fails. With the manual's settings it keeps its files."""
    number = publish(fabric, newer := OLD | {"a.csv": b"newer"})

    def at_both(version: int, failing: str) -> tuple[bool, dict[str, bytes]]:
        found = []
        fault = f'if ($request ~ "^({failing}) .*a.csv") {{ return 410; }}'
        for passed in [f"location /d/ {{ proxy_pass {fabric.url(0)}; }}", ""]:
            with nginx(f"{fault} {passed}") as address:
                found.append(outcome(f"http://{address}/d/obs/{version}/", start))
        assert found[0] == found[1]
        return found[0]

    assert at_both(9, "GET") == ((True, OLD) if start else (False, {}))
    (folder := Path(f"site/d/obs/{number}")).mkdir(parents=True)
    names = urllib3.request("GET", f"{fabric.url(0)}/d/obs/{number}/", timeout=LIMIT_S).data
    for name, data in (newer | {"index.html": names}).items():
        (folder / name).write_bytes(data)
    assert at_both(number, "HEAD|GET") == (False, OLD)
    assert at_both(number, "GET") == (True, OLD if start else {"b.csv": OLD["b.csv"]})
