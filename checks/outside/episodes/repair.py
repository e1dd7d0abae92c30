"""Aimed episodes in which ordinary work beside a dead peer must stop neither repair nor writes."""

import itertools
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from ..client import Client
from .stage import Aimed, Stage

# Past the grace time, a few views and the copying of some megabytes may take this long.
_REPAIR_S = 30
# Views list the last 1,024.
_TAKEDOWNS = 1100


def _is_replaced(on: Stage, dead: list[int], gateway: int) -> bool:
    holders = [on.probes.holders(gateway, f"chunks/{f'{n:x}' * 64}") for n in range(16)]
    return all(some and not set(dead) & set(some) for some in holders)


def _expect_repair(on: Stage, dead: int, beside: str, step: Callable[[], int]) -> None:
    """Each step returns a peer that can be asked."""
    what = f"the slots of peer {dead} were repaired, beside {beside}"
    seconds = on.fabric.founding.grace_s + _REPAIR_S
    on.expect_within(seconds, what, lambda: _is_replaced(on, [dead], step()))


def _repair_in_a_roll(on: Stage) -> None:
    """Peers restart in turn, in the order of their last roll, so that each is the proposer."""
    *rolling, dead = on.peers
    turns = itertools.cycle(rolling)

    def restart() -> int:
        peer = next(turns)
        on.fabric.stop(peer)
        on.fabric.start(peer)
        on.until(f"peer {peer} was ready", on.probes.readiness(peer))
        on.sleep(2, 3)
        return peer

    on.fabric.kill(dead)
    _expect_repair(on, dead, "a rolling restart", restart)
    on.fabric.start(dead)


def _repair_amid_pins(on: Stage) -> None:
    """A program makes and drops pins back to back."""
    gateway, over = on.peers[0], threading.Event()
    # After these restarts the proposer has a majority close by, and two sites far away.
    *_, dead = far = on.fabric.site(on.peers[2]) + on.fabric.site(on.peers[3])
    on.fabric.stop(*far)
    on.fabric.start(*far)
    on.probes.recover()

    def publish(name: int) -> None:
        with closing(Client(on.fabric, on.history)) as client:
            for n in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
                if (pin := client.act("pin", gateway, f"stream-{name}-{n}")).ok:
                    client.act("drop", gateway, str(pin.answer["id"]))

    with on.fabric.tampering(far[:-1], "delay_enter=300ms"), ThreadPoolExecutor(6) as pool:
        streams = [pool.submit(publish, name) for name in range(6)]
        try:
            on.sleep(2, 2)
            on.fabric.kill(dead)
            _expect_repair(on, dead, "a stream of pins", lambda: gateway)
        finally:
            over.set()
    for stream in streams:
        stream.result()
    on.fabric.start(dead)


def _many_takedowns(on: Stage) -> None:
    """After more takedowns than a view lists, a chunk in a refilled slot outlives one holder."""
    bodies = [on.rng.randbytes(100) for _ in range(8)]
    gone = [on.ask("POST", "/v1/chunks", body)["hash"] for body in bodies]

    def take_down(names: list[str]) -> list[int]:
        with closing(Client(on.fabric, on.history)) as client:
            return [client.ask(on.peers[0], "PUT", f"/v1/takedowns/chunks/{n}")[0] for n in names]

    on.expect(set(take_down(gone)) == {200}, "a takedown failed in a whole fabric")
    others = [on.rng.randbytes(32).hex() for _ in range(_TAKEDOWNS)]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(take_down, [others[n::16] for n in range(16)]))
    on.probes.recover(at_least_s=3)
    *dead, survivor = on.hot_holders()
    gateways = on.others(*dead, survivor)
    on.fabric.kill(*dead)
    on.until("the slot was refilled", lambda: _is_replaced(on, dead, gateways[0]))
    on.until("a chunk was taken", lambda: bool(on.probes.store(gateways, 1)))
    names = on.probes.store(gateways, 3)
    on.sleep(10, 10)
    on.fabric.kill(survivor)
    for name in names:
        on.probes.client.get(on.rng.choice(gateways), name, "one-holder-lost")
    status, _ = on.probes.client.ask(gateways[0], "GET", f"/v1/chunks/{gone[0]}")
    on.expect(status != 200, "a chunk that was taken down is served")
    on.fabric.start(*dead, survivor)
    on.probes.recover()
    for name, peer in itertools.product(gone, on.peers):
        status, _ = on.probes.client.ask(peer, "GET", f"/v1/chunks/{name}")
        on.expect(status == 410, f"peer {peer} answers {status} for an old takedown")


def _stop_beside_dead(on: Stage) -> None:
    """With one of three peers dead, each other stops in order and starts. Writes must go on."""
    dead, *others = on.rng.sample(on.peers, 3)
    on.fabric.kill(dead)
    on.until_up(2, others[0])
    for peer in others:
        on.sleep(5, 6)
        on.fabric.stop(peer)
        on.fabric.start(peer)
        on.expect_within(20, f"peer {peer} was ready beside a dead one", on.probes.readiness(peer))
        on.probes.write(others, on.fabric.roles, "an orderly restart beside a dead peer")
    on.fabric.start(dead)


AIMED: dict[str, Aimed] = {
    "repair-in-a-roll": Aimed(_repair_in_a_roll, peers=7, slots=64, grace_s=10),
    "repair-amid-pins": Aimed(_repair_amid_pins, peers=10, slots=64, grace_s=10, wan=True),
    "many-takedowns": Aimed(_many_takedowns, peers=7, grace_s=2),
    "stop-beside-dead": Aimed(_stop_beside_dead, peers=3, slots=64, grace_s=600),
}
