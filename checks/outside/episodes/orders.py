"""Aimed episodes in which a `declare-lost` is late, or comes to a peer that is a view behind."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

from .. import native
from ..client import Client
from .stage import Aimed, Stage


def _stalled_order(on: Stage) -> None:
    """An order is held up in a link while another holder is wiped. It can't cover that."""
    assert on.router
    named, wiped, absent = on.rng.sample(on.hot_holders(), 3)
    gateways = on.others(named, wiped, absent)
    on.fabric.stop(absent)
    on.sleep(2, 2)
    names = on.probes.store([named, wiped])
    on.fabric.kill(named)
    on.until_up(len(on.peers) - 2, gateways[0])
    on.sleep(2, 2)
    with ExitStack() as order, on.router.stalled(on.fabric.spare(), gateways[0]):
        order.enter_context(native.declaring_lost(on.fabric, gateways[0], named))
        on.sleep(0.7, 0.7)
        on.return_wiped(wiped)
        on.sleep(1.8, 1.8)
    on.fabric.start(absent)
    for _ in range(4):
        on.sleep(3, 3)
        on.probes.glance(gateways, names)
    on.fabric.start(named)
    on.give_up_if_awaited(wiped)


def _repeated_order(on: Stage) -> None:
    """Views wait for a peer that is lost already. An order that succeeds must end that wait."""
    lost, *rest = on.rng.sample(on.peers, len(on.peers))
    client, name = on.probes.client, on.fabric.name(lost)

    def view() -> int:
        return max(int(client.look(peer, "status").get("view", 0)) for peer in rest)

    def repeat(through: int) -> int:
        with closing(Client(on.fabric, on.history)) as operator:
            return operator.order(through, name, "declare-lost")

    on.fabric.kill(lost)
    on.until_up(len(rest), rest[0])
    on.insist(rest[0], lost, "declare-lost")
    for n in range(4):
        on.until(
            "the lost peer's slots had moved",
            lambda: client.look(rest[0], "health").get("slots_short") == 0,
        )
        on.until_up(len(rest), rest[0])
        on.sleep(3, 3)
        behind, informed, rebooted, wiped = on.rng.sample(rest, len(rest))
        with ThreadPoolExecutor(1) as pool:
            with on.cut_off([behind]):
                on.ask("PUT", f"/v1/pins/unseen-{n}", through=informed)
                on.cut_power(rebooted, wiped)
                on.fabric.wipe(wiped)
                on.fabric.start(rebooted, wiped)
                on.sleep(1, 1)
                stuck_at, order = view(), pool.submit(repeat, behind)
                on.sleep(0.1, 0.1)
        on.fabric.note(f"views wait at {stuck_at}, and the order got {order.result()}")
        if order.result() == 200:
            what = f"a view followed {stuck_at}, after an order that succeeded"
            on.expect_within(15, what, lambda at=stuck_at: view() > at)  # type: ignore[misc]
        on.insist(informed, lost, "declare-lost")
    on.fabric.start(lost)


AIMED: dict[str, Aimed] = {
    "stalled-order": Aimed(_stalled_order, peers=7, grace_s=600),
    "repeated-order": Aimed(_repeated_order, peers=5, slots=16, grace_s=5),
}
