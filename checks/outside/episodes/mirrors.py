"""Datasets through the Python client and S3, while whole sites are lost."""

import random
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from importlib import import_module
from pathlib import Path
from re import findall

from .stage import Aimed, Stage

_S3_PORT = 9900
_SIZES = [0, 300, 70_000, 400_000]
_PATHS = ["a", "d/b", "d/c"]
# After a site's loss, its roles have new owners within this time.
_FAILOVER_S = 10


class _Mirror:
    """One publisher and its readers. Each file begins with the mark of its tree."""

    def __init__(self, on: Stage) -> None:
        # The client is under test here. No other episode needs it or its dependencies.
        sys.path.append(str(Path(__file__).parents[3] / "clients/python/src"))
        self._library, self._on = import_module("selvedge_client"), on
        gateways = [f"http://{it.front}:{it.http}" for it in on.fabric.hosts[:-1]]
        self._datasets = self._library.Client(gateways, on.fabric.token).datasets
        self._datasets.publish("secret", {"a": b"secret"})
        self._trees: dict[bytes, dict[str, bytes]] = {}
        self._marks: dict[int, bytes] = {}
        self._newest = 0
        # The peers that S3 readers ask.
        self.gateways = on.peers
        self.done: list[str] = []
        self.failed: list[tuple[float, str]] = []

    def _saw(self, version: int, files: dict[str, bytes]) -> None:
        for path, body in files.items():
            mark = self._marks.setdefault(version, body[:16])
            is_right = body == self._trees.get(mark, {}).get(path)
            self._on.expect(is_right, f"{path} of version {version} has other bytes")

    def _s3(self, rng: random.Random, path: str, *due: int, first: int = 0) -> bytes:
        host = self._on.fabric.hosts[rng.choice(self.gateways)]
        with closing(HTTPConnection(host.front, _S3_PORT, timeout=30)) as link:
            link.request("GET", path, headers={"Range": f"bytes={first}-"} if first else {})
            answer = link.getresponse()
            body = answer.read()
        if answer.status not in due:
            said = f"S3 answered {path} with {answer.status} {body[:300]!r}"
            self._on.expect(answer.status in (503, 504), said)
            raise HTTPException(said)
        return body

    def publish(self, rng: random.Random) -> None:
        """Publishes a new tree from Python."""
        mark = rng.randbytes(16)
        self._trees[mark] = tree = {it: mark + rng.randbytes(rng.choice(_SIZES)) for it in _PATHS}
        version = self._datasets.publish("obs", tree, public=True)
        self._on.expect(version > self._newest, f"version {version} came after {self._newest}")
        self._saw(version, tree)
        self._newest = version

    def fetch(self, _: random.Random) -> None:
        """Fetches the latest version from Python."""
        least = self._newest
        with tempfile.TemporaryDirectory() as folder:
            version = self._datasets.fetch("obs", copy := Path(folder, "copy"))
            files = {it: (copy / it).read_bytes() for it in _PATHS if (copy / it).exists()}
        self._on.expect(version >= least, f"{version} was fetched as the latest after {least}")
        self._on.expect([*files] == _PATHS, f"version {version} has only {[*files]}")
        self._saw(version, files)

    def sync(self, rng: random.Random, version: int = 0) -> None:
        """Lists a version over S3, and reads each file and a range of one."""
        version = version or rng.choice([self._newest, rng.randint(1, self._newest)])
        listing = self._s3(rng, f"/obs?list-type=2&prefix={version}/", 200).decode()
        keys = findall(f"<Key>{version}/(.*?)</Key>", listing)
        self._on.expect(keys == _PATHS, f"S3 lists {keys} in version {version}")
        self._saw(
            version, files := {it: self._s3(rng, f"/obs/{version}/{it}", 200) for it in _PATHS}
        )
        first = rng.randrange(1, len(files["a"]))
        rest = self._s3(rng, f"/obs/{version}/a", 206, first=first)
        self._on.expect(rest == files["a"][first:], f"a range of version {version} is wrong")

    def peek(self, rng: random.Random) -> None:
        """Asks S3 for the latest version, and for a private dataset."""
        least = self._newest
        named = findall(r"s3://obs/(\d+)/", self._s3(rng, "/obs/latest/a", 400).decode())
        self._on.expect(len(named) == 1, "S3's refusal of latest/ names no version")
        body = self._s3(rng, f"/obs/{''.join(named)}/a", 200)
        marks = [*self._trees]
        stale = [mark for version, mark in [*self._marks.items()] if version < least]
        is_right = body[:16] in marks and body == self._trees[body[:16]]["a"]
        self._on.expect(is_right, "S3's latest version was never published")
        self._on.expect(body[:16] not in stale, f"S3's latest version was from before {least}")
        self._s3(rng, "/secret/1/a", 403)

    def work(
        self, step: Callable[[random.Random], None], seed: float, stop: threading.Event
    ) -> None:
        """Repeats a step, and notes when it fails."""
        rng = random.Random(seed)
        while not stop.wait(0.3):
            start = time.monotonic()
            try:
                step(rng)
                self.done.append(step.__name__)
            except (OSError, HTTPException, self._library.SelvedgeError) as error:
                self._on.fabric.note(said := f"{step.__name__} failed: {error!r}")
                self.failed.append((start, said))
                wrong = (self._library.WrongAnswerError, self._library.RequestError)
                self._on.expect(type(error) not in wrong, said)

    def compare(self) -> None:
        """Reads every version back."""
        with ThreadPoolExecutor(8) as pool:
            numbers = range(1, self._newest + 1)
            for read in [pool.submit(self.sync, random.Random(it), it) for it in numbers]:
                self._on.expect(not read.exception(), f"the read-back: {read.exception()!r}")
        self._on.expect(len({*self._marks.values()}) == len(self._marks), "a tree is there twice")


def _mirrors(on: Stage) -> None:
    on.fabric.options = {it: f"--s3={on.fabric.hosts[it].front}:{_S3_PORT}" for it in on.peers}
    on.fabric.stop(*on.peers)
    on.fabric.start(*on.peers)
    on.probes.recover()
    mirror, stop, owed = _Mirror(on), threading.Event(), list[tuple[float, float]]()
    mirror.publish(on.rng)
    dark, cut, burnt = (on.fabric.site(peer) for peer in on.rng.sample(range(3), 3))
    with ThreadPoolExecutor(4) as pool:
        steps = (mirror.publish, mirror.fetch, mirror.sync, mirror.peek)
        working = [pool.submit(mirror.work, step, on.rng.random(), stop) for step in steps]
        try:
            on.sleep(3, 5)
            with on.cut_off(cut):
                on.sleep(15, 18)
            for site in (dark, burnt):
                on.probes.recover(at_least_s=3)
                mirror.gateways = on.others(*site)
                on.cut_power(*site)
                start = time.monotonic()
                on.sleep(20, 22)
                owed.append((start + _FAILOVER_S, time.monotonic()))
                for peer in site if site is burnt else []:
                    on.fabric.wipe(peer)
                on.fabric.start(*site)
                mirror.gateways = on.peers
            on.probes.recover()
        finally:
            stop.set()
        for work in working:
            work.result()
    for began, said in mirror.failed:
        on.expect(not any(a < began < b for a, b in owed), f"with one site lost, {said}")
    mirror.compare()
    on.fabric.note(f"steps that succeeded: {dict(Counter(mirror.done))}")
    on.expect(len({*mirror.done}) == len(steps), f"only {set(mirror.done)} ever succeeded")


AIMED: dict[str, Aimed] = {"mirrors": Aimed(_mirrors, peers=9, slots=256, grace_s=600, wan=True)}
