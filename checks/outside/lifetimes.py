"""Clients that delete things beside the faults: pins, chunks and roles."""

import itertools
import random
import threading
from contextlib import closing

from .client import Client
from .fabric import Fabric
from .history import History, Request

_RELEASE_CHUNKS = 8


class Publisher:
    """Writes releases that share chunks, drops old ones, and takes some chunks down."""

    def __init__(self, fabric: Fabric, history: History, over: threading.Event) -> None:
        self._fabric, self._history, self._over = fabric, history, over
        # Every publisher's bodies, so that one's writes race another's drops and takedowns.
        self._bodies: list[bytes] = []
        self.names: dict[str, bytes] = {}

    def publish(self, rng: random.Random) -> None:
        """Runs until the load ends."""
        live: list[str] = []
        with closing(Client(self._fabric, self._history)) as client:
            while not self._over.wait(rng.uniform(1, 6)):
                name = f"p{rng.getrandbits(64):x}"
                made = client.act("pin", rng.choice(self._fabric.peers), name)
                if not made.ok:
                    continue
                live.append(str(made.answer["id"]))
                for _ in range(_RELEASE_CHUNKS):
                    self._write(client, rng, live[-1])
                if len(live) > 2:
                    self._drop(client, rng, live.pop(rng.randrange(len(live))))
                if self.names and rng.random() < 0.4:
                    self._take_down(client, rng, live[-1])

    def read(self, client: Client, peer: int, rng: random.Random) -> None:
        """Reads some release's chunk, from a cache or past it."""
        if names := list(self.names)[-rng.choice([20, 1000]) :]:
            client.act(rng.choice(["fetch", "fetch-cached"]), peer, rng.choice(names))

    def _write(self, client: Client, rng: random.Random, pin: str) -> None:
        if self._bodies and rng.random() < 0.5:
            body = rng.choice(self._bodies[-30:])
        else:
            self._bodies.append(body := rng.randbytes(rng.randint(64, 2000)))
        if not self._over.is_set():
            self.names[client.pinned_put(rng.choice(self._fabric.peers), pin, body).target] = body

    def _drop(self, client: Client, rng: random.Random, pin: str) -> None:
        peer = rng.choice(self._fabric.peers)
        if client.act("drop", peer, pin).ok:
            client.pinned_put(peer, pin, rng.randbytes(64), owed="gone")

    def _take_down(self, client: Client, rng: random.Random, pin: str) -> None:
        peer, name = rng.choice(self._fabric.peers), rng.choice(list(self.names)[-30:])
        client.act("fetch-cached", peer, name)
        # A gateway that was restarted in between is bound only once it has heard.
        if (
            client.act("takedown", peer, name).ok
            and client.act("fetch-cached", peer, name, owed="gone").status > 0
        ):
            client.pinned_put(peer, pin, self.names[name], owed="gone")


class Mayfly:
    """One list that is appended to, suspended, resumed and deleted, one keyed step at a time."""

    def __init__(self, role: str, fabric: Fabric, history: History, over: threading.Event) -> None:
        self.role = role
        self._fabric, self._history, self._over = fabric, history, over

    def live(self, rng: random.Random) -> None:
        """Runs until the load ends. Short patience leaves old tries to race later steps."""
        keys = (f"{self.role.replace('/', '-')}-{n}" for n in itertools.count())
        done: list[Request] = []
        with closing(Client(self._fabric, self._history, rng.choice([0.3, 1, 3]))) as client:

            def send(method: str, key: str) -> Request:
                return client.step(rng.choice(self._fabric.peers), self.role, method, key)

            def insist(method: str, key: str) -> None:
                while not self._over.wait(0.05):
                    if (request := send(method, key)).ok:
                        done.append(request)
                        return

            while not self._over.wait(rng.uniform(0, 0.3)):
                draw = rng.random()
                if draw < 0.15 and done:
                    old = rng.choice(done[-rng.choice([5, 1000]) :])
                    send(old.kind, old.value)
                elif draw < 0.3:
                    insist("$delete", next(keys))
                elif draw < 0.4:
                    insist("$suspend", next(keys))
                    if self._over.wait(rng.uniform(0, 2)):
                        return
                    resume, early = next(keys), next(keys)
                    send("append", early)
                    insist("$resume", resume)
                    insist("append", early)
                else:
                    insist("append", next(keys))

    def read(self, client: Client, peer: int, _: random.Random) -> None:
        """Reads the whole list."""
        client.step(peer, self.role, "read", "")
