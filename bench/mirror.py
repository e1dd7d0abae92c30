"""Times a mirror of a bucket on SeaweedFS against rclone and `publish`, and checks every byte.

    .venv/bin/python -m bench.mirror FOLDER

`SELVEDGE` names the program. Each run has five new peers, and FOLDER must be new.
"""

import argparse
import json
import os
import random
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from selvedge_client import Client

from checks.users.conftest import PROGRAM, Fabric
from checks.users.test_origins import KEYS, ask, mirrored, seaweed, until, write

REMOTE = ":s3:bucket/pre fix"
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("home", type=Path)
parser.add_argument("--files", type=int, default=100_000)
parser.add_argument("--rounds", type=int, default=3)
ARGS = parser.parse_args()
HOME, RANDOM = ARGS.home.resolve(), random.Random(1)
TREE = {f"{it // 500}/{it}": RANDOM.randbytes(RANDOM.randrange(6000)) for it in range(ARGS.files)}


@contextmanager
def new_fabric() -> Iterator[Fabric]:
    folder = HOME / "run/fabric"
    line = [PROGRAM, "up", "--peers=5", "--sites=5", "--private-origins", f"--dir={folder}"]
    with subprocess.Popen(line, stderr=subprocess.DEVNULL) as up:
        try:
            until((folder / "fabric.json").exists)
            manifest = json.loads((folder / "fabric.json").read_bytes())
            time.sleep(3)
            yield Fabric(folder, manifest["token"], manifest["peers"])
        finally:
            up.terminate()
    shutil.rmtree(folder.parent)


def memory_mb(fabric: Fabric, field: str) -> dict[str, int]:
    found = {}
    for peer in fabric.peers:
        with suppress(FileNotFoundError):
            status = Path(f"/proc/{peer['pid']}/status").read_text()
            found[peer["id"]] = int(re.findall(rf"{field}:\s*(\d+)", status)[0]) * 1024 // 10**6
    return found


def rclone(endpoint: str, *words: str) -> None:
    """It has as many requests under way as a mirror."""
    remote = ["--s3-provider=SeaweedFS", f"--s3-endpoint={endpoint}", "--s3-env-auth", "--config="]
    environment = KEYS | {"PATH": os.environ["PATH"], "AWS_EC2_METADATA_DISABLED": "true"}
    subprocess.run(["rclone", "-q", "--transfers=8", *remote, *words], check=True, env=environment)


def rival(fabric: Fabric, endpoint: str) -> dict[str, int]:
    rclone(endpoint, "sync", REMOTE, f"{HOME}/run/synced")
    ask(fabric, "dataset", "publish", "obs", f"{HOME}/run/synced")
    return {}


def calm(fabric: Fabric, endpoint: str) -> dict[str, int]:
    ask(fabric, "mirror", "add", "obs", "s3://bucket/pre fix", f"--endpoint={endpoint}", "--signed")
    ask(fabric, "mirror", "sync", "obs")
    return {}


def troubled(fabric: Fabric, endpoint: str) -> dict[str, int]:
    """Gives the peaks of memory from before the kill."""
    with ThreadPoolExecutor() as pool:
        mirror = pool.submit(calm, fabric, endpoint)
        time.sleep(15)
        owner = Client([fabric.url(0)], fabric.token).placement("dataset-mirror/obs")["owner"]
        peaks = memory_mb(fabric, "VmHWM")
        fabric.kill(next(at for at, it in enumerate(fabric.peers) if it["id"] == owner))
        gone, *changed = sorted(TREE)[:10]
        changes = {it: RANDOM.randbytes(100) for it in [*changed, f"{gone}-new"]}
        write(HOME / "run/changes", changes)
        rclone(endpoint, "copy", "--no-check-dest", f"{HOME}/run/changes", REMOTE)
        rclone(endpoint, "deletefile", f"{REMOTE}/{gone}")
        TREE.update(changes)
        del TREE[gone]
        mirror.result()
    return peaks


def measure(way: Callable[[Fabric, str], dict[str, int]], endpoint: str) -> None:
    with new_fabric() as fabric:
        idle, began = memory_mb(fabric, "VmRSS"), time.monotonic()
        peaks = way(fabric, endpoint) | memory_mb(fabric, "VmHWM")
        took = time.monotonic() - began
        assert mirrored(fabric) == TREE
        more = sorted(peaks[it] - idle[it] for it in idle)
        print(f"{way.__name__}: {took:.1f} s, and the peers took {more} MB more", flush=True)


write(HOME / "origin", TREE)
with seaweed(HOME / "weed") as (url, fill):
    fill(HOME / "origin")
    shutil.rmtree(HOME / "origin")
    for each in [troubled, rival, calm] * ARGS.rounds:
        measure(each, url)
