"""Aimed episodes in which three copies are not what they seem: together, bad, or not synced."""

from ..judge.views import RECOVERY_S
from .stage import Aimed, Stage

# Rebalancing begins within a minute of a join.
_UNTIL_REBALANCING_S = 70


def _large_machine(on: Stage) -> None:
    """One machine with most of the space joins small sites, and then dies with all its disks."""
    small, look = on.peers, on.probes.client.look
    on.restart_with("--size=500MB", small)
    large = on.fabric.join_machine(3, "--size=14GB")
    on.until_up(len(on.peers), small[0])

    def has_slots() -> bool:
        return all(look(peer, "status").get("slots", {}).get("trusted") for peer in large)

    on.expect_within(_UNTIL_REBALANCING_S, "the large machine took slots", has_slots)
    on.probes.recover(at_least_s=15, settled=True)
    for name in (on.rng.randbytes(32).hex() for _ in range(300)):
        there = set(on.probes.holders(small[0], f"chunks/{name}")) & set(large)
        on.expect(len(there) <= 1, f"one machine has {len(there)} copies of {name}")
    on.fabric.kill(*large)
    for peer in large:
        on.fabric.erase_boot_record(peer)
        on.fabric.wipe(peer)
    on.until_up(len(small), small[0])
    on.probes.read_some(small[0], "one-machine-lost")
    on.probes.write(small, on.fabric.roles + on.fabric.couriers, "one-machine-lost")
    on.fabric.start(*large)


def _every_copy_is_bad(on: Stage) -> None:
    """Four chunks rot on all their holders. Each is named, and gets 503, until its own way out."""
    client = on.probes.client
    pin = on.ask("PUT", "/v1/pins/rotten")["id"]
    bodies = [on.rng.randbytes(50_000) for _ in range(4)]
    paths = [*["/v1/chunks"] * 3, f"/v1/chunks?pin={pin}"]
    names = [on.ask("POST", path, it)["hash"] for path, it in zip(paths, bodies, strict=True)]
    stored_again, accepted, taken_down, dropped = names
    # Rot in the last batch of a file would look like a torn write.
    on.probes.store(on.peers, 100)
    on.probes.recover(at_least_s=3, settled=True)
    on.fabric.pause(*on.peers)
    for body in bodies:
        copies = sum(on.fabric.spoil(peer, body) for peer in on.peers)
        on.expect(copies == 3, f"a chunk had {copies} copies")
    on.fabric.resume(*on.peers)

    def reads(name: str) -> set[int]:
        return {client.ask(peer, "GET", f"/v1/chunks/{name}")[0] for peer in on.peers}

    def is_named() -> bool:
        statuses = set().union(*map(reads, names))
        on.expect(statuses <= {503, 504}, f"chunks without a good copy read {statuses}")
        verdicts = [client.look(peer, "health") for peer in on.peers]
        said = {(it.get("condition"), it.get("lost_chunks")) for it in verdicts}
        return statuses == {503} and said == {("unavailable", len(names))}

    on.expect_within(RECOVERY_S, "health named the lost chunks", is_named)
    on.cut_power(*on.peers)
    on.fabric.start(*on.peers)
    client.close()
    for peer in on.peers:
        on.until_answers(peer)
    on.expect_within(RECOVERY_S, "health named them after a power cut", is_named)
    listed = on.fabric.run(on.peers[0], "lost-chunks").stdout.decode()
    on.expect(all(name in listed for name in names), f"`lost-chunks` gave {listed!r}")
    on.probes.write(on.peers, on.fabric.roles, "the-rest-goes-on")
    on.probes.read_some(on.peers[0], "the-rest-goes-on")

    on.ask("POST", "/v1/chunks", bodies[0])
    done = on.fabric.run(on.peers[0], "accept-loss", accepted)
    on.expect(done.returncode == 0, f"`accept-loss` said {done.stderr!r}")
    on.ask("PUT", f"/v1/takedowns/chunks/{taken_down}")
    on.expect(reads(dropped) == {503}, "a loss that nobody accepted was forgotten")
    on.ask("DELETE", f"/v1/pins/{pin}")
    due = {stored_again: {200}, accepted: {404}, taken_down: {410}, dropped: {404}}
    on.expect_within(RECOVERY_S, f"reads gave {due}", lambda: {it: reads(it) for it in due} == due)


def _unsynced_folders(on: Stage) -> None:
    """Folders are copied, and then restored, with no sync. Each time the power fails soon after."""
    for is_restore in (False, True):
        if is_restore:
            on.fabric.halt_for_backup(on.peers[0])
        on.fabric.stop(*on.peers)
        for peer in on.peers:
            on.fabric.copy_disk(peer)
            on.fabric.erase_boot_record(peer)
            on.fabric.roll_back(peer, sync=False)
            if is_restore:
                on.fabric.mark_restored(peer)
        on.fabric.start(*on.peers)
        on.probes.recover()
        names = on.probes.recent_chunks(200)
        on.cut_power(*on.peers)
        on.fabric.start(*on.peers)
        on.probes.recover()
        on.probes.glance(on.peers, names)


AIMED: dict[str, Aimed] = {
    "large-machine": Aimed(_large_machine, peers=7, slots=1024, grace_s=600, joiners=3),
    "every-copy-is-bad": Aimed(_every_copy_is_bad, peers=5, slots=64, grace_s=600),
    "unsynced-folders": Aimed(_unsynced_folders, peers=3, slots=64),
}
