"""Measures datasets on three peers, and checks every byte.

    python3 bench/datasets.py target/release/selvedge small large --weed weed --rclone rclone

It needs GNU time and the Python client. `large` takes five times `--megabytes` in $TMPDIR.
With `--weed`, rclone moves the same files to SeaweedFS, which keeps three copies and syncs none.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, chdir, contextmanager
from pathlib import Path
from typing import Any

import urllib3
from blake3 import blake3
from selvedge_client import Client

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("program", type=os.path.abspath)
parser.add_argument("cases", nargs="+", help="small, large, names, huge, versions or readers")
parser.add_argument("--files", type=int, default=100_000, help="in `small`; `names` has ten times")
parser.add_argument("--megabytes", type=int, default=10_000, help="in `large`")
parser.add_argument("--python", action="store_true", help="also time the Python client")
parser.add_argument("--weed", help="the program of SeaweedFS")
parser.add_argument("--rclone", default="rclone")
ARGS = parser.parse_args()

MILLION = 10**6
WEED_PORT = 8600


def run(label: str, *words: str) -> Any:
    """Times a command, and gives its JSON."""
    # A child of this process would begin with its peak of memory.
    form = "%e s, %U s of user and %S s of system time, %M kB"
    output = json.loads(subprocess.check_output(["time", "-otook", "-f", form, *words]) or "{}")
    added = f", {output['added_bytes']} bytes added" if "publish" in words else ""
    print(f"{label}: {Path('took').read_text().strip()}{added}", flush=True)
    return output


@contextmanager
def timed(label: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{label}: {time.monotonic() - start:.2f} s", flush=True)


def publish(label: str) -> Any:
    return run(label, ARGS.program, "dataset", "publish", "obs", "tree", "--public", "--json")


def fetch(label: str) -> None:
    run(label, ARGS.program, "dataset", "fetch", "obs", "copy", "--json")
    compare()


def compare() -> None:
    subprocess.run(["diff", "-rq", "tree", "copy"], check=True)


@contextmanager
def serving(*words: str) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            yield server
        finally:
            server.terminate()


@contextmanager
def fabric(peers: int = 3) -> Iterator[list[dict[str, Any]]]:
    manifest = Path("selvedge-data/fabric.json")
    with serving(ARGS.program, "up", f"--peers={peers}", f"--sites={min(peers, 6)}") as up:
        while up.poll() is None and not manifest.exists():
            time.sleep(0.05)
        yield json.loads(manifest.read_bytes())["peers"]
    shutil.rmtree(manifest.parent)


def write(path: str, data: bytes) -> None:
    Path("tree", path).parent.mkdir(parents=True, exist_ok=True)
    Path("tree", path).write_bytes(data)


def move(change: Callable[[], object]) -> None:
    """Publishes and fetches `tree`, and again after a change."""
    subprocess.run(["sync", "-f", "tree"], check=True)
    with fabric():
        publish("publish")
        fetch("fetch")
        change()
        publish("publish the change")
        fetch("fetch the change")
    shutil.rmtree("copy")
    if ARGS.python:
        with fabric(), Client.local() as client:
            with timed("publish from Python"):
                client.datasets.publish("obs", "tree")
            with timed("fetch from Python"):
                client.datasets.fetch("obs", "copy")
        compare()
        shutil.rmtree("copy")
    if ARGS.weed:
        move_with_rclone()


def move_with_rclone() -> None:
    master, s3 = f"-master=127.0.0.1:{WEED_PORT}", WEED_PORT + 5
    servers = [
        ["master", "-peers=none", "-mdir=weed/0", "-defaultReplication=002"],
        *(["volume", master, f"-dir=weed/{number}", "-max=99"] for number in (1, 2, 3)),
        ["filer", master, "-defaultStoreDir=weed/4", "-s3", f"-s3.port={s3}", "-s3.port.iceberg=0"],
    ]
    os.environ.update(
        AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="thing", AWS_EC2_METADATA_DISABLED="true"
    )
    remote = f":s3,provider=SeaweedFS,env_auth,endpoint='http://127.0.0.1:{s3}':obs"
    with ExitStack() as stack:
        for number, words in enumerate(servers):
            Path(f"weed/{number}").mkdir(parents=True)
            where = ["-ip=127.0.0.1", f"-port={WEED_PORT + number}"]
            stack.callback(stack.enter_context(serving(ARGS.weed, *words, *where)).kill)
        time.sleep(10)
        copy = [ARGS.rclone, "copy", "-q", "--transfers=32", "--checkers=32"]
        run("rclone to SeaweedFS", *copy, "tree", remote)
        run("rclone from SeaweedFS", *copy, remote, "copy")
    compare()


def small() -> None:
    """Files of 100 B to 20 kB, mostly small. Their folder is then renamed."""
    rng = random.Random(1)
    for number in range(ARGS.files):
        write(f"raw/{number % 100}/{number}", rng.randbytes(int(100 * 200 ** rng.random())))
    move(lambda: Path("tree/raw").rename("tree/old"))


def large() -> None:
    """Files of 100 MB. A few bytes are then put before one."""
    for number in range(ARGS.megabytes // 100):
        write(str(number), b"")
        with open(f"tree/{number}", "wb") as file:
            file.writelines(os.urandom(MILLION) for _ in range(100))
    insert = "echo a few new bytes | cat - tree/0 > new && mv new tree/0"
    move(lambda: subprocess.run(insert, shell=True, check=True))


def names() -> None:
    """One folder with many hard links to a few small files."""
    count, rng = 10 * ARGS.files, random.Random(1)
    for number in range(count):
        if number < 100:
            write(f"{number:07}", rng.randbytes(200))
        else:
            os.link(f"tree/{number % 100:07}", f"tree/{number:07}")
    with fabric() as [peer, *_]:
        publish("publish")
        for label, url in [
            ("HTTP", f"{peer['http']}/d/obs/1/?from="),
            ("S3", f"{peer['s3']}/obs?list-type=2&prefix=1/&start-after=1/"),
        ]:
            times = []
            for first in rng.sample(range(count - 1000), 100):
                start = time.monotonic()
                page = urllib3.request("GET", f"http://{url}{first:07}").data
                times.append(1000 * (time.monotonic() - start))
                assert b"%07d" % (first + 999) in page
            print(f"1,000 names by {label}: {sorted(times)[50]:.0f} ms, at most {max(times):.0f}")
        write("0500000-new", b"one more")
        publish("publish one more")
        fetch("fetch")


def huge() -> None:
    """A sparse file of 20 GB, of which a fortieth is random. It is read through HTTP."""
    write("file", b"")
    with open("tree/file", "wb") as file:
        for _ in range(500):
            file.seek(39 * MILLION, os.SEEK_CUR)
            file.write(os.urandom(MILLION))
    with fabric() as [peer, *_]:
        publish("publish")
        url, hasher = f"http://{peer['http']}/d/obs/1/file", blake3()
        with timed("read"):
            for block in urllib3.request("GET", url, preload_content=False).stream(MILLION):
                hasher.update(block)
        assert hasher.digest() == blake3().update_mmap("tree/file").digest()


def versions() -> None:
    """Five versions each of 20,000 datasets, from Python."""
    with fabric(), Client.local() as client, ThreadPoolExecutor(16) as pool:

        def five(name: str) -> None:
            for number in range(1, 6):
                assert client.datasets.publish(name, {"a": f"{name} {number}".encode()}) == number

        def check(name: str) -> None:
            for number in range(1, 6):
                read = client.datasets.read(f"{name}@{number}/a")
                assert b"".join(read) == f"{name} {number}".encode()

        for label, work in [("publish", five), ("read", check)]:
            with timed(label):
                list(pool.map(work, map(str, range(20_000))))
        with timed("list"):
            assert len(list(client.datasets.list())) == 20_000


def readers() -> None:
    """500 readers at one site of six read `latest`, until each has had a new version."""
    old, new = os.urandom(100_000), os.urandom(20 * MILLION)
    retries = urllib3.Retry(100, status_forcelist=[503])
    http = urllib3.PoolManager(maxsize=500, retries=retries)
    with fabric(18) as peers, ThreadPoolExecutor(500) as pool:
        site = [peer for peer in peers if peer["site"] == peers[-1]["site"]]

        def read(number: int) -> None:
            url = f"http://{site[number % len(site)]['http']}/d/obs/latest/file"
            while (answer := http.request("GET", url)).headers["Selvedge-Version"] == "1":
                assert answer.data == old
                time.sleep(0.5)
            assert answer.data == new

        write("file", old)
        publish("publish")
        write("file", new)
        reading = pool.map(read, range(500))
        publish("publish while they read")
        with timed("all have read it"):
            list(reading)
        subprocess.run([ARGS.program, "status", "--all"], check=False)


for case in ARGS.cases:
    measure = {it.__name__: it for it in (small, large, names, huge, versions, readers)}[case]
    print(f"{case}: {measure.__doc__}", flush=True)
    with tempfile.TemporaryDirectory() as scratch, chdir(scratch):
        measure()
