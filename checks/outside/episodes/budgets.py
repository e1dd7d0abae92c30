"""Episodes in which a disk's size, a peer's memory or a gateway's room for replies runs out."""

import json
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from .stage import UNTIL_MOVES_S, Episode, Stage

_MIB = 1 << 20
_FULL_SHARE = 0.85
_MEMORY_MIB = 256
_STALLED_READERS = 200
# A reply that is unread for 2 s must make room for others.
_UNREAD_S = 3


def _require(on: Stage, holds: bool, otherwise: str) -> None:
    if not holds:
        on.history.overruns.append(otherwise)


@contextmanager
def _given(on: Stage, options: dict[int, str]) -> Iterator[None]:
    """Runs each of these peers with one more option, through any restart."""

    def restart() -> None:
        for peer in options:
            on.fabric.stop(peer)
            on.fabric.start(peer)
            on.until(f"peer {peer} was ready", on.probes.readiness(peer))
        on.probes.recover(at_least_s=UNTIL_MOVES_S)

    on.fabric.options = options
    restart()
    yield
    on.fabric.options = {}
    restart()


def _keep_to(on: Stage, sizes: dict[int, int]) -> None:
    for peer, size in sizes.items():
        used = on.fabric.bytes_used(peer)
        _require(on, used <= size, f"peer {peer} used {used} bytes, with a size of {size}")


def _chunk_bytes(on: Stage, peer: int, figure: str) -> int:
    on.until_answers(peer)
    return int(on.probes.client.look(peer, "status")["chunks"][figure])


def _small_size(on: Stage) -> None:
    """One peer is given far less room than its share of what is then written."""
    [victim] = on.some(1)
    on.fabric.kill(victim)
    on.fabric.wipe(victim)
    on.fabric.options = {victim: "--size=64MiB"}
    on.fabric.start(victim)
    with on.unnoticed("one peer is too small", on.others(victim)):
        for _ in range(40 * len(on.peers)):
            on.probes.client.put(on.rng.choice(on.others(victim)), on.rng.randbytes(_MIB))
            _keep_to(on, {victim: 64 * _MIB})
            on.sleep(0.05, 0.1)
    on.fabric.options = {}
    on.fabric.stop(victim)
    on.fabric.start(victim)
    on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _fill(on: Stage, pin: str, sizes: dict[int, int]) -> list[str]:
    """Writes until the fabric says that it is full, and returns what it acknowledged."""
    names: list[str] = []
    for _ in range(2 * sum(sizes.values()) // _MIB):
        peer = on.rng.choice(on.peers)
        put = on.probes.client.pinned_put(peer, pin, on.rng.randbytes(_MIB // 2))
        _keep_to(on, {peer: sizes[peer]})
        if put.ok:
            names.append(put.target)
            continue
        share = sum(_chunk_bytes(on, it, "bytes") for it in on.peers) / sum(sizes.values())
        on.fabric.note(f"at {share:.1%} full, a write got {put.status}")
        _require(on, share >= _FULL_SHARE, f"it failed at {share:.1%} full: {put}")
        if put.status == 503 and "the fabric is full" in put.answer["cause"]:
            return names
    _require(on, False, "no write was told that the fabric is full")
    return names


def _is_back(on: Stage, peer: int) -> bool:
    status = on.probes.client.look(peer, "status")
    return bool(status) and status["majority"] and status["peers_up"] == len(on.peers)


def _full_fabric(on: Stage) -> None:
    """Unequal disks fill. Reads and roles go on through faults, and a drop makes room again."""
    unit = max(128 * _MIB, *(on.fabric.bytes_used(peer) for peer in on.peers))
    # Among fewer than five sites, the largest could not use its space.
    steps = 5 if len(on.peers) >= 5 and on.fabric.sites >= 5 else 1
    sizes = {peer: unit * (2 + n % steps) // 2 for n, peer in enumerate(on.peers)}
    with _given(on, {peer: f"--size={size}B" for peer, size in sizes.items()}):
        pin = str(on.ask("PUT", f"/v1/pins/f{on.rng.getrandbits(64):x}")["id"])
        names = _fill(on, pin, sizes)
        on.rage(on.peers)
        # No full peer says that it is ready.
        on.until("all peers were back", lambda: all(_is_back(on, peer) for peer in on.peers))
        on.probes.write(on.peers, on.fabric.roles, "a full fabric's roles")
        for name in names:
            on.probes.client.act("fetch", on.rng.choice(on.peers), name, owed="kept")
        # Only the first write that does not fit a holder may end as unknown.
        statuses = [on.probes.client.put(it, on.rng.randbytes(100)).status for it in on.peers * 20]
        is_clear = set(statuses) <= {201, 503, 504} and statuses.count(504) <= len(on.peers)
        _require(on, is_clear, f"a full fabric's writes got {statuses}")
        _keep_to(on, sizes)
        before = sum(map(on.fabric.bytes_used, on.peers))
        on.until("the pin was dropped", lambda: on.probes.client.act("drop", on.peers[0], pin).ok)
        freed = 3 * len(names) * _MIB // 2
        on.until(
            "the dropped pin's space was back",
            lambda: sum(map(on.fabric.bytes_used, on.peers)) < before - freed // 2,
        )
        on.probes.recover(at_least_s=UNTIL_MOVES_S)
        for peer in on.peers * 4:
            on.probes.client.put(peer, on.rng.randbytes(_MIB // 2), "room again")
        _keep_to(on, sizes)


def _moved_out(on: Stage) -> None:
    """A peer whose slots have moved away gets their space back."""
    [peer] = on.some(1)
    for gateway in on.peers * 4:
        on.probes.client.put(gateway, on.rng.randbytes(_MIB))
    before = _chunk_bytes(on, peer, "disk_bytes")
    # A fabric of three refuses.
    if on.order(peer, peer, "drain") == 200:
        on.until(
            f"peer {peer} had its space back",
            lambda: _chunk_bytes(on, peer, "disk_bytes") <= before // 16,
        )
        on.insist(peer, peer, "undrain")
        on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _memory(on: Stage) -> None:
    """One role grows until it is refused, and its owner crashes. The other roles go on."""
    role = f"list/glutton-{on.rng.getrandbits(32):x}"
    path, value = f"/v1/roles/{role}", json.dumps({"value": "." * 900_000}).encode()
    with _given(on, dict.fromkeys(on.peers, f"--memory-mib={_MEMORY_MIB}")):
        taken, status, answer = -1, 200, b""
        while status == 200 and taken < _MEMORY_MIB:
            status, answer = on.probes.client.ask(on.peers[0], "POST", f"{path}/append", value)
            taken += 1
        on.fabric.note(f"after {taken} appends: {status} {answer!r}")
        _require(on, status == 503 and b"memory" in answer, f"append {taken} got {answer!r}")
        _require(on, taken > 0, f"{role} was refused its first value: {answer!r}")
        owner = on.probes.holders(on.peers[0], f"roles/{role}")[0]
        on.fabric.kill(owner)
        on.fabric.start(owner)
        on.probes.client.close()
        on.until(f"peer {owner} was ready", on.probes.readiness(owner))
        length = on.ask("POST", f"{path}/read", b"{}")["length"]
        _require(on, length == taken, f"{role} took {taken} values, and has {length}")
        on.probes.write(on.peers, on.fabric.roles[-4:], "beside a role that is too large")
        on.ask("DELETE", path)
        on.ask("POST", f"{path}/append", value)
        on.ask("DELETE", path)


def _stalled_readers(on: Stage) -> None:
    """Hundreds of downloads stop reading. The gateway's other clients are still served."""
    [peer] = on.some(1)
    host = on.fabric.hosts[peer]
    name = on.ask("POST", "/v1/files", on.rng.randbytes(16 * _MIB))["hash"]
    small = on.probes.client.put_file(peer, on.rng.randbytes(_MIB)).target
    head = f"Host: {host.front}\r\nAuthorization: Bearer {on.fabric.token}\r\n"
    with ExitStack() as readers:
        for _ in range(_STALLED_READERS):
            reader = readers.enter_context(socket.create_connection((host.front, host.http)))
            reader.sendall(f"GET /v1/files/{name} HTTP/1.1\r\n{head}\r\n".encode())
        on.sleep(_UNREAD_S, _UNREAD_S + 2)
        for _ in range(10):
            on.probes.client.get(peer, small, "beside stalled downloads", file=True)
            on.probes.write([peer], on.fabric.roles[:2], "beside stalled downloads")
            on.sleep(0, 1)


def _runaway(on: Stage) -> None:
    """A method loops, and another overflows its stack. Each costs one peer one restart."""
    for method in ("spin", "overflow"):
        role = f"runaway/r{on.rng.getrandbits(32):x}"
        path = f"/v1/roles/{role}"
        on.ask("POST", f"{path}/count", b"{}")
        owner = on.probes.holders(on.peers[0], f"roles/{role}")[0]
        gateways = on.others(owner)
        before = {peer: on.fabric.starts(peer) for peer in on.peers}
        for gateway in gateways:
            status, answer = on.probes.client.ask(gateway, "POST", f"{path}/{method}", b"{}")
        _require(on, method.encode() in answer, f"{method} was not named: {status} {answer!r}")
        on.probes.recover()
        restarts = sum(on.fabric.starts(peer) - before[peer] for peer in on.peers)
        _require(on, restarts == 1, f"{method} cost {restarts} restarts")
        count = on.ask("POST", f"{path}/count", b"{}")
        _require(on, count == 2, f"{role} was counted twice, and says {count}")


EPISODES: dict[str, Episode] = {
    "small-size": _small_size,
    "full-fabric": _full_fabric,
    "moved-out": _moved_out,
    "memory": _memory,
    "stalled-readers": _stalled_readers,
}
WITH_COURIERS: dict[str, Episode] = {"runaway": _runaway}
