"""Aimed episodes for where roles go, what listings say of that, and what crosses a site's line."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from ..client import Client
from .stage import Aimed, Stage, nothing

_MIB = 1 << 20
# A peer that has caught up takes its roles back after this long.
_SETTLING_S = 20
_REPAIR_BYTES_PER_S = 2_000_000


def _owners(on: Stage, through: int) -> dict[str, str]:
    return {it["role"]: it["owner"] for it in on.ask("GET", "/v1/roles", through=through)["roles"]}


def _settle(on: Stage) -> None:
    on.until(
        "every peer was settled",
        lambda: all(peer["settled"] for peer in on.ask("GET", "/v1/peers")["peers"]),
    )
    on.probes.recover(at_least_s=2)


def _site_restart(on: Stage) -> None:
    """A site restarts at once. No slot moves, and its roles leave once and come back once."""
    on.ask("PUT", "/v1/roles/list", b'{"count": 900}')
    _settle(on)
    site = on.fabric.site(on.hot_holders()[0])
    gateway, names = on.others(*site)[0], {on.fabric.name(peer) for peer in site}
    seen = [_owners(on, gateway)]

    def follow(seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            seen.append(_owners(on, gateway))
            moving = on.probes.client.look(gateway, "status")["slots"]["moving"]
            on.expect(not moving, f"{moving} slots moved for a site's restart")
            on.sleep(0.2, 0.2)

    with on.unnoticed("a site restarted", on.others(*site)):
        on.fabric.kill(*site)
        follow(5)
        on.fabric.start(*site)
        follow(_SETTLING_S - 1)
        on.expect(not names & set(seen[-1].values()), "roles came back before 20 s had passed")
        follow(21)
    for role, first in seen[0].items():
        owners = [owner for owner, _ in itertools.groupby(it[role] for it in seen)]
        is_right = len(owners) == (3 if first in names else 1) and owners[-1] == first
        on.expect(is_right, f"{names} restarted, and {role} was owned by {owners}")


def _short_pauses(on: Stage) -> None:
    """Peers pause for 2 to 4 s, one after another, and no role gets another generation."""

    def generations() -> list[int | None]:
        append, gateway = on.probes.client.append, on.peers[0]
        roles = on.fabric.roles
        return [
            append(gateway, it, on.rng.randbytes(12).hex(), keyed=False).generation for it in roles
        ]

    _settle(on)
    before = generations()
    with on.unsuspected("short pauses", on.peers), on.unnoticed("short pauses", on.peers):
        for _ in range(10):
            victims = on.some(2)
            on.fabric.pause(*victims)
            on.sleep(2, 4)
            on.fabric.resume(*victims)
            on.sleep(1, 2)
    after = generations()
    on.expect(after == before, f"short pauses took the generations from {before} to {after}")


def _listings(on: Stage) -> None:
    """Pages have each role once, placements name who has the bytes, and `space` counts them."""
    declared = [f"list/{n}" for n in range(2100)]
    on.ask("PUT", "/v1/roles/list", b'{"count": %d}' % len(declared), through=on.peers[0])
    stored = sorted(f"list/stored-{n}" for n in range(1100))
    for role in stored:
        on.ask("POST", f"/v1/roles/{role}/append", b'{"value": 1}')
    on.ask("DELETE", f"/v1/roles/{stored.pop(500)}")
    on.return_wiped(on.peers[-1])
    _settle(on)
    for limit in (1000, 97):
        listed: list[str] = []
        while page := on.ask("GET", f"/v1/roles?kind=list&from={len(listed)}&limit={limit}")[
            "roles"
        ]:
            listed += [it["role"] for it in page]
        on.expect(listed == declared, f"{len(listed)} of {len(declared)} declared roles are listed")
        listed, query = [], f"/v1/stored-roles?kind=list&limit={limit}"
        while page := on.ask("GET", query + "".join(f"&after={it}" for it in listed[-1:]))["roles"]:
            listed += [it["role"] for it in page]
        on.expect(listed == sorted(set(listed)), "stored roles are repeated or out of order")
        wrong = {it for it in listed if "stored-" in it} ^ set(stored)
        on.expect(not wrong, f"the stored roles are wrong about {sorted(wrong)[:5]}")
    for role in on.fabric.roles:
        holders, path = on.probes.holders(on.peers[0], f"roles/{role}"), f"/v1/explain/roles/{role}"
        here = {peer: on.ask("GET", path, through=peer)["here"] or {} for peer in on.peers}
        acting = [peer for peer, it in here.items() if it.get("acting")]
        having = {peer for peer, it in here.items() if it.get("state_bytes")}
        on.expect((acting, having) == (holders[:1], set(holders)), f"{holders} hold {role}: {here}")
    pin = on.ask("PUT", "/v1/pins/counted")["id"]
    bodies = [on.rng.randbytes(1000) for _ in range(20)]
    names = [on.ask("POST", f"/v1/chunks?pin={pin}", body)["hash"] for body in bodies]
    for body in bodies[:5]:
        on.ask("POST", "/v1/chunks", body)
    on.probes.recover(at_least_s=10, settled=True)
    for name, body in zip(names, bodies, strict=True):
        holders = on.probes.holders(on.peers[0], f"chunks/{name}")
        lacking = [peer for peer in holders if not on.fabric.has(peer, body)]
        on.expect(len(holders) == 3 and not lacking, f"of {holders}, {lacking} lack {name}")
    [space] = [it for it in on.ask("GET", "/v1/space")["pins"] if it["id"] == pin]
    counts = [space[it] for it in ("chunks", "bytes", "unshared_bytes")]
    # The manual counts a permanent chunk for no other pin.
    on.expect(counts == [45, 45_000, 45_000], f"15 chunks of 1,000 bytes count as {space}")


def _lines(on: Stage) -> None:
    """A site fetches a chunk once for all its readers, and a refill keeps to `--site-repair`.

    This goes before the load, so that the kernel's counts are of nothing else.
    """
    router = on.router
    assert router
    on.probes.recover()
    on.restart_with(f"--site-repair={8 * _REPAIR_BYTES_PER_S // 10**6}Mbit/s", on.peers)

    def read(peer: int, name: str) -> int:
        with closing(Client(on.fabric, on.history)) as client:
            return len(client.ask(peer, "GET", f"/v1/chunks/{name}", cached=True)[1])

    for size in [_MIB, 4 * _MIB] * 4:
        name = on.ask("POST", "/v1/chunks", on.rng.randbytes(size))["hash"]
        on.probes.recover(at_least_s=2, settled=True)
        holders = on.probes.holders(on.peers[0], f"chunks/{name}")
        site = next(it for it in map(on.fabric.site, on.peers) if not set(it) & set(holders))
        before = sum(router.traffic(peer)[0] for peer in on.others(*site))
        with ThreadPoolExecutor(16) as pool:
            sizes = set(pool.map(read, site * 16, itertools.repeat(name)))
        sent = sum(router.traffic(peer)[0] for peer in on.others(*site)) - before
        on.fabric.note(f"other sites sent {sent} bytes for 32 reads")
        on.expect(sizes == {size} and sent < 2 * size, f"reads of {sizes} cost {sent} bytes")

    for _ in range(80):
        on.ask("POST", "/v1/chunks", on.rng.randbytes(_MIB))
    on.probes.recover(settled=True)
    [wiped] = on.some(1)
    before, start = router.traffic(wiped)[1], time.monotonic()
    on.return_wiped(wiped)
    on.probes.recover(settled=True)
    got, took = router.traffic(wiped)[1] - before, time.monotonic() - start
    on.fabric.note(f"the refill took {got} bytes in {took:.1f} s")
    # Packets' heads, the view and the first burst come on top.
    is_capped = 15 * _MIB < got < 1.1 * _REPAIR_BYTES_PER_S * took + 2 * _MIB
    on.expect(is_capped, f"a capped refill took {got} bytes in {took:.1f} s")


AIMED: dict[str, Aimed] = {
    "site-restart": Aimed(_site_restart, peers=9, slots=4096, grace_s=600),
    "short-pauses": Aimed(_short_pauses, peers=10, slots=4096),
    "listings": Aimed(_listings, peers=5, slots=256),
    "lines": Aimed(nothing, peers=10, slots=256, wan=True, prelude=_lines),
}
