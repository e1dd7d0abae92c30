"""Where the peers live: each in a network namespace of its own, or all on loopback."""

import os
import random
import socket
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from .processes import TIED, SetupError, command, unshare

_CLONE_NEWNET = 0x40000000
_CLONE_NEWNS = 0x20000
_HOSTS = Path("/etc/hosts")

# Round trips between four regions, in milliseconds. Sites are dealt to the regions in turn.
_RTT_MS = [[10, 25, 80, 120], [25, 10, 70, 105], [80, 70, 10, 50], [120, 105, 50, 10]]

# A sender and a receiver.
Pair = tuple[int, int]


@dataclass
class Host:
    """One peer's addresses, and the words that run a program there."""

    address: str
    # HTTP clients come here, even after the other address has changed.
    front: str
    port: int = 7000
    http: int = 8000
    enter: list[str] = field(default_factory=list)
    # It follows the address, so a peer keeps its vote when it restarts at a new one.
    dns_name: str | None = None


def loopback(count: int) -> list[Host]:
    """Gives each peer its own loopback address, so no other socket takes a dead peer's port."""
    prefix = f"127.{random.SystemRandom().randrange(1, 255)}.{os.getpid() % 256}"
    hosts = []
    for address in (f"{prefix}.{n + 1}" for n in range(count)):
        with socket.create_server((address, 0)) as a, socket.create_server((address, 0)) as b:
            hosts.append(Host(address, address, a.getsockname()[1], b.getsockname()[1]))
    return hosts


class Router:
    """Moves this process into a new namespace, which routes between one namespace for each peer.

    Nothing connects them to the machine's own network. They have no names, so the kernel removes
    them with their last process. Clients run beside the router, and reach both sides of a cut.
    """

    def __init__(self, count: int, cleanup: ExitStack) -> None:
        unshare(_CLONE_NEWNET, "network")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # Link-local addresses appear seconds later, and a browser then drops its open requests.
        Path("/proc/sys/net/ipv6/conf/default/addr_gen_mode").write_text("1")
        # A packet that comes back from a relay arrives on another device than its sender's.
        for devices in ("all", "default"):
            Path(f"/proc/sys/net/ipv4/conf/{devices}/rp_filter").write_text("0")
        self.hosts = [self._add_host(n, cleanup) for n in range(count)]
        unshare(_CLONE_NEWNS, "mount")
        command("mount", "--make-rprivate", "/")
        self._other_names = _HOSTS.read_text()
        with tempfile.NamedTemporaryFile() as names:
            command("mount", "--bind", names.name, str(_HOSTS))
        _HOSTS.chmod(0o644)
        self._publish_names()
        self.cut([])

    def _publish_names(self) -> None:
        # The file never shrinks, so that no look-up finds it cut short.
        lines = "".join(f"{host.address:15} {host.dns_name}\n" for host in self.hosts)
        with _HOSTS.open("r+") as names:
            names.write(lines + self._other_names)

    @staticmethod
    def _add_host(n: int, cleanup: ExitStack) -> Host:
        keeper = _companion(cleanup, "unshare", "--net", "cat")
        assert keeper.stdin and keeper.stdout
        # The echo shows that the namespace exists.
        keeper.stdin.write(b"\n")
        if not keeper.stdout.readline():
            raise SetupError("`unshare --net` failed")
        enter = ["nsenter", f"--net=/proc/{keeper.pid}/ns/net"]
        host = Host(f"198.18.{n}.3", f"198.18.{n}.2", enter=enter, dns_name=f"host{n}.test")
        here = f"""link add peer{n} type veth peer name eth0 netns {keeper.pid}
            addr add 198.18.{n}.1/24 dev peer{n}
            link set peer{n} up\n"""
        there = f"""addr add {host.front}/24 dev eth0
            link set lo up
            link set eth0 up
            {_settling(n, host.address)}\n"""
        command("ip", "-batch", "-", stdin=here)
        command(*host.enter, "ip", "-batch", "-", stdin=there)
        return host

    def spread(self, sites: int, seed: int, cleanup: ExitStack) -> None:
        """Puts delay, loss and 1,500-byte packets between the sites, as on an ordinary internet."""
        hosts = range(len(self.hosts))
        regions = [n % sites % len(_RTT_MS) for n in hosts]
        for n in hosts:
            delays = [str(_RTT_MS[regions[n]][region] / 2) for region in regions]
            program = str(Path(__file__).with_name("relay.py"))
            words = ["nice", "-n-10", sys.executable, "-I", program, f"wan{n}", str(seed), *delays]
            relay = _companion(cleanup, *words)
            if not (relay.stdout and relay.stdout.readline()):
                raise SetupError("the relay can't use /dev/net/tun")
            lines = [f"link set wan{n} txqueuelen 10000 up", f"rule add iif peer{n} table {n + 1}"]
            far = [m for m in hosts if m % sites != n % sites]
            lines += [f"route add 198.18.{m}.0/24 dev wan{n} table {n + 1}" for m in far]
            command("ip", "-batch", "-", stdin="\n".join([*lines, ""]))

    def traffic(self, n: int) -> tuple[int, int]:
        """Returns the bytes that a host has sent and received, by the kernel's count."""
        lines = Path("/proc/self/net/dev").read_text().splitlines()
        [counts] = [it.split(":")[1].split() for it in lines if it.strip().startswith(f"peer{n}:")]
        return int(counts[0]), int(counts[8])

    def rename(self, n: int) -> None:
        """Gives a host a DNS name that no view lists."""
        self.hosts[n].dns_name = f"n{self.hosts[n].dns_name}"
        self._publish_names()

    def readdress(self, n: int) -> None:
        """Takes a host's address away, and gives it the next of its subnet."""
        host = self.hosts[n]
        old = host.address
        host.address = f"198.18.{n}.{(int(old.rpartition('.')[2]) - 2) % 250 + 3}"
        lines = f"{_settling(n, host.address)}\naddr del {old}/32 dev eth0\n"
        command(*host.enter, "ip", "-batch", "-", stdin=lines)
        self._publish_names()

    @contextmanager
    def narrowed(self, n: int, rate: str) -> Iterator[None]:
        """Limits a host's line, each way."""
        ends = [(self.hosts[n].enter, "eth0"), ([], f"peer{n}")]
        limit = ["tbf", "rate", rate, "burst", "8k", "latency", "200ms"]
        for enter, device in ends:
            command(*enter, "tc", "qdisc", "add", "dev", device, "root", *limit)
        yield
        for enter, device in ends:
            command(*enter, "tc", "qdisc", "del", "dev", device, "root")

    @contextmanager
    def behind_nat(self, *hosts: int) -> Iterator[None]:
        """Lets these hosts' peers dial out, and nobody dial them. HTTP still comes in."""
        table = """table ip nat_box {
            chain dials {
                type filter hook input priority 0
                iifname "eth0" th dport 7000 ct state new drop
            }
        }\n"""
        for n in hosts:
            command(*self.hosts[n].enter, "nft", "-f", "-", stdin=table)
        yield
        for n in hosts:
            command(*self.hosts[n].enter, "nft", "delete", "table", "ip", "nat_box")

    @contextmanager
    def stalled(self, n: int, seed: int) -> Iterator[None]:
        """Lets a native client on this host get a view from its seed, and holds up all else.

        What it sends waits in its kernel: to the seed from the first short TLS record on, and to
        the others from the end of the handshake on.
        """
        address = self.hosts[seed].address
        table = f"""table ip stall {{
            chain frames {{
                type filter hook forward priority 0
                iifname "peer{n}" tcp dport 7000 @ih,0,8 0x17 @ih,24,16 < 128 drop
                iifname "peer{n}" tcp dport 7000 ip daddr != {address} @ih,0,8 0x14 drop
            }}
        }}\n"""
        command("nft", "-f", "-", stdin=table)
        yield
        command("nft", "delete", "table", "ip", "stall")

    def cut(self, pairs: Iterable[Pair], *, reset: bool = False, percent: int = 100) -> None:
        """Atomically replaces the last cut by one that stops each (sender, receiver) pair.

        With `reset` the router answers for the receiver, so that a live peer seems to have crashed.
        A `percent` below 100 stops only that share of the packets.
        """
        verdict = "meta l4proto tcp reject with tcp reset" if reset else "drop"
        share = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        routes = ", ".join({f"198.18.{a}.0 . 198.18.{b}.0" for a, b in pairs})
        # A relayed packet passes twice, and is judged as it leaves for its receiver.
        subnets = 'oifname "peer*" ip saddr & 255.255.255.0 . ip daddr & 255.255.255.0'
        rules = f"{subnets} {{ {routes} }} {share} {verdict}" if routes else ""
        table = f"""table ip outside
            delete table ip outside
            table ip outside {{
                chain cuts {{
                    type filter hook forward priority 0
                    {rules}
                }}
            }}\n"""
        command("nft", "-f", "-", stdin=table)


def _settling(n: int, address: str) -> str:
    """Returns the commands that make a host send from this address, with a stock Linux's TCP."""
    route = f"route replace default via 198.18.{n}.1 src {address} congctl cubic"
    return f"addr add {address}/32 dev eth0\n{route}"


def _companion(cleanup: ExitStack, *words: str) -> subprocess.Popen[bytes]:
    """Starts a process that lasts as long as the run."""
    pipe = subprocess.PIPE
    process = subprocess.Popen(
        [*TIED, *words], stdin=pipe, stdout=pipe, bufsize=0, start_new_session=True
    )
    cleanup.enter_context(process)
    cleanup.callback(process.kill)
    return process
