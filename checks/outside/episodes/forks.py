"""Aimed episodes in which voters have forgotten a view, and must not decide its number again."""

from .stage import UNTIL_MOVES_S, Aimed, Stage


def _expect_pin(on: Stage, pin: int) -> None:
    """A pin is made in a view, so it is lost if that view is."""
    on.probes.recover()
    for peer in on.peers:
        pins = on.ask("GET", "/v1/pins", through=peer)["pins"]
        ids = [it["id"] for it in pins if it["name"] == "kept"]
        on.expect(ids == [pin], f"the pin `kept` had the id {pin}, and peer {peer} gives {ids}")


def _forgetful_voters(on: Stage) -> None:
    """Two voters of one site are wiped and rolled back, and meet only those who missed a view."""
    wiped, restored, fellow = on.fabric.site(on.peers[0])
    informed, absent = on.fabric.site(on.peers[1]), [fellow, *on.fabric.site(on.peers[2])]
    on.snapshot(restored)
    on.fabric.kill(*absent)
    on.until_up(5, wiped)
    pin = on.ask("PUT", "/v1/pins/kept", through=wiped)["id"]
    on.fabric.kill(wiped, restored, *informed)
    on.fabric.wipe(wiped)
    on.fabric.roll_back(restored)
    on.fabric.erase_boot_record(restored)
    on.fabric.start(wiped, restored, *absent)
    on.sleep(15, 15)
    on.fabric.start(*informed)
    for forgetful in (wiped, restored):
        on.give_up_if_awaited(forgetful)
    _expect_pin(on, pin)


def _named_voter(on: Stage) -> None:
    """A wiped voter is named while the only other one that knows a view is away."""
    absent, informed, wiped = on.rng.sample(on.peers, 3)
    on.fabric.stop(absent)
    on.sleep(1, 1)
    pin = on.ask("PUT", "/v1/pins/kept", through=informed)["id"]
    on.fabric.kill(informed, wiped)
    on.fabric.wipe(wiped)
    on.fabric.start(absent, wiped)
    on.sleep(3, 3)
    on.order(absent, wiped, "declare-lost")
    on.sleep(5, 5)
    on.fabric.start(informed)
    on.give_up_if_awaited(wiped)
    _expect_pin(on, pin)


def _empty_folders(on: Stage) -> None:
    """Two of three peers start on empty folders for a while, as with a wrong `--dir`."""
    absent, first, second = on.rng.sample(on.peers, 3)
    on.fabric.stop(absent)
    on.sleep(1, 1)
    pin = on.ask("PUT", "/v1/pins/kept", through=first)["id"]
    on.fabric.stop(first, second)
    with on.fabric.on_empty_folder(first), on.fabric.on_empty_folder(second):
        on.fabric.start(*on.peers)
        on.sleep(8, 10)
        on.fabric.stop(*on.peers)
    on.fabric.start(*on.peers)
    _expect_pin(on, pin)


def _grow(on: Stage) -> None:
    """Copies the folder of a fabric's only peer, and then adds three peers."""
    [founder] = on.peers
    on.ask("PUT", "/v1/pins/alone")
    on.fabric.stop(founder)
    on.fabric.copy_disk(founder)
    on.fabric.start(founder)
    on.until_up(1, founder)
    for _ in range(3):
        on.fabric.join()
        on.until_up(len(on.peers), founder)
    on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _copy_of_one(on: Stage) -> None:
    """The founder returns on a copy in whose view it is the whole roster."""
    founder = on.peers[0]
    pin = on.ask("PUT", "/v1/pins/kept")["id"]
    on.probes.recover(settled=True)
    on.fabric.stop(founder)
    on.sleep(5, 5)
    on.fabric.roll_back(founder)
    on.fabric.pause(*on.others(founder))
    on.fabric.start(founder)
    on.sleep(8, 8)
    on.expect(not on.probes.readiness(founder)(), "the copy acts as a fabric of its own")
    on.fabric.resume(*on.others(founder))
    _expect_pin(on, pin)


AIMED: dict[str, Aimed] = {
    "copy-of-one": Aimed(_copy_of_one, peers=4, slots=64, grace_s=600, joiners=3, prelude=_grow),
    "forgetful-voters": Aimed(_forgetful_voters, peers=9, slots=256, grace_s=600),
    "named-voter": Aimed(_named_voter, peers=3, slots=16, grace_s=600),
    "empty-folders": Aimed(_empty_folders, peers=3, slots=16, grace_s=600),
}
