"""Which machine runs which peers, and which part of the load."""

import json
import subprocess
import tempfile
import tomllib
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

# The files from which the fabric is founded.
PAPERS = ("authority.toml", "founding.plan")
# Peer N takes each of these plus N.
PORT, HTTP_PORT = 4000, 9000


@dataclass
class Host:
    """One machine. It takes part `part` of the `parts` of its site's load."""

    site: int
    first_peer: int
    peers: int
    part: int
    parts: int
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


def lay_out(sizes: list[int], machines: int) -> list[Host]:
    """Each site has machines in proportion to its peers."""
    counts = [1] * len(sizes)
    if not len(sizes) <= machines <= sum(sizes):
        raise SystemExit(f"this fabric needs from {len(sizes)} to {sum(sizes)} machines")
    while sum(counts) < machines:
        counts[max(range(len(sizes)), key=lambda site: sizes[site] / counts[site])] += 1
    hosts, first = [], 0
    for site, (size, count) in enumerate(zip(sizes, counts, strict=True)):
        for part in range(count):
            peers = size * (part + 1) // count - size * part // count
            hosts.append(Host(site, first, peers, part, count))
            first += peers
    return hosts


def found(selvedge: str, scenario: Path, hosts: list[Host], folder: Path) -> None:
    """Writes the plan, what `selvedge found` needs, and one archive of every host's folder."""
    folder.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as fabric:
        command = [selvedge, "init", "--dir", fabric, "--scenario", str(scenario)]
        for index, host in enumerate(hosts):
            command += ["--host", f"h{index},site-{host.site},{host.address}:{PORT},{host.peers}"]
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
