"""Aimed episodes in which a role is full: of bytes, of timers, or of messages that wait."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from typing import Any

from ..client import Client
from ..judge.views import RECOVERY_S
from .stage import Aimed, Stage

# Each is answered with 4,000 messages. Together they are over four times what a client may add to.
_SPRAYS, _DROPS, _OUTBOX = 90, 4000, 65_536
# How many messages each must take within every time for recovery, after the faults.
_MORE = 1000


def _once(on: Stage, path: str, key: str = "", patience: float = 30, **arguments: Any) -> int:
    with closing(Client(on.fabric, on.history, patience)) as client:
        body, head = json.dumps(arguments).encode(), {"Idempotency-Key": key}
        return client.exchange(on.peers[0], "POST", f"/v1/roles/barn/{path}", body, head)[0]


def _counts(on: Stage, name: str) -> dict[str, int]:
    return dict(on.ask("POST", f"/v1/roles/barn/{name}/counts"))


def _full_role(on: Stage, load: Any, batch: int, limit: int) -> None:
    """A full role refuses clients, and has other roles wait through failovers until it shrinks."""
    held = 0
    for count in (batch, 1) if batch < 100 else (batch, 100, 1):
        while (status := _once(on, "full/fill", load=load, first=held, count=count)) != 413:
            held += count * (status == 200)
            if held > limit or status not in (200, 503, 504):
                on.expect(False, f"a role with {held} of {load} answered {status}")
                return
    on.expect(held > 0.99 * limit, f"a role was full with {held} of {load}")
    got = [_once(on, "full/lodge", key, load=load) for key in ("", "refused")]
    on.expect(got == [413, 503], f"a full role's calls without and with a key got {got}")
    on.expect(_once(on, "sender/post", to="full", load=load) == 200, "a sender was refused")
    carry = partial(_once, on, "caller/carry", "carried", to="full", load=load)
    on.expect(carry(patience=2) != 200, "a full role took another role's call")
    owner = on.probes.holders(on.peers[0], "roles/barn/full")[0]
    on.fabric.kill(owner)
    on.sleep(3, 3)
    on.fabric.start(owner)
    on.probes.recover()
    seen = _counts(on, "full")
    on.expect(seen["lodgers"] == seen["taken"] == 0, f"a full role has {seen}")
    on.ask("POST", "/v1/roles/barn/full/clear", b'{"first": 0, "count": 10}')
    on.expect_within(RECOVERY_S, "the call that had waited ended", lambda: carry() == 200)
    on.expect(_once(on, "full/lodge", "refused", load=load) == 200, "a key remembered a refusal")
    due = {"sent": 0, "taken": 1, "strays": 0, "lodgers": 3}
    on.expect_within(RECOVERY_S, f"the role had {due}", lambda: _counts(on, "full") == due)
    on.ask("DELETE", "/v1/roles/barn/full")


def _full_outboxes(on: Stage) -> None:
    """Two roles fill their outboxes for each other, amid faults. All arrive, once and in order.

    They go one at a time, which can take half an hour. So the load ends once they flow again.
    """
    names, total = ("east", "west"), _SPRAYS * (1 + _DROPS)

    def provoke(name: str, to: str) -> None:
        call = partial(_once, on, f"{name}/provoke", "provoked", to=to, sprays=_SPRAYS)
        on.until(f"barn/{name} had sent its sprays", lambda: call() == 200)

    # West's sprays must be in its outbox before its answers are.
    for name in names:
        on.ask("POST", f"/v1/roles/barn/{name}/clear", b'{"first": 0, "count": 0}')
    with ThreadPoolExecutor() as pool:
        list(pool.map(provoke, names, reversed(names)))

    def are_full() -> bool:
        east, west = (_counts(on, name) for name in names)
        return min(east["sent"] - west["taken"], west["sent"] - east["taken"]) >= 4 * _OUTBOX

    def taken() -> list[int]:
        return [_counts(on, name)["taken"] for name in names]

    def until_taken(count: int) -> None:
        mark = min(count, total)
        on.until(f"both had taken {mark} of {total} messages", lambda: min(taken()) >= mark)

    on.until("both outboxes were full", are_full)
    on.rage(on.peers)
    on.probes.recover()
    until_taken(max(taken()) + _MORE)
    on.load.finish()
    while (least := min(taken())) < total:
        until_taken(least + _MORE)
    due = {"sent": total, "taken": total, "strays": 0, "lodgers": 0}
    for name in names:
        seen = _counts(on, name)
        on.expect(seen == due, f"barn/{name} has {seen}, and not {due}")


_OF_BYTES = partial(_full_role, load={"bytes": 1_000_000}, batch=5, limit=(1 << 30) // 1_000_000)
_OF_TIMERS = partial(_full_role, load="timer", batch=4000, limit=100_000)
AIMED: dict[str, Aimed] = {
    "full-of-bytes": Aimed(_OF_BYTES, peers=3, slots=64, needs="couriers"),
    "full-of-timers": Aimed(_OF_TIMERS, peers=3, slots=64, needs="couriers"),
    "full-outboxes": Aimed(_full_outboxes, peers=5, slots=64, needs="couriers"),
}
