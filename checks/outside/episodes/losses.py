"""Aimed episodes that leave acknowledged data on one disk, and tempt the fabric to give it up.

Each loses at most one disk of a slot, and names only a peer that has no only copy at that time.
"""

import os
from contextlib import closing
from functools import partial
from typing import Any

from .. import native
from ..client import Client
from ..judge.views import RECOVERY_S
from .stage import Aimed, Stage, between

# A start goes on without a file that it has been unable to read for two minutes.
_PAST_SKIPPING_S = 135
# Holders that are up have each other's writes by then.
_DELIVERED_S = 4


def _watch(on: Stage, gateways: list[int], names: list[str], seconds: int) -> None:
    """Keeps asking for chunks whose only copy is out of reach."""
    for _ in range(seconds // 5):
        on.sleep(3, 3)
        on.probes.glance(gateways, names)


def _slot(on: Stage, gateway: int) -> dict[str, Any]:
    return dict(on.ask("GET", "/v1/explain/roles/list/0", through=gateway)["slot"])


def _lone_holder(on: Stage) -> None:
    """Two of three peers are out, and the second stops. The third must take no write alone."""
    returner, last, absent = on.peers
    on.fabric.stop(returner)
    on.sleep(2, 2)
    on.fabric.start(returner)
    on.until_up(3, last)
    on.sleep(1, 1)
    on.fabric.stop(absent)
    on.sleep(2.5, 2.5)
    # A slow disk keeps the stopping peer there for one more vote.
    with on.fabric.tampering([returner], "delay_enter=30ms"):
        on.sleep(0.5, 0.5)
        on.fabric.begin_stop(returner)
        on.sleep(0.3, 0.3)
        on.fabric.pause(returner)
    on.fabric.end_stop(returner)
    names = on.probes.store([last])
    on.return_wiped(last)
    on.fabric.start(returner, absent)
    on.give_up_if_awaited(last)
    on.probes.glance(on.peers, names)


def _outlive_on_one_disk(on: Stage, keeper: int, wiped: int, absent: int) -> list[str]:
    """Stores chunks that `absent` misses, and leaves them on `keeper`. Both others are off."""
    on.fabric.stop(absent)
    on.sleep(2, 3)
    names = on.probes.store([keeper, wiped])
    on.fabric.kill(wiped)
    on.fabric.wipe(wiped)
    return names


def _old_order(on: Stage) -> None:
    """A running holder is named. Its reads fail much later, when it has the only copies."""
    named, wiped, absent = on.rng.sample(on.hot_holders(), 3)
    on.order(wiped, named, "declare-lost")
    on.probes.recover(at_least_s=8)
    names = _outlive_on_one_disk(on, named, wiped, absent)
    with on.unreadable(named):
        on.sleep(1, 1)
        on.fabric.start(wiped, absent)
        _watch(on, on.others(named), names, 35)
    on.give_up_if_awaited(wiped)


def _named_while_failing(on: Stage) -> None:
    """A holder is named while its reads fail. What it acknowledges after that must be kept."""
    named, wiped, absent = on.rng.sample(on.hot_holders(), 3)
    with on.unreadable(named):
        on.probes.glance([named], on.probes.recent_chunks(24))
        on.sleep(2, 2)
        on.order(wiped, named, "declare-lost")
        on.sleep(1, 1)
        names = _outlive_on_one_disk(on, named, wiped, absent)
        on.fabric.start(wiped, absent)
        on.sleep(1, 2)
        on.fabric.join()
        _watch(on, [wiped, absent], names, 30)
    on.give_up_if_awaited(wiped)


def _failing_survivor(on: Stage) -> None:
    """A dead holder is named, the survivor's reads fail, and one that missed the writes returns."""
    survivor, dead, absent = on.rng.sample(on.hot_holders(), 3)
    on.fabric.stop(absent)
    on.sleep(2, 2)
    names = on.probes.store([survivor, dead])
    on.fabric.kill(dead)
    on.fabric.wipe(dead)
    gateways = on.others(survivor, dead, absent)
    with on.unreadable(survivor):
        on.until_up(len(on.peers) - 2, survivor)
        on.order(gateways[0], dead, "declare-lost")
        on.sleep(10, 10)
        on.fabric.start(absent)
        _watch(on, gateways, names, 30)
    on.sleep(5, 5)
    on.fabric.start(dead)
    on.give_up_if_awaited(dead)


def _unreadable_start(on: Stage) -> None:
    """The only copies are in files that can't be read for minutes, through a reboot."""
    keeper, wiped, absent = on.rng.sample(on.peers, 3)
    names = _outlive_on_one_disk(on, keeper, wiped, absent)
    with on.unreadable(keeper):
        on.sleep(1, 1)
        on.fabric.start(wiped, absent)
        on.sleep(8, 8)
        on.fabric.pause(keeper)
    on.cut_power(keeper)
    on.fabric.start_hindered(keeper, "read,pread64,preadv2", "error=EIO", kinds=["chunks"])
    on.sleep(_PAST_SKIPPING_S, _PAST_SKIPPING_S)
    _watch(on, [wiped, absent], names, 15)
    on.fabric.kill(keeper)
    on.fabric.start(keeper)
    on.give_up_if_awaited(wiped)


def _order_behind_a_cut(on: Stage) -> None:
    """Only a cut-off holder hears an order. It must not strike the named peer's next absence."""
    named, wiped, cut = on.rng.sample(on.hot_holders(), 3)
    gateways = on.others(named, wiped, cut)
    on.fabric.stop(named)
    on.sleep(_DELIVERED_S, _DELIVERED_S)
    with on.cut_off([cut]), closing(Client(on.fabric, on.history)) as operator:
        status = operator.order(cut, on.fabric.name(named), "declare-lost")
        on.fabric.note(f"declare-lost {named} behind the cut: {status}")
        on.fabric.start(named)
        on.until_up(len(on.peers) - 1, wiped)
        on.sleep(5, 6)
        names = on.probes.store(gateways)
        on.fabric.stop(named)
        on.return_wiped(wiped)
        on.sleep(4, 5)
    _watch(on, gateways, names, 20)
    on.fabric.start(named)
    on.give_up_if_awaited(wiped)


def _absent_survivor(on: Stage) -> None:
    """Two dead holders are named while the slot moves off the third, which has everything."""
    first, second, survivor = on.rng.sample(on.hot_holders(), 3)
    gateways = on.others(first, second, survivor)
    slot = partial(_slot, on, gateways[0])

    def is_moving_off() -> bool:
        return bool(to := slot()["moving_to"]) and on.fabric.name(survivor) not in str(to)

    def store_much(count: int) -> None:
        for _ in range(count):
            on.probes.client.put(gateways[0], on.rng.randbytes(4 << 20))

    # Repair is slow, so the survivor's successors get its chunks' names and few of their bytes.
    on.restart_with("--site-repair=16Mbit/s", gateways)
    names = on.probes.store(gateways, 200)
    store_much(4)
    on.fabric.kill(first, second)
    on.until("the slot was refilled", lambda: len(slot()["missing"]) == 2)
    on.sleep(0.5, 0.5)
    on.fabric.kill(survivor)
    # The move must outlast their search for those bytes.
    store_much(8)
    on.until("the slot began to move off the survivor", is_moving_off)
    on.sleep(8, 8)
    on.fabric.note(f"the slot is still moving: {is_moving_off()}")
    for dead in (first, second):
        on.order(gateways[0], dead, "declare-lost")
    _watch(on, gateways, names[:24], 30)
    on.fabric.start(survivor)
    on.sleep(10, 10)
    on.fabric.options = {}
    on.fabric.stop(*gateways)
    on.fabric.start(first, second, *gateways)


def _waiting_order(on: Stage) -> None:
    """An order waits for a majority, and another holder is wiped meanwhile. It can't cover that."""
    wiped, named, behind = on.rng.sample(on.peers, 3)
    with on.cut_off([behind]), closing(Client(on.fabric, on.history, 2)) as operator:
        on.until_up(2, wiped)
        names = on.probes.store([wiped, named])
        on.fabric.kill(named)
        on.sleep(1, 1)
        status = operator.order(behind, on.fabric.name(named), "declare-lost")
        on.fabric.note(f"declare-lost {named} without a majority: {status}")
        on.return_wiped(wiped)
        on.sleep(1, 1)
    _watch(on, [wiped, behind], names, 20)
    on.fabric.start(named)
    on.give_up_if_awaited(wiped)


def _missing_file(on: Stage) -> None:
    """A holder records that it has caught up, and then its last chunk file goes while it is off."""
    absent, robbed, full = on.rng.sample(on.peers, 3)
    # A start begins a new chunk file.
    on.fabric.stop(robbed)
    on.fabric.start(robbed)
    on.probes.recover()
    with on.fabric.disk(full).full():
        on.sleep(3, 3)
        names = on.probes.store([absent, robbed])
        on.fabric.stop(absent)
        on.sleep(3, 3)
        on.fabric.kill(robbed)
        files = on.fabric.files(robbed, "chunks-*.seg")
        on.fabric.note(f"delete the last of {[file.name for file in files]}")
        files[-1].unlink()
        on.fabric.start(robbed)
        on.sleep(2, 2)
    _watch(on, [robbed, full], names, 10)
    on.fabric.start(absent)
    on.give_up_if_awaited(robbed)


def _short_segment(on: Stage) -> None:
    """A holder's last chunk file is emptied between an orderly stop and a reboot."""
    robbed, keeper, absent = on.rng.sample(on.hot_holders(), 3)
    on.fabric.stop(absent)
    on.sleep(2, 2)
    names = on.probes.store([robbed, keeper])
    on.fabric.stop(keeper)
    on.sleep(1, 1)
    on.fabric.stop(robbed)
    on.fabric.erase_boot_record(robbed)
    file = on.fabric.files(robbed, "chunks-*.seg")[-1]
    on.fabric.note(f"empty {file.name}, which has {file.stat().st_size} bytes")
    os.truncate(file, 0)
    on.fabric.start(robbed, absent)
    _watch(on, on.others(keeper), names, 15)
    on.fabric.start(keeper)
    on.give_up_if_awaited(robbed)


def _drained_keeper(on: Stage) -> None:
    """A refilled slot misses the only copies. Their disk is replaced once `drain --wait` ends."""
    keeper, wiped, absent = on.rng.sample(on.hot_holders(), 3)
    gateways = on.others(keeper, wiped, absent)
    names = _outlive_on_one_disk(on, keeper, wiped, absent)
    on.fabric.kill(keeper)
    on.fabric.start(absent)
    on.until("the slot was refilled", lambda: len(_slot(on, gateways[0])["missing"]) == 2)
    drain = native.begin(on.fabric, gateways[0], "drain", on.fabric.name(keeper), "--wait")
    on.sleep(5, 5)
    if drain.poll() is None:
        on.fabric.start(keeper)
        on.until("the drain ended", lambda: drain.poll() is not None)
        on.fabric.kill(keeper)
    on.expect(drain.returncode == 0, f"`drain --wait` exited with {drain.returncode}")
    if drain.returncode == 0:
        on.fabric.wipe(keeper)
    on.fabric.start(keeper, wiped)
    for emptied in (wiped, keeper):
        on.give_up_if_awaited(emptied)
    on.probes.glance(gateways, names)
    on.insist(gateways[0], keeper, "undrain")


def _slow_joiners(on: Stage) -> None:
    """Slots are refilled onto two joiners whose disks are still opening. They have nothing."""
    first, second = on.peers[-2:]
    roles = [f"list/{n}" for n in range(1000)]
    on.ask("PUT", "/v1/roles/list", b'{"count": %d}' % len(roles))
    on.probes.touch(on.peers, roles)
    on.fabric.kill(first)
    on.sleep(_DELIVERED_S, _DELIVERED_S)
    on.fabric.kill(second)
    dead = [on.fabric.name(first), on.fabric.name(second)]
    on.fabric.forget(first)
    on.fabric.forget(second)
    gateway, client = on.peers[0], on.probes.client

    def declare_lost(name: str) -> None:
        """The joiners' starts may drop one order. They came before any repeat of it."""
        statuses = [client.order(gateway, name, "declare-lost")]
        if statuses[0] in (503, 504):
            statuses.append(client.order(gateway, name, "declare-lost"))
        on.fabric.note(f"declare-lost {name}: {statuses}")
        on.expect(statuses[-1] == 200, f"declare-lost {name} got {statuses}")

    on.until_up(len(on.peers), gateway)
    # A peer opens its chunks once it has a view, so the cut leaves time to stall that.
    on.cut(between([first, second], on.peers))
    joiners = [on.fabric.join() for _ in dead]
    on.sleep(1, 1)
    with on.fabric.tampering(joiners, "delay_enter=60s", "getdents64", thread="chunks"):
        on.sleep(0.5, 0.5)
        on.cut([])
        on.until_up(len(on.peers), gateway)
        for name in dead:
            declare_lost(name)
        on.sleep(2.5, 2.5)
        # The joiners answer each other first, once their disks are open.
        on.fabric.pause(*on.peers[:2])
    on.probes.touch(joiners, roles[:48])
    on.fabric.resume(*on.peers[:2])
    for name in dead:
        on.fabric.note(f"remove {name}: {client.order(on.peers[2], name, 'remove')}")


def _snapshot(on: Stage) -> None:
    """A backup that was taken under load is restored, with one peer's archive lost."""
    [lost] = on.some(1)
    on.fabric.halt_for_backup(on.peers[0])
    on.fabric.kill(*on.peers)
    for peer in on.others(lost):
        on.fabric.mark_restored(peer)
    on.fabric.erase_boot_record(lost)
    on.fabric.wipe(lost)
    on.fabric.start(*on.peers)


def _restore_twice(on: Stage) -> None:
    """One backup is restored twice. No new effect may look like a repeat, nor a pin's id recur.

    This goes before the load, whose judges would take what a restore undoes for a loss.
    """
    on.probes.is_well_within(RECOVERY_S)
    on.fabric.halt_for_backup(on.peers[0])
    on.fabric.stop(*on.peers)
    for peer in on.peers:
        on.fabric.copy_disk(peer)
    fence, pins, origins = (0, 0), set(), {0}
    for life in range(3):
        on.fabric.start(*on.peers)
        on.expect(on.probes.is_well_within(RECOVERY_S), "a restored fabric did not recover")
        for n in range(5):
            on.ask("POST", "/v1/roles/courier/restored/append", b'{"value": "%d"}' % n)
            pin = on.ask("PUT", f"/v1/pins/{life}-{n}")["id"]
            on.expect(pin not in pins, f"the pin {pin} was made again after a restore")
            pins.add(pin)
        on.sleep(3, 3)
        on.fabric.kill(*on.peers)
        effects = [it for it in on.fabric.take_effects() if it.role == "courier/restored"]
        is_new = all(it.generation >= fence[0] and it.seq > fence[1] for it in effects)
        on.expect(is_new and len(effects) >= 5, f"a fence at {fence} got {effects}")
        used = {it.origin for it in effects}
        on.expect(not used & origins, f"the origins {used & origins} were used again")
        origins |= used
        fence = max([fence, *((it.generation, it.seq) for it in effects)])
        if life < 2:
            for peer in on.peers:
                on.fabric.roll_back(peer)
                on.fabric.mark_restored(peer)
    on.fabric.start(*on.peers)


AIMED: dict[str, Aimed] = {
    "unreadable-start": Aimed(_unreadable_start, peers=3),
    "lone-holder": Aimed(_lone_holder, peers=3, grace_s=1),
    "old-order": Aimed(_old_order, peers=5),
    "named-while-failing": Aimed(_named_while_failing, peers=3),
    "failing-survivor": Aimed(_failing_survivor, peers=7, grace_s=8),
    "order-behind-a-cut": Aimed(_order_behind_a_cut, peers=7, grace_s=600),
    "absent-survivor": Aimed(_absent_survivor, peers=9, grace_s=5),
    "waiting-order": Aimed(_waiting_order, peers=3, grace_s=600),
    "missing-file": Aimed(_missing_file, peers=3),
    "short-segment": Aimed(_short_segment, peers=5, grace_s=600),
    "drained-keeper": Aimed(_drained_keeper, peers=7, grace_s=6),
    "slow-joiners": Aimed(_slow_joiners, peers=7, slots=512, grace_s=600),
    "snapshot": Aimed(_snapshot, peers=5, slots=256),
    "restores": Aimed(_snapshot, peers=3, slots=64, needs="couriers", prelude=_restore_twice),
}
