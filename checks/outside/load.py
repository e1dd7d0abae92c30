"""The clients that run beside the faults."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager

from .client import DOOMS, PATIENT_S, Client
from .fabric import Fabric
from .history import SERIES, History
from .judge.couriers import sent_by
from .lifetimes import Mayfly, Publisher

# How long each of a peer's clients waits. The hasty ones keep asking when a fault stalls the
# patient ones, and their retries overlap the calls that they gave up on.
_PATIENCE_S = (0.1, 0.3, 0.3, 1.0, PATIENT_S, PATIENT_S)
_SIZES = {(16, 200): 880, (200, 2048): 50, (2049, 65536): 68, (1 << 20, 4 << 20): 2}
_TRIES = 4
_FILE_BYTES = (1 << 20, 9 << 20)
# A new list is named this often, so that its first reads race its first appends.
_NEW_LIST_S = 0.25
_CROWD = 500
_PUBLISHERS, _MAYFLIES = 2, 3


class Load:
    """Several clients at each peer, and one watcher of its status and placement."""

    def __init__(self, fabric: Fabric, history: History, seed: int, rate: float) -> None:
        self._fabric, self._history, self._seed = fabric, history, seed
        self._think_s = len(fabric.peers) * len(_PATIENCE_S) / rate
        self._over = threading.Event()
        threads = len(fabric.hosts) * (len(_PATIENCE_S) + 3) + _PUBLISHERS + _MAYFLIES
        self._pool = ThreadPoolExecutor(threads)
        self.publisher = Publisher(fabric, history, self._over)
        self.mayflies = [
            Mayfly(f"list/mayfly-{n}", fabric, history, self._over) for n in range(_MAYFLIES)
        ]
        self._threads: list[Future[None]] = []
        self._chunks: list[str] = []
        self._files: list[str] = []
        self._lengths: dict[str, int] = {}

    def start(self) -> None:
        """Starts the threads."""
        count = len(self._fabric.peers)
        for peer in range(len(self._fabric.hosts)):
            jobs = [(self._request, patience, self._think_s) for patience in _PATIENCE_S]
            jobs.append((self._read_mortals, 1.0, 0.03 * count))
            for job in [*jobs, (self._watch, 1.0, 0.02 * count), (self._file, PATIENT_S, count)]:
                rng = random.Random(f"{self._seed}/load/{len(self._threads)}")
                self._threads.append(self._pool.submit(self._repeat, peer, rng, *job))
        for life in [self.publisher.publish] * _PUBLISHERS + [it.live for it in self.mayflies]:
            rng = random.Random(f"{self._seed}/load/{len(self._threads)}")
            self._threads.append(self._pool.submit(life, rng))

    @contextmanager
    def crowd(
        self, gateways: list[int], spread_s: float, padding: int = 0, role: str = ""
    ) -> Iterator[None]:
        """Adds hundreds of patient clients that hardly pause. They arrive over `spread_s`."""
        over = threading.Event()

        def visit(rng: random.Random) -> None:
            peer, wait_s = rng.choice(gateways), rng.uniform(0, spread_s)
            with closing(Client(self._fabric, self._history)) as client:
                client.padding = padding
                while not over.wait(wait_s):
                    # No retry follows, so whatever was refused must never be seen.
                    draw, value = rng.random(), rng.randbytes(12).hex()
                    if draw < 0.7:
                        client.append(peer, role or self._role(rng), value, keyed=draw < 0.3)
                    elif role:
                        client.read(peer, role, None)
                    else:
                        client.put(peer, value.encode())
                    wait_s = rng.uniform(0, 0.3)

        with ThreadPoolExecutor(_CROWD) as pool:
            stem = f"{self._seed}/crowd/{len(self._history.log)}"
            visits = [pool.submit(visit, random.Random(f"{stem}/{n}")) for n in range(_CROWD)]
            try:
                yield
            finally:
                over.set()
        for done in visits:
            done.result()

    @contextmanager
    def rush(self, gateways: list[int], name: str) -> Iterator[None]:
        """Adds clients that read one chunk so often that peers begin to cache it."""
        over = threading.Event()

        def read(peer: int) -> None:
            with closing(Client(self._fabric, self._history)) as client:
                while not over.wait(0.01):
                    client.get(peer, name)

        with ThreadPoolExecutor(2 * len(gateways)) as pool:
            readers = [pool.submit(read, peer) for peer in gateways * 2]
            try:
                yield
            finally:
                over.set()
        for done in readers:
            done.result()

    def stop(self) -> None:
        """Lets no new request begin."""
        self._over.set()

    def finish(self) -> None:
        """Waits for the last answers, and raises what any thread raised."""
        self.stop()
        for thread in self._threads:
            thread.result()

    def _repeat(
        self,
        peer: int,
        rng: random.Random,
        step: Callable[[Client, int, random.Random], None],
        patience: float,
        think_s: float,
    ) -> None:
        client = Client(self._fabric, self._history, patience)
        client.outlasts_famine = patience >= PATIENT_S
        with closing(client):
            while not self._over.wait(rng.expovariate(1 / think_s)):
                if peer in self._fabric.peers:
                    step(client, peer, rng)

    def _watch(self, client: Client, peer: int, rng: random.Random) -> None:
        client.look(peer, "status")
        client.look(peer, "health")
        client.look(peer, f"roles/{self._role(rng)}")
        client.look(peer, f"chunks/{f'{rng.randrange(8):x}' * 64}")

    def _read_mortals(self, client: Client, peer: int, rng: random.Random) -> None:
        rng.choice([self.publisher.read, rng.choice(self.mayflies).read])(client, peer, rng)

    def _request(self, client: Client, peer: int, rng: random.Random) -> None:
        steps = [self._append, self._series, self._read, self._put, self._get]
        rng.choices(steps, [33, 2, 25, 15, 25])[0](client, peer, rng)

    def _role(self, rng: random.Random) -> str:
        """Favours the first lists, so that calls to them overlap."""
        if rng.random() < 0.1:
            return f"list/new-{int(time.monotonic() / _NEW_LIST_S)}"
        roles = (rng.random() < 0.25 and self._fabric.couriers) or self._fabric.roles
        return roles[int(len(roles) * rng.random() ** 3)]

    def _append(self, client: Client, peer: int, rng: random.Random) -> None:
        role, value, keyed = self._role(rng), rng.randbytes(12).hex(), rng.random() < 0.5
        if role in self._fabric.couriers and rng.random() < 0.05:
            value = rng.choice(list(DOOMS)) + value
        for attempt in range(_TRIES):
            request = client.append(peer, role, value, keyed=keyed, retry=attempt > 0)
            if request.chunk:
                self._chunks.append(request.chunk)
            # A keyed call is sometimes repeated after it succeeded, as if its answer was lost.
            may_repeat = request.refused or (keyed and (not request.ok or rng.random() < 0.1))
            if not may_repeat or rng.random() < 0.25 or self._over.is_set():
                return
            peer = rng.choice(self._fabric.peers)

    def _series(self, client: Client, peer: int, rng: random.Random) -> None:
        """Goes on even after an unknown outcome, so that abandoned calls race their successors."""
        role, name, highest = self._role(rng), rng.randbytes(8).hex(), 0
        while highest < 6 and not self._over.is_set():
            retry = highest > 0 and rng.random() < 0.4
            highest += not retry
            number = rng.randint(max(1, highest - 2), highest) if retry else highest
            request = client.append(peer, role, f"{SERIES}{name}:{number}", keyed=True, retry=retry)
            if request.status in (503, 504):
                return
            peer = rng.choice(self._fabric.peers)

    def _read(self, client: Client, peer: int, rng: random.Random) -> None:
        role = self._role(rng)
        length = self._lengths.get(role, 0)
        if role in self._fabric.couriers and rng.random() < 0.5:
            client.read(peer, sent_by(role), max(0, length - 4), kind="echo")
        first = max(0, length - rng.randrange(8)) if rng.random() < 0.5 else None
        self._lengths[role] = client.read(peer, role, first).answer.get("length", length)

    def _file(self, client: Client, peer: int, rng: random.Random) -> None:
        if self._files and rng.random() < 0.9:
            client.get(peer, rng.choice(self._files[-5:]), file=True)
        elif name := client.put_file(peer, rng.randbytes(rng.randint(*_FILE_BYTES))).target:
            self._files.append(name)

    def _put(self, client: Client, peer: int, rng: random.Random) -> None:
        sizes = rng.choices(list(_SIZES), list(_SIZES.values()))[0]
        request = client.put(peer, rng.randbytes(rng.randint(*sizes)))
        if request.target:
            self._chunks.append(request.target)

    def _get(self, client: Client, peer: int, rng: random.Random) -> None:
        if not self._chunks or rng.random() < 0.05:
            client.get(peer, rng.randbytes(32).hex())
        else:
            recent = rng.choice([10, 300, len(self._chunks)])
            client.get(peer, rng.choice(self._chunks[-recent:]))
