"""Aimed episodes in which an answer could say what is not so."""

import json
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

from ..client import Client
from ..history import SERIES
from ..judge.views import RECOVERY_S
from .stage import Aimed, Stage, between

_MIB = 1 << 20


def _expect_erased(on: Stage, what: str, body: bytes) -> None:
    on.expect_within(
        RECOVERY_S,
        f"{what} had left every file",
        lambda: not any(on.fabric.has(peer, body[:64]) for peer in on.peers),
    )


def _large_reply(on: Stage) -> None:
    """Downloads take a gateway's room for replies. A call that then gets 503 must not have run."""
    [peer] = on.some(1)
    on.restart_with("--memory-mib=128", [peer])
    host, name = on.fabric.hosts[peer], on.ask("POST", "/v1/files", on.rng.randbytes(40 * _MIB))
    head = f"Host: {host.front}\r\nAuthorization: Bearer {on.fabric.token}\r\n"
    with ExitStack() as readers:
        for _ in range(4):
            reader = readers.enter_context(socket.create_connection((host.front, host.http), 30))
            reader.sendall(f"GET /v1/files/{name['hash']} HTTP/1.1\r\n{head}\r\n".encode())
            reader.recv(1024)
        path = "/v1/roles/clerk/loud/proclaim"
        statuses = [on.probes.client.ask(peer, "POST", path)[0] for _ in range(5)]
    runs = on.ask("POST", "/v1/roles/clerk/loud/proclamations")
    is_right = statuses.count(200) <= runs <= len(statuses) - statuses.count(503)
    on.expect(is_right, f"calls that got {statuses} ran {runs} times")


def _file_takedowns(on: Stage) -> None:
    """Takes down files whose lists are gone: one that only caches have, and one list by itself."""
    ask = on.probes.client.ask
    pin, body = on.ask("PUT", "/v1/pins/release")["id"], on.rng.randbytes(500_000)
    name = on.ask("POST", f"/v1/files?pin={pin}", body)["hash"]
    for peer in on.peers:
        ask(peer, "GET", f"/v1/files/{name}", cached=True)
    on.sleep(3, 3)
    on.ask("DELETE", f"/v1/pins/{pin}")
    on.until("the list was freed", lambda: ask(0, "GET", f"/v1/chunks/{name}")[0] == 404)
    status, answer = ask(0, "PUT", f"/v1/takedowns/files/{name}?mode=erase-parts")
    on.sleep(5, 5)
    reads = [ask(peer, "GET", f"/v1/files/{name}", cached=True)[0] for peer in on.peers]
    on.expect(200 not in reads, f"after its takedown ({status} {answer!r}), a file reads {reads}")
    if status == 200:
        _expect_erased(on, "a file that only caches had", body)

    body = on.rng.randbytes(500_000)
    name, part = (on.ask("POST", f"/v1/{kind}", body)["hash"] for kind in ("files", "chunks"))
    on.ask("PUT", f"/v1/takedowns/chunks/{name}")
    if ask(0, "PUT", f"/v1/takedowns/files/{name}?mode=erase-parts")[0] == 200:
        status = ask(0, "GET", f"/v1/chunks/{part}")[0]
        on.expect(status == 410, f"a file's takedown succeeded, and its part reads {status}")


def _shared_part(on: Stage) -> None:
    """Two files share a MiB of zeros. Only `erase-parts` may cost the one that stays."""
    ask = on.probes.client.ask
    bad, good, later = (on.rng.randbytes(n * _MIB) + bytes(_MIB) + b"end" for n in (1, 3, 2))
    banned, spared = (on.ask("POST", "/v1/files", it)["hash"] for it in (bad, good))
    takedown = f"/v1/takedowns/files/{banned}"

    def reads(name: str) -> set[tuple[int, bytes]]:
        return {ask(peer, "GET", f"/v1/files/{name}") for peer in on.peers}

    def is_banned() -> bool:
        return {status for status, _ in reads(banned)} == {410}

    status, answer = ask(on.peers[0], "PUT", takedown)
    is_explained = status == 400 and b"name-only" in answer and b"erase-parts" in answer
    on.expect(is_explained, f"a takedown without a mode got {status} {answer!r}")
    on.expect(reads(banned) == {(200, bad)}, "a takedown without a mode took the file")
    [away] = on.some(1)
    with on.away(away):
        on.ask("PUT", f"{takedown}?mode=name-only", away=away)
    on.probes.recover()
    on.return_wiped(away)
    on.probes.recover()
    on.expect_within(30, "every peer refused the file's name", is_banned)
    on.expect(reads(spared) == {(200, good)}, "a file went with another that shared a part")
    status = ask(on.peers[0], "POST", "/v1/files", later)[0]
    on.expect(status == 201, f"a new file with the shared part got {status}")
    on.ask("PUT", f"{takedown}?mode=erase-parts")
    _expect_erased(on, "a file that was first taken down by name", bad)


def _small_file(on: Stage, bodies: list[bytes]) -> list[str]:
    """Stores a file of 128 to 16,383 parts, each under 128 bytes. Returns its list and parts."""
    parts = [on.ask("POST", "/v1/chunks", body)["hash"] for body in bodies]
    head = b"selvedge file 1\n" + bytes([0, len(parts) & 0x7F | 0x80, len(parts) >> 7])
    rows = (bytes.fromhex(it) + bytes([len(body)]) for it, body in zip(parts, bodies, strict=True))
    name = on.ask("POST", "/v1/chunks", head + b"".join(rows))["hash"]
    read = on.probes.client.ask(on.peers[0], "GET", f"/v1/files/{name}")
    on.expect(read == (200, b"".join(bodies)), f"a file of small parts reads {read[0]}")
    return [name, *parts]


def _halted_takedown(on: Stage) -> None:
    """Two dead holders halt two files' takedowns halfway. One loses its list before the repeat."""
    ask, gateway = on.probes.client.ask, on.peers[0]
    bodies = [[on.rng.randbytes(100) for _ in range(1000)] for _ in range(2)]
    files = [_small_file(on, it) for it in bodies]
    dead = on.rng.sample(on.others(gateway), 2)

    def take_down(chunks: list[str]) -> int:
        with closing(Client(on.fabric, on.history)) as client:
            path = f"/v1/takedowns/files/{chunks[0]}?mode=erase-parts"
            status, answer = client.ask(gateway, "PUT", path)
        on.fabric.note(f"the takedown got {status} {answer!r}")
        return status

    def expect_true(status: int, chunks: list[str], due: dict[int, set[int]]) -> None:
        reads = Counter(ask(gateway, "GET", f"/v1/chunks/{it}")[0] for it in chunks)
        text = f"a file's takedown got {status}, and its chunks read {dict(reads)}"
        on.fabric.note(text)
        on.expect(reads.keys() <= due.get(status, set()), text)

    on.fabric.kill(*dead)
    on.until_up(len(on.peers) - 2, gateway)
    with ThreadPoolExecutor() as pool:
        statuses = list(pool.map(take_down, files))
    on.fabric.start(*dead)
    on.probes.recover()
    for status, chunks in zip(statuses, files, strict=True):
        expect_true(status, chunks, {200: {410}, 503: {200}, 504: {200, 410}})
    whole, listless = files
    expect_true(take_down(whole), whole, {200: {410}})
    for body in bodies[0][0], bodies[0][-1]:
        _expect_erased(on, "a file whose takedown was repeated", body)
    on.ask("PUT", f"/v1/takedowns/chunks/{listless[0]}")
    expect_true(take_down(listless), listless, {200: {410}, 410: {200, 410}})


def _read_by_a_role(on: Stage) -> None:
    """A chunk that a role has read is taken down. Its bytes must leave the role's log too."""
    body = on.rng.randbytes(2000).hex().encode()
    name = on.ask("POST", "/v1/chunks", body)["hash"]
    length = on.ask("POST", "/v1/roles/clerk/reader/measure", json.dumps({"hash": name}).encode())
    on.expect(length == len(body), f"a role read {length} of {len(body)} bytes")
    on.ask("PUT", f"/v1/takedowns/chunks/{name}")
    _expect_erased(on, "a chunk that a role had read", body)


def _lent_chunk(on: Stage) -> None:
    """A call has a chunk that is taken down. Each takedown says so, until the call has ended."""
    ask = on.probes.client.ask

    def takedown(kind: str, name: str) -> str:
        return f"/v1/takedowns/{kind}/{name}" + "?mode=erase-parts" * (kind == "files")

    def expect_named(role: str, kind: str, name: str, away: int = -1) -> None:
        for peer in on.others(away):
            status, answer = ask(peer, "PUT", takedown(kind, name))
            is_named = status == 410 and role.encode() in answer
            on.expect(is_named, f"{role} has a chunk, whose takedown got {status} {answer!r}")

    for n, kind in enumerate(["chunks", "files", "chunks"]):
        role, body = f"clerk/borrower-{n}", on.rng.randbytes(2000).hex().encode()
        part, name = (on.ask("POST", f"/v1/{it}", body)["hash"] for it in ("chunks", kind))
        on.ask("POST", "/v1/roles/list/gate/$suspend")
        with closing(Client(on.fabric, on.history, 2)) as hasty:
            arguments = json.dumps({"hash": part}).encode()
            hasty.ask(on.peers[0], "POST", f"/v1/roles/{role}/borrow", arguments)
        owner, second, _ = on.probes.holders(on.peers[0], f"roles/{role}")
        if n < 2:
            expect_named(role, kind, name)
        with on.away(owner):
            on.until_up(len(on.peers) - 1, second)
            expect_named(role, kind, name, owner)
        on.probes.recover(settled=True)
        on.return_wiped(second)
        on.until_answers(second)
        expect_named(role, kind, name, second)
        on.probes.recover(settled=True)
        on.cut_power(*on.peers)
        on.fabric.start(*on.peers)
        on.probes.recover()
        expect_named(role, kind, name)
        on.expect(ask(owner, "GET", f"/v1/chunks/{part}")[0] == 410, "a lent chunk is served")
        on.ask("POST", f"/v1/roles/{role}/$delete" if n == 2 else "/v1/roles/list/gate/$resume")
        on.ask("PUT", takedown(kind, name))
        _expect_erased(on, "a chunk whose call had ended", body)


def _dropped_pin(on: Stage) -> None:
    """Two holders are cut off for a moment as a pin is dropped, and get a write under it."""
    with closing(Client(on.fabric, on.history, 0.2)) as hasty:
        for n in range(8):
            pin, unaware = on.ask("PUT", f"/v1/pins/brief-{n}")["id"], on.hot_holders()[:2]
            informed, path = on.others(*unaware), f"/v1/chunks?pin={pin}"
            on.ask("POST", path, on.rng.randbytes(100), through=unaware[0])
            on.cut(between(unaware, informed))
            is_dropped = hasty.ask(informed[-1], "DELETE", f"/v1/pins/{pin}")[0] == 200
            status = hasty.ask(unaware[0], "POST", path, on.rng.randbytes(100))[0]
            on.cut([])
            on.expect(not is_dropped or status != 201, f"the dropped pin {pin} took a write")
            on.probes.recover(at_least_s=1)


def _crowd(on: Stage, role: str, owner: int) -> None:
    """Every peer reads a role, without waiting for answers, and its owner falls behind."""
    with ExitStack() as stack:
        hosts = [on.fabric.hosts[peer] for peer in on.peers] * 10
        links = [
            stack.enter_context(socket.create_connection((h.front, h.http), 30)) for h in hosts
        ]
        head = f"Authorization: Bearer {on.fabric.token}\r\nContent-Length: 2\r\n"
        start = time.monotonic()
        for n, (host, link) in enumerate(list(zip(hosts, links, strict=True)) * 10):
            time.sleep(max(start + n / 1000 - time.monotonic(), 0))
            line = f"POST /v1/roles/{role}/read HTTP/1.1\r\nHost: {host.front}\r\n"
            link.sendall(f"{line}{head}\r\n{{}}".encode())
            if n in (100, 150):
                (on.fabric.pause if n == 100 else on.fabric.resume)(owner)


def _gathered(on: Stage, peers: list[int]) -> Counter[int]:
    """Returns how many requests each has taken as a gatherer."""
    look = on.probes.client.look
    return Counter({it: look(it, "status").get("counters", {}).get("gathered", 0) for it in peers})


def _passed_call(on: Stage) -> None:
    """A gatherer holds the answer to a call of a series while the series moves on."""

    def append(peer: int, role: str, name: str, number: int, patience: float = 12) -> None:
        with closing(Client(on.fabric, on.history, patience)) as client:
            client.append(peer, role, f"{SERIES}{name}:{number}", keyed=True)

    def find_gatherer(role: str, owner: int, gateway: int) -> int:
        found: list[int] = []

        def is_hot() -> bool:
            _crowd(on, role, owner)
            before, name = _gathered(on, on.peers), on.rng.randbytes(8).hex()
            for n in range(12):
                append(gateway, role, f"{name}-{n}", 1)
            taken = (_gathered(on, on.peers) - before).most_common(1)
            on.fabric.note(f"the busiest gatherer of {role}: {taken}")
            found.extend(peer for peer, count in taken if count >= 12)
            return bool(found)

        on.until(f"{role} had a gatherer", is_hot)
        return found[0]

    reached = 0
    for role in on.fabric.roles * 2:
        owner, gateway, _ = on.probes.holders(on.peers[0], f"roles/{role}")
        gatherer, name = find_gatherer(role, owner, gateway), on.rng.randbytes(8).hex()
        before = _gathered(on, [gatherer])
        with ThreadPoolExecutor(16) as pool:
            on.fabric.pause(owner)
            append(gateway, role, name, 1, 0.1)
            on.fabric.pause(gatherer)
            calls = [pool.submit(append, gateway, role, f"{name}-last", 1)]
            on.sleep(0.03, 0.03)
            on.fabric.resume(owner)
            on.sleep(0.02, 0.02)
            append(owner, role, name, 2)
            calls.append(pool.submit(append, gateway, role, name, 1))
            on.sleep(0.03, 0.03)
            on.fabric.resume(gatherer)
        for call in calls:
            call.result()
        taken = (_gathered(on, [gatherer]) - before).total()
        on.fabric.note(f"gatherer {gatherer} took {taken} calls")
        reached += taken >= 3
        on.sleep(1, 1)
    on.expect(reached > 0, "no gatherer took a call, the next one and its repeat")


def _uncommitted_suspension(on: Stage) -> None:
    """A lone owner takes an order to suspend that never commits, and is then called."""
    path, value = "/v1/roles/list/awake", b'{"value": 1}'
    on.ask("POST", f"{path}/append", value)
    owner, *others = on.probes.holders(on.peers[0], "roles/list/awake")
    on.ask("POST", f"{path}/append", value, through=owner)
    on.fabric.pause(*others)
    with closing(Client(on.fabric, on.history, 0.5)) as hasty:
        hasty.ask(owner, "POST", f"{path}/$suspend")
        head = hasty.exchange(owner, "POST", f"{path}/append", value, {})[1]
    on.fabric.kill(*on.peers)
    on.fabric.start(*others)
    on.until("two peers were ready", on.probes.readiness(others[0]))
    status = on.probes.client.ask(others[0], "POST", f"{path}/append", value)[0]
    was_told = "selvedge-needs-operator" in head
    on.expect(not was_told or status != 200, "a role was called suspended, and never was")
    on.fabric.start(owner)


AIMED: dict[str, Aimed] = {
    "large-reply": Aimed(_large_reply, peers=3, slots=64, needs="couriers"),
    "file-takedowns": Aimed(_file_takedowns, peers=8, slots=256),
    "shared-part": Aimed(_shared_part, peers=5, slots=256),
    "halted-takedown": Aimed(_halted_takedown, peers=5, slots=256, grace_s=600),
    "read-by-a-role": Aimed(_read_by_a_role, peers=3, slots=64, needs="couriers"),
    "lent-chunk": Aimed(_lent_chunk, peers=5, slots=64, needs="couriers"),
    "dropped-pin": Aimed(_dropped_pin, peers=7),
    # It takes over 16 callers to make a role hot.
    "passed-call": Aimed(_passed_call, peers=24, slots=256),
    "uncommitted-suspension": Aimed(_uncommitted_suspension, peers=3, slots=64),
}
