"""Each machine makes its own share of a scenario's faults, by the clock."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from .plan import Host

SIGNALS = {"Pause": signal.SIGSTOP, "Resume": signal.SIGCONT, "Kill": signal.SIGKILL}
# What is routed to this device vanishes, and its sender is told nothing.
VOID = "selvedge-void"


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def cut_off(others: list[Host]) -> None:
    lines = [f"tuntap add {VOID} mode tun", f"link set {VOID} mtu 65535 up"]
    lines += [f"route add {host.address} dev {VOID}" for host in others]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def heal() -> None:
    subprocess.run(["ip", "link", "delete", VOID], check=True)


def make(faults: list[Any], start: float, me: Host, hosts: list[Host], folder: Path) -> None:
    """A machine that is to lose power is frozen and cut off, and makes no later fault."""
    listing = json.loads((folder / "host.json").read_text())["peers"] if me.peers else []
    mine = {int(peer["id"].removeprefix("peer-")): peer for peer in listing}
    for fault in faults:
        at = start + fault["at_s"]
        match next(iter(fault["action"].items())):
            case "PowerLoss", peer:
                if peer in mine:
                    sleep_until(at)
                    for each in mine.values():
                        os.kill(each["pid"], signal.SIGSTOP)
                    cut_off([host for host in hosts if host != me])
                    return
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
                sleep_until(at)
                cut_off([host for host in hosts if (host.site in sites) != (me.site in sites)])
            case "Heal", _:
                sleep_until(at)
                heal()
            case kind, _:
                raise SystemExit(f"this fault can't be made here: {kind}")


def return_of(faults: list[Any], me: Host) -> float:
    """A machine's peers start together, when the first of them is due."""
    starts = (it for it in faults if it["action"].get("Start", {}).get("peer") in me.numbers())
    return float(next(starts)["at_s"])
