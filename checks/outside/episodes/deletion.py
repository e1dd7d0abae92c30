"""Episodes in which pins are dropped and chunks taken down.

They keep to chunks of their own, since the other judges take every 404 after a write for a loss.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from ..client import Client
from .stage import Episode, Stage

# A release's chunks, by name.
Release = dict[str, bytes]


def _publish(on: Stage, bodies: list[bytes], away: int = -1) -> tuple[int, Release]:
    pin = on.ask("PUT", f"/v1/pins/r{on.rng.getrandbits(64):x}", away=away)["id"]
    path = f"/v1/chunks?pin={pin}"
    return pin, {on.ask("POST", path, it, away)["hash"]: it for it in bodies}


def _fresh(on: Stage, count: int) -> list[bytes]:
    return [on.rng.randbytes(on.rng.choice([100, 5000, 300_000])) for _ in range(count)]


def _expect_kept(on: Stage, release: Release, why: str, away: int = -1) -> None:
    for name, body in release.items():
        peer = on.rng.choice(on.others(away))
        status, answer = on.probes.client.ask(peer, "GET", f"/v1/chunks/{name}")
        if status in (404, 410) or (status == 200 and answer != body):
            on.history.deletions.append(f"{why}, the pinned chunk {name} reads as {status}")


def _await_status(on: Stage, method: str, path: str, due: int, body: bytes = b"") -> None:
    for peer in on.peers:

        def is_due(peer: int = peer) -> bool:
            return on.probes.client.ask(peer, method, path, body)[0] == due

        on.until(f"peer {peer} answered {method} {path} with {due}", is_due)


def _await_freed(on: Stage, pin: int, release: Release) -> None:
    _await_status(on, "POST", f"/v1/chunks?pin={pin}", 410, b"late")
    for name in release:
        _await_status(on, "GET", f"/v1/chunks/{name}", 404)


def _releases(on: Stage) -> None:
    """Each release shares half of the last, which is dropped amid faults as the next is written."""
    pin, release = _publish(on, _fresh(on, 24))
    for _ in range(3):
        bodies = [*on.rng.sample(list(release.values()), 12), *_fresh(on, 12)]
        [away] = on.some(1)
        with on.away(away):
            # The drop goes through a client of its own, so that it races with the writes.
            with ThreadPoolExecutor() as pool, closing(Client(on.fabric, on.history)) as rival:
                pool.submit(rival.ask, on.others(away)[0], "DELETE", f"/v1/pins/{pin}")
                newer, kept = _publish(on, bodies, away)
            on.ask("DELETE", f"/v1/pins/{pin}", away=away)
            _expect_kept(on, kept, "with a peer away", away)
        on.rage(on.some(len(on.peers)))
        on.probes.recover()
        _await_freed(on, pin, {name: it for name, it in release.items() if name not in kept})
        _expect_kept(on, kept, "once the release before was freed")
        pin, release = newer, kept
    on.ask("DELETE", f"/v1/pins/{pin}")


def _second_pin(on: Stage) -> None:
    """One holder misses a second pin, another is wiped, and then the first pin is dropped."""
    first, release = _publish(on, _fresh(on, 24))
    missed, wiped, lost = on.probes.holders(on.peers[0], f"chunks/{next(iter(release))}")
    on.fabric.kill(missed)
    second, _ = _publish(on, list(release.values()), missed)
    on.fabric.start(missed)
    on.probes.recover()
    on.return_wiped(wiped)
    on.probes.recover()
    on.fabric.kill(lost)
    on.ask("DELETE", f"/v1/pins/{first}", away=lost)
    on.sleep(4, 5)
    _expect_kept(on, release, "after a wipe and a loss", lost)
    on.fabric.start(lost)
    on.ask("DELETE", f"/v1/pins/{second}")


def _undead(on: Stage) -> None:
    """A holder returns with a disk from before a drop and a takedown."""
    pin, release = _publish(on, _fresh(on, 12))
    [body] = _fresh(on, 1)
    name = on.ask("POST", "/v1/chunks", body)["hash"]
    holder = on.probes.holders(on.peers[0], f"chunks/{name}")[0]
    for peer in on.peers * 3:
        on.probes.client.ask(peer, "GET", f"/v1/chunks/{name}", cached=True)
    on.copy_disk(holder)
    on.ask("DELETE", f"/v1/pins/{pin}")
    on.ask("PUT", f"/v1/takedowns/chunks/{name}")
    for is_rolled_back in (False, True):
        if is_rolled_back:
            on.return_rolled_back(holder)
            on.probes.recover()
        _await_status(on, "GET", f"/v1/chunks/{name}", 410)
        _await_status(on, "POST", "/v1/chunks", 410, body)
        _await_freed(on, pin, release)
        on.until("no disk had the bytes", lambda: not any(on.fabric.has(p, body) for p in on.peers))


EPISODES: dict[str, Episode] = {"releases": _releases, "second-pin": _second_pin, "undead": _undead}
