"""Where the peers live: each in a network namespace of its own, or all on loopback."""

import os
import random
import socket
import subprocess
from collections.abc import Iterable
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from .processes import TIED, SetupError, command, unshare

_CLONE_NEWNET = 0x40000000

# A sender and a receiver.
Pair = tuple[int, int]


@dataclass
class Host:
    """One peer's address, and the words that run a program there."""

    address: str
    port: int = 7000
    http: int = 8000
    enter: list[str] = field(default_factory=list)


def loopback(count: int) -> list[Host]:
    """Gives each peer its own loopback address, so no other socket takes a dead peer's port."""
    prefix = f"127.{random.SystemRandom().randrange(1, 255)}.{os.getpid() % 256}"
    hosts = []
    for address in (f"{prefix}.{n + 1}" for n in range(count)):
        with socket.create_server((address, 0)) as a, socket.create_server((address, 0)) as b:
            hosts.append(Host(address, a.getsockname()[1], b.getsockname()[1]))
    return hosts


class Router:
    """Moves this process into a new namespace, which routes between one namespace for each peer.

    Nothing connects them to the machine's own network. They have no names, so the kernel removes
    them with their last process. Clients run beside the router, and reach both sides of a cut.
    """

    def __init__(self, count: int, cleanup: ExitStack) -> None:
        unshare(_CLONE_NEWNET, "network")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.hosts = [self._add_host(n, cleanup) for n in range(count)]
        self.cut([])

    @staticmethod
    def _add_host(n: int, cleanup: ExitStack) -> Host:
        keeper = subprocess.Popen(
            [*TIED, "unshare", "--net", "cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
        )
        cleanup.enter_context(keeper)
        cleanup.callback(keeper.kill)
        assert keeper.stdin and keeper.stdout
        # The echo shows that the namespace exists.
        keeper.stdin.write(b"\n")
        if not keeper.stdout.readline():
            raise SetupError("`unshare --net` failed")
        host = Host(f"198.18.{n}.2", enter=["nsenter", f"--net=/proc/{keeper.pid}/ns/net"])
        here = f"""link add peer{n} type veth peer name eth0 netns {keeper.pid}
            addr add 198.18.{n}.1/24 dev peer{n}
            link set peer{n} up\n"""
        there = f"""addr add {host.address}/24 dev eth0
            link set lo up
            link set eth0 up
            route add default via 198.18.{n}.1\n"""
        command("ip", "-batch", "-", stdin=here)
        command(*host.enter, "ip", "-batch", "-", stdin=there)
        return host

    def cut(self, pairs: Iterable[Pair], *, reset: bool = False, percent: int = 100) -> None:
        """Atomically replaces the last cut by one that stops each (sender, receiver) pair.

        With `reset` the router answers for the receiver, so that a live peer seems to have crashed.
        A `percent` below 100 stops only that share of the packets.
        """
        verdict = "meta l4proto tcp reject with tcp reset" if reset else "drop"
        share = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        routes = ", ".join({f"{self.hosts[a].address} . {self.hosts[b].address}" for a, b in pairs})
        rules = f"ip saddr . ip daddr {{ {routes} }} {share} {verdict}" if routes else ""
        table = f"""table ip outside
            delete table ip outside
            table ip outside {{
                chain cuts {{
                    type filter hook forward priority 0
                    {rules}
                }}
            }}\n"""
        command("nft", "-f", "-", stdin=table)
