"""What a role knows of its caller, and what an operator sees and cancels inside one."""

import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

from ..client import Client
from .multitudes import User, blackout, crowd
from .stage import Aimed, Stage

_CALLS = 12
# An idle role is unloaded after five minutes.
_IDLE_S = 330


def _callers(on: Stage) -> None:
    """Calls of two tokens and an admin share one role, and span its failovers."""
    tokens = {"Admin": on.fabric.token}
    for name in ("east", "west"):
        ran = on.fabric.run(on.peers[0], "token", "create", name, "--write=clerk/*", "--json")
        tokens[f'Token("{name}")'] = json.loads(ran.stdout)["token"]
    answers: list[list[str]] = []

    def step(user: User, n: int) -> None:
        due, user.token = user.rng.choice(list(tokens.items()))
        answers.append(seen := user.call("clerk/door/witness", f"witness-{n}"))
        on.expect(seen == [due, due], f"the steps of a call by {due} saw {seen}")

    with crowd(on, step):
        for _ in range(3):
            on.sleep(1, 2)
            with on.away(on.probes.holders(on.peers[0], "roles/clerk/door")[0]):
                on.sleep(2, 7)
            on.probes.recover()
        on.rage(on.peers)
        blackout(on)
    on.fabric.note(f"{len(answers)} calls named their callers")
    on.expect(bool(answers), "no call named its caller")


def _cancelled_calls(on: Stage) -> None:
    """Half of a role's waiting calls are cancelled, each just before its owner loses power."""
    name = on.probes.client.put(on.peers[0], on.rng.randbytes(100), "recovery").target

    def borrow(n: int) -> tuple[int, bytes]:
        body, key = json.dumps({"hash": name}).encode(), {"Idempotency-Key": f"borrow-{n}"}
        with closing(Client(on.fabric, on.history)) as client:
            peer = on.peers[n % len(on.peers)]
            return client.exchange(peer, "POST", "/v1/roles/clerk/stuck/borrow", body, key)[::2]

    def under_way() -> list[int]:
        shown = on.ask("POST", "/v1/roles/clerk/stuck/$show", b"{}")
        return [it["call"] for it in shown["calls"]["first"]]

    on.ask("POST", "/v1/roles/list/gate/append", b'{"value": 0}')
    on.ask("POST", "/v1/roles/list/gate/$suspend", b"{}")
    with ThreadPoolExecutor(_CALLS) as pool:
        statuses = {status for status, _ in pool.map(borrow, range(_CALLS))}
    calls = under_way()
    on.expect(statuses == {504} and len(calls) == _CALLS, f"{calls} wait, and got {statuses}")
    for call in calls[::2]:
        owner = on.probes.holders(on.peers[0], "roles/clerk/stuck")[0]
        ran = on.fabric.run(owner, "role", "cancel", "clerk/stuck", str(call))
        on.cut_power(owner)
        on.expect(ran.returncode == 0 and call not in under_way(), f"a call goes on after {ran}")
        on.fabric.start(owner)
        on.probes.recover()
    blackout(on)
    on.expect((left := under_way()) == calls[1::2], f"of {calls}, {left} are left")
    on.ask("POST", "/v1/roles/list/gate/$resume", b"{}")
    on.until("the other calls ended", lambda: not under_way())
    ends = [borrow(n) for n in range(_CALLS)]
    served = [body for status, body in ends if (status, body.strip()) == (200, b"100")]
    cancelled = [body for status, body in ends if status not in (200, 503) and b"cancelled" in body]
    on.expect(len(served) == len(cancelled) == _CALLS // 2, f"the calls ended as {ends}")
    sent = on.ask("POST", "/v1/roles/list/gate/read", b'{"from": 1}')["values"]
    on.expect(sent == [100] * _CALLS, f"each call had sent one message, and {sent} arrived")


def _captures(on: Stage) -> None:
    """A busy courier's turns replay as they were committed, after each kind of failover."""
    role = on.fabric.couriers[0]

    def replay(through: int) -> None:
        with tempfile.TemporaryDirectory() as folder:
            ran = on.fabric.run(through, "role", "capture", role, "-o", f"{folder}/turns")
            on.expect(ran.returncode == 0, f"a capture failed: {ran.stderr!r}")
            words = [str(on.fabric.binary), "replay", f"{folder}/turns"]
            ran = subprocess.run(words, capture_output=True, check=False)
        on.fabric.note(said := f"replay: {ran.returncode} {ran.stdout[-400:]!r}")
        on.expect(ran.returncode == 0 and b"append" in ran.stdout, said)

    for _ in range(3):
        on.sleep(3, 5)
        owner, fellow, _ = on.probes.holders(on.peers[0], f"roles/{role}")
        with on.rng.choice([on.away(owner), on.cut_off([owner])]):
            on.sleep(6, 8)
            replay(fellow)
        on.probes.recover()
        replay(owner)


def _idle_role(on: Stage) -> None:
    """A role that nobody calls for minutes goes on in its generation, and does not start again."""

    def call() -> tuple[int, str | None, Any]:
        path, body = "/v1/roles/sentry/idle/exert", b'{"messages": 0, "values": 0, "bytes": 0}'
        on.probes.client.close()
        status, head, _ = on.probes.client.exchange(on.peers[0], "POST", path, body, {})
        on.sleep(2, 2)
        starts = on.ask("POST", "/v1/roles/list/starts-idle/read", b"{}")["length"]
        return status, head.get("selvedge-generation"), starts

    before = call()
    on.sleep(_IDLE_S, _IDLE_S)
    after = call()
    on.expect(before[0] == 200 and before == after, f"an idle role went from {before} to {after}")


AIMED = {
    "callers": Aimed(_callers, peers=5, slots=64, wan=True, needs="couriers"),
    "cancelled-calls": Aimed(_cancelled_calls, peers=5, slots=64, needs="couriers"),
    "captures": Aimed(_captures, peers=5, slots=64, needs="couriers"),
    "idle-role": Aimed(_idle_role, peers=3, slots=64, needs="couriers"),
}
