"""Aimed episodes for what the manual says of starts, timers, limits, cycles and new builds."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from typing import Any

from ..client import Client
from ..judge.views import RECOVERY_S
from .stage import Aimed, Stage

_RING, _RELAYS, _HOPS = 3, 24, 59


def _call(on: Stage, path: str, away: int = -1, **arguments: int) -> Any:
    return on.ask("POST", f"/v1/roles/{path}", json.dumps(arguments).encode(), away)


def _once(on: Stage, path: str, **arguments: int) -> tuple[int, Any]:
    body = json.dumps(arguments).encode()
    status, answer = on.probes.client.ask(on.peers[0], "POST", f"/v1/roles/{path}", body)
    return status, json.loads(answer or "null")


def _reports(on: Stage, name: str, away: int = -1) -> list[int]:
    return list(_call(on, f"list/{name}/read", away, **{"from": 0})["values"])


def _expect_report(on: Stage, name: str, after: int, what: str, away: int = -1) -> None:
    on.expect_within(10, what, lambda: len(_reports(on, name, away)) > after)


def _starts(on: Stage) -> None:
    """A declared role that nobody calls starts on each new owner, and when it is resumed."""
    on.ask("PUT", "/v1/roles/sentry", b'{"count": 1}')
    _expect_report(on, "starts-0", 0, "a declared role started")
    for end in (on.fabric.kill, on.fabric.stop, on.cut_power):
        owner = on.probes.holders(on.peers[0], "roles/sentry/0")[0]
        before = len(_reports(on, "starts-0"))
        end(owner)
        _expect_report(on, "starts-0", before, f"it started after {end.__name__}", owner)
        on.fabric.start(owner)
        on.probes.recover()
    _call(on, "sentry/0/$suspend")
    on.sleep(2, 2)
    before = len(_reports(on, "starts-0"))
    _call(on, "sentry/0/$resume")
    _expect_report(on, "starts-0", before, "it started when it was resumed")


def _ticks(on: Stage) -> None:
    """A repeating timer goes on through failovers, and stays cancelled through a power cut."""
    _call(on, "sentry/clock/watch")
    for _ in range(3):
        owner = on.probes.holders(on.peers[0], "roles/sentry/clock")[0]
        with on.away(owner):
            on.until_up(len(on.peers) - 1, on.others(owner)[0])
            # Ticks from before the fault may still be on their way.
            before = len(_reports(on, "ticks-clock", owner)) + 10
            _expect_report(on, "ticks-clock", before, "a timer went on without its owner", owner)
        on.probes.recover()

    def cut_all_power() -> None:
        on.cut_power(*on.peers)
        on.fabric.start(*on.peers)
        on.probes.recover()

    cut_all_power()
    before = len(_reports(on, "ticks-clock")) + 10
    _expect_report(on, "ticks-clock", before, "a timer went on after a power cut")
    fired = _call(on, "sentry/clock/rest")
    cut_all_power()
    # Only a role that has an owner could fire.
    _call(on, "sentry/clock/exert", messages=0, values=0, bytes=0)
    on.sleep(3, 3)
    ticks = _reports(on, "ticks-clock")
    on.expect(ticks == list(range(1, fired + 1)), f"cancelled at {fired}, a timer sent {ticks}")


def _large_turns(on: Stage) -> None:
    """Nothing is seen of a turn that passes a limit, and all of one that just fits."""
    for messages, values, size in [(4097, 1, 1), (1, 1, (1 << 20) + 1), (1, 7, 1_000_000)]:
        got = _once(on, "sentry/large/exert", messages=messages, values=values, bytes=size)
        on.expect(got[0] == 413, f"{messages} messages and {values} values of {size} got {got}")
    got = _once(on, "sentry/large/exert", messages=4096, values=5, bytes=1_000_000)
    on.expect(got[0] == 200, f"a turn within the limits got {got}")
    on.return_wiped(on.probes.holders(on.peers[0], "roles/sentry/large")[0])
    on.probes.recover()
    on.until("the messages arrived", lambda: _call(on, "list/sent-large/read")["length"] >= 4096)
    on.sleep(2, 2)
    seen = _call(on, "sentry/large/deeds"), _call(on, "list/sent-large/read")["length"]
    on.expect(seen == ([1, 5], 4096), f"one turn of four fitted, and it left {seen}")


def _cycles(on: Stage) -> None:
    """Calls go round a ring of roles from every side, amid faults. Each hop must happen once."""
    keys = [on.rng.randbytes(12).hex() for _ in range(_RELAYS)]

    def relay(n: int) -> tuple[int, bytes]:
        path, body = f"/v1/roles/sentry/{n % _RING}/relay", b'{"hops": %d}' % _HOPS
        with closing(Client(on.fabric, on.history)) as client:
            peer, key = on.peers[n % len(on.peers)], {"Idempotency-Key": keys[n]}
            status, _, answer = client.exchange(peer, "POST", path, body, key)
        return status, answer.strip()

    with ThreadPoolExecutor(_RELAYS) as pool:
        pool.map(relay, range(_RELAYS))
        on.sleep(0.5, 0.5)
        on.rage(on.peers)
    on.probes.recover()
    for n in range(_RELAYS):
        on.until(f"relay {n} ended", partial(lambda n: relay(n) == (200, b"%d" % _HOPS), n))
    hops = [_call(on, f"sentry/{n}/deeds")[0] for n in range(_RING)]
    on.expect(hops == [_RELAYS * (_HOPS + 1) // _RING] * _RING, f"the ring counted {hops}")


def _new_build(on: Stage) -> None:
    """Roles gain a field, a method and a version, and the earlier build then runs them again."""

    def upgrade() -> None:
        for peer in on.peers:
            on.fabric.stop(peer)
            on.fabric.start(peer, under=["env", "COURIERS_LATER=1"])
            on.probes.recover()

    def expect(path: str, due: tuple[int, Any], **arguments: int) -> None:
        got = _once(on, path, **arguments)
        on.expect(got == due if due[0] == 200 else got[0] == due[0], f"{path} got {got}, not {due}")

    expect("till/a/sell", (200, 5), cents=5)
    for purse in ("used", "idle"):
        expect(f"purse/{purse}/add", (200, 3), money=3)
    upgrade()
    expect("till/a/sell", (200, 10), cents=5)
    expect("purse/used/add", (200, 301), money=1)
    expect("till/a/announce", (200, None), seconds=4)
    expect("till/a/books", (200, {"cents": 10, "sales": 1, "audits": 0}))
    on.fabric.kill(*on.peers)
    on.fabric.start(*on.peers)
    on.probes.recover(at_least_s=8)
    expect("till/a/sell", (200, 15), cents=5)
    expect("till/a/tip", (200, None), money=10)
    expect("till/b/pay", (504, None), money=20)
    expect("purse/used/add", (503, None), money=1)
    upgrade()
    due = {"cents": 15, "sales": 1, "audits": 1}
    on.expect_within(RECOVERY_S, f"the till had {due}", lambda: _call(on, "till/a/books") == due)
    on.expect_within(
        RECOVERY_S,
        "a message and a call that had waited arrived",
        lambda: _call(on, "purse/used/add", money=0) == 331,
    )
    expect("purse/idle/add", (200, 301), money=1)


AIMED: dict[str, Aimed] = {
    "starts": Aimed(_starts, peers=5, slots=64, needs="couriers"),
    "ticks": Aimed(_ticks, peers=5, slots=64, needs="couriers"),
    "large-turns": Aimed(_large_turns, peers=3, slots=64, needs="couriers"),
    "cycles": Aimed(_cycles, peers=5, slots=64, wan=True, needs="couriers"),
    "new-build": Aimed(_new_build, peers=3, slots=64, needs="couriers"),
}
