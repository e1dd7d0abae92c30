"""Aimed episodes in which an order is late, is reversed, or comes to a peer that is behind."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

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
    with on.router.stalled(on.fabric.spare(), gateways[0]):
        words = ["declare-lost", on.fabric.name(named), "--accept-data-loss"]
        order = native.begin(on.fabric, gateways[0], *words)
        on.sleep(0.7, 0.7)
        on.return_wiped(wiped)
        on.sleep(1.8, 1.8)
    on.until("the command ended", lambda: order.poll() is not None)
    on.fabric.note(f"the command exited with {order.returncode}")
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

    def are_healthy() -> bool:
        return all(client.look(peer, "health").get("condition") == "healthy" for peer in rest)

    def repeat(through: int) -> int:
        with closing(Client(on.fabric, on.history)) as operator:
            return operator.order(through, name, "declare-lost")

    on.fabric.kill(lost)
    on.until_up(len(rest), rest[0])
    on.insist(rest[0], lost, "declare-lost")
    for n in range(4):
        on.until("the others were healthy", are_healthy)
        on.sleep(3, 3)
        behind, informed, rebooted, wiped = on.rng.sample(rest, len(rest))
        with ThreadPoolExecutor(1) as pool, on.cut_off([behind]):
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
        on.sleep(3, 3)
        if on.fabric.name(wiped) in on.probes.awaited():
            on.insist(informed, wiped, "declare-lost")
    on.fabric.start(lost)


def _reversed_order(on: Stage) -> None:
    """A paused peer gets an attempt at an order, which is answered and reversed before it wakes."""
    named, *rest = on.rng.sample(on.peers, len(on.peers))
    name, count = on.fabric.name(named), len(on.fabric.roles)
    pairs = [
        [("POST", f"/v1/peers/{name}/{order}", b"") for order in ("drain", "undrain")],
        [("PUT", "/v1/roles/list", b'{"count": %d}' % n) for n in (count + 3, count)],
    ]

    def state(gateway: int) -> tuple[list[bool], int]:
        peers = on.ask("GET", "/v1/peers", through=gateway)["peers"]
        roles = on.ask("GET", "/v1/roles?kind=list", through=gateway)["roles"]
        return [peer["draining"] for peer in peers], len(roles)

    due = state(named)
    # Each gateway asks some peer first, and each is paused in turn.
    for pair, (gateway, paused) in itertools.product(pairs, itertools.permutations(rest, 2)):
        on.fabric.pause(paused)
        for request in pair:
            on.ask(*request, through=gateway)
        on.fabric.resume(paused)
        on.sleep(0.8, 0.8)
        if (seen := state(gateway)) != due:
            on.expect(False, f"{pair} were answered, and left {seen}, not {due}")
            on.ask(*pair[1], through=gateway)


def _has_pin(on: Stage, gateway: int, pin: int) -> bool:
    return pin in [it["id"] for it in on.ask("GET", "/v1/pins", through=gateway)["pins"]]


def _abandoned_order(on: Stage) -> None:
    """A drop waits past its time at a paused gateway, or at the paused peers behind a gateway."""
    for gateway in on.peers:
        early, late = on.rng.sample(on.others(gateway), 2)
        for paused in ([gateway], [early, late]):
            on.until_up(len(on.peers), gateway)
            pin = on.ask("PUT", "/v1/pins/abandoned", through=gateway)["id"]
            stamp = {"Selvedge-Stamp": on.ask("GET", "/v1/stamp", through=gateway)["stamp"]}
            on.fabric.pause(*paused)
            with closing(Client(on.fabric, on.history, patience=11)) as operator:
                status = operator.exchange(gateway, "DELETE", f"/v1/pins/{pin}", b"", stamp)[0]
            on.expect(status != 200, "a drop succeeded with no gateway or no majority")
            on.fabric.resume(*paused[:-1])
            was_live = _has_pin(on, early, pin)
            on.fabric.resume(paused[-1])
            on.sleep(4, 4)
            on.expect(_has_pin(on, early, pin) == was_live, f"pin {pin} was dropped late")


def _order_behind(on: Stage) -> None:
    """A peer gets an order while it lacks the views that did and undid the same one."""
    for behind in on.peers:
        informed, path = on.others(behind)[0], f"/v1/pins/again-{behind}"
        on.until_up(len(on.peers), behind)
        with closing(Client(on.fabric, on.history)) as operator, ThreadPoolExecutor(1) as pool:
            with on.cut_off([behind]):
                dropped = on.ask("PUT", path, through=informed)["id"]
                on.ask("DELETE", f"/v1/pins/{dropped}", through=informed)
                order = pool.submit(operator.ask, behind, "PUT", path)
                on.sleep(3, 3)
            status, answer = order.result()
        if status == 200:
            pin = json.loads(answer)["id"]
            on.expect(_has_pin(on, informed, pin), f"the new pin {pin} is not live")


AIMED: dict[str, Aimed] = {
    "abandoned-order": Aimed(_abandoned_order, peers=3, grace_s=600),
    "order-behind": Aimed(_order_behind, peers=5, slots=64, grace_s=600),
    "reversed-order": Aimed(_reversed_order, peers=6, slots=64, grace_s=600),
    "stalled-order": Aimed(_stalled_order, peers=7, grace_s=600),
    "repeated-order": Aimed(_repeated_order, peers=5, slots=16, grace_s=5),
}
