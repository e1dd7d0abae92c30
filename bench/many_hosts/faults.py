"""Each machine makes its own share of a scenario's faults, by the clock."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Protocol

from .plan import Host

SIGNALS = {"Pause": signal.SIGSTOP, "Resume": signal.SIGCONT, "Kill": signal.SIGKILL}
# What is routed to this device vanishes, and its sender is told nothing.
VOID, TABLE = "selvedge-void", 77
# The user that runs clients, so that a route can tell their packets from the peers'.
CLIENT_USER = 65534


class Power(Protocol):
    def lose_power(self, pids: list[int]) -> None: ...
    def regain_power(self) -> None:
        """Returns when host.json lists the new processes."""


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def ip(*lines: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def prepare_cut(others: list[Host]) -> None:
    """This takes a while for many machines, and changes nothing yet."""
    routes = [f"route add {host.address} dev {VOID} table {TABLE}" for host in others]
    ip(f"tuntap add {VOID} mode tun", f"link set {VOID} mtu 65535 up", *routes)


def cut(users: range) -> None:
    ip(f"rule add uidrange {users[0]}-{users[-1]} lookup {TABLE}")


def heal() -> None:
    ip(f"rule delete lookup {TABLE}", f"link delete {VOID}")


def make(
    faults: list[Any], start: float, me: Host, hosts: list[Host], folder: Path, power: Power
) -> None:
    """A machine's peers lose power together, and start together, when the first of them is due."""

    def listing() -> dict[int, Any]:
        peers = json.loads((folder / "host.json").read_text())["peers"]
        return {int(peer["id"].removeprefix("peer-")): peer for peer in peers}

    mine, powerless = listing(), set[int]()
    for fault in faults:
        at = start + fault["at_s"]
        match next(iter(fault["action"].items())):
            case "PowerLoss", peer:
                if peer in mine and not powerless:
                    prepare_cut([host for host in hosts if host != me])
                    sleep_until(at)
                    power.lose_power([each["pid"] for each in mine.values()])
                    powerless = set(mine)
            case "Start", {"peer": peer, "disk": "Kept"} if peer in powerless:
                if powerless == set(mine):
                    sleep_until(at)
                    power.regain_power()
                    mine = listing()
                powerless.remove(peer)
            case "Pause" | "Resume" | "Kill" as kind, peer:
                if peer in mine:
                    sleep_until(at)
                    os.kill(mine[peer]["pid"], SIGNALS[kind])
            case "Start", {"peer": peer, "disk": "Kept"}:
                if peer in mine:
                    sleep_until(at)
                    mine[peer]["pid"] = subprocess.Popen(mine[peer]["command"]).pid
            case "Cut", {"group": group, "from": None, "one_way": False}:
                sites = {end["Clients"] for end in group if "Clients" in end}
                prepare_cut([host for host in hosts if (host.site in sites) != (me.site in sites)])
                sleep_until(at)
                cut(range(CLIENT_USER + 1))
            case "Heal", _:
                sleep_until(at)
                heal()
            case kind, _:
                raise SystemExit(f"this fault can't be made here: {kind}")


def loses_power(faults: list[Any], me: Host) -> bool:
    return any(fault["action"].get("PowerLoss") in me.numbers() for fault in faults)
