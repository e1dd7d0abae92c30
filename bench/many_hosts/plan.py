"""Which machine runs which peers, and which part of the load."""

import json
import subprocess
import tempfile
import tomllib
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

# Peer N takes each of these plus N.
# The files from which the fabric is founded.
PAPERS = ("authority.toml", "founding.plan")
PORT, HTTP_PORT = 4000, 9000


@dataclass
class Host:
    """One machine. It takes part `part` of the `parts` of its site's load, or none if that is 0."""

    site: int
    first_peer: int
    peers: int
    part: int = 0
    parts: int = 0
    address: str = ""

    def numbers(self) -> range:
        return range(self.first_peer, self.first_peer + self.peers)


def faults(selvedge: str, scenario: Path, seed: int) -> list[Any]:
    lines = subprocess.check_output([selvedge, "faults", scenario, "--seed", str(seed)])
    return [json.loads(line) for line in lines.splitlines()]


def site_sizes(scenario: Path) -> list[int]:
    """`selvedge init` refuses any other division than its own."""
    fabric = tomllib.loads(scenario.read_text())["fabric"]
    peers, others = fabric["peers"], fabric["sites"] - 1
    largest = fabric.get("largest_site", -(-peers // (others + 1)))
    ends = [-(-(peers - largest) * n // others) for n in range(others + 1)]
    return [largest] + [ends[n + 1] - ends[n] for n in range(others)]


def lay_out(sizes: list[int], machines: int, apart: float) -> list[Host]:
    """Site 0 loses power, so a share of its machines run only its clients, and stay on."""
    counts = [2] + [1] * (len(sizes) - 1)
    if machines < sum(counts):
        raise SystemExit(f"{len(sizes)} sites need at least {sum(counts)} machines")
    while sum(counts) < machines:
        counts[max(range(len(sizes)), key=lambda site: sizes[site] / counts[site])] += 1
    clients = min(max(round(counts[0] * apart), 1), counts[0] - 1)
    counts[0] -= clients
    hosts, first = [Host(0, 0, 0, part, clients) for part in range(clients)], 0
    for site, (size, count) in enumerate(zip(sizes, counts, strict=True)):
        for part in range(count):
            peers = size * (part + 1) // count - size * part // count
            hosts.append(Host(site, first, peers, part, count if site else 0))
            first += peers
    return hosts


def found(selvedge: str, scenario: Path, hosts: list[Host], folder: Path) -> None:
    """Writes the plan, what `selvedge found` needs, and one archive of every host's folder."""
    folder.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as fabric:
        command = [selvedge, "init", "--dir", fabric, "--scenario", str(scenario)]
        for index, host in enumerate(hosts):
            if host.peers:
                command += [
                    "--host",
                    f"h{index},site-{host.site},{host.address}:{PORT},{host.peers}",
                ]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        archive = [
            "tar",
            "-I",
            "zstd --long",
            "-cf",
            str(folder / "hosts.tar.zst"),
            "-C",
            fabric,
            "hosts",
        ]
        subprocess.run(archive, check=True)
        for name in "read.toml", "write.toml", *PAPERS:
            (folder / name).touch(mode=0o600)
            (folder / name).write_bytes(Path(fabric, name).read_bytes())
    (folder / "plan.json").write_text(json.dumps([asdict(host) for host in hosts]))


def read(folder: Path) -> list[Host]:
    return [Host(**host) for host in json.loads((folder / "plan.json").read_text())]
