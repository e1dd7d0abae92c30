"""The clients that run beside the faults."""

import random
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing

from .client import PATIENT_S, Client
from .fabric import Fabric
from .history import History

# How long each of a peer's clients waits. The hasty ones keep asking when a fault stalls the
# patient ones, and their retries overlap the calls that they gave up on.
_PATIENCE_S = (0.1, 0.3, 0.3, 1.0, PATIENT_S, PATIENT_S)
_SIZES = {(16, 200): 880, (200, 2048): 50, (2049, 65536): 68, (1 << 20, 4 << 20): 2}
_TRIES = 4


class Load:
    """Several clients at each peer, and one watcher of its status and placement."""

    def __init__(self, fabric: Fabric, history: History, seed: int, rate: float) -> None:
        self._fabric, self._history, self._seed = fabric, history, seed
        self._think_s = len(fabric.peers) * len(_PATIENCE_S) / rate
        self._over = threading.Event()
        self._pool = ThreadPoolExecutor(len(fabric.peers) * (len(_PATIENCE_S) + 1))
        self._threads: list[Future[None]] = []
        self._chunks: list[str] = []
        self._lengths = dict.fromkeys(fabric.roles, 0)

    def start(self) -> None:
        """Starts the threads."""
        for peer in self._fabric.peers:
            jobs = [(self._request, patience, self._think_s) for patience in _PATIENCE_S]
            for job in [*jobs, (self._watch, 1.0, 0.02 * len(self._fabric.peers))]:
                rng = random.Random(f"{self._seed}/load/{len(self._threads)}")
                self._threads.append(self._pool.submit(self._repeat, peer, rng, *job))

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
        client = Client(self._fabric.hosts, self._fabric.token, self._history, patience)
        with closing(client):
            while not self._over.wait(rng.expovariate(1 / think_s)):
                step(client, peer, rng)

    def _watch(self, client: Client, peer: int, rng: random.Random) -> None:
        client.look(peer, "status")
        client.look(peer, f"roles/{self._role(rng)}")
        client.look(peer, f"chunks/{f'{rng.randrange(8):x}' * 64}")

    def _request(self, client: Client, peer: int, rng: random.Random) -> None:
        step = rng.choices([self._append, self._read, self._put, self._get], [35, 25, 15, 25])[0]
        step(client, peer, rng)

    def _role(self, rng: random.Random) -> str:
        """Favours the first lists, so that calls to them overlap."""
        roles = self._fabric.roles
        return roles[int(len(roles) * rng.random() ** 3)]

    def _append(self, client: Client, peer: int, rng: random.Random) -> None:
        role, value, keyed = self._role(rng), rng.randbytes(12).hex(), rng.random() < 0.5
        for attempt in range(_TRIES):
            request = client.append(peer, role, value, keyed=keyed, retry=attempt > 0)
            # A keyed call is sometimes repeated after it succeeded, as if its answer was lost.
            may_repeat = request.refused or (keyed and (not request.ok or rng.random() < 0.1))
            if not may_repeat or rng.random() < 0.25 or self._over.is_set():
                return
            peer = rng.choice(self._fabric.peers)

    def _read(self, client: Client, peer: int, rng: random.Random) -> None:
        role = self._role(rng)
        first = max(0, self._lengths[role] - rng.randrange(8)) if rng.random() < 0.5 else None
        self._lengths[role] = client.read(peer, role, first).answer.get(
            "length", self._lengths[role]
        )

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
