"""One machine's part in a run: its peers, its clients and its faults."""

import os
import random
import shutil
import subprocess
import threading
from dataclasses import dataclass
from pathlib import Path

from . import faults, plan, usage


@dataclass
class Machine:
    selvedge: str
    scenario: Path
    seed: int
    fabric: Path
    index: int
    data: Path
    records: Path
    start: int

    def __post_init__(self) -> None:
        self.hosts = plan.read(self.fabric)
        self.me = self.hosts[self.index]
        self.folder = self.data / "hosts" / f"h{self.index}"
        self.faults = plan.faults(self.selvedge, self.scenario, self.seed)
        self.random = random.Random(self.index)

    def addresses(self, hosts: list[plan.Host], port: int, most: int) -> str:
        every = [f"{host.address}:{port + peer}" for host in hosts for peer in host.numbers()]
        return ",".join(self.random.sample(every, min(most, len(every))))

    def start_peers(self) -> None:
        command = [self.selvedge, "host", "--dir", str(self.folder), f"--site=site-{self.me.site}"]
        command += ["--advertise", f"{self.me.address}:{plan.PORT}"]
        command += ["--http", f"{self.me.address}:{plan.HTTP_PORT}"]
        command += ["--seed", self.addresses(self.hosts, plan.PORT, 5)]
        command += ["--records", str(self.records), "--", "--allow-plain-http"]
        with (self.records / f"peers-{self.index}.log").open("a") as log:
            subprocess.Popen(command, stdout=log, stderr=log)

    def found(self, wait_s: int) -> None:
        """Each run has new disks, and so needs an order of its own."""
        papers = self.data / "papers"
        papers.mkdir()
        for name in plan.PAPERS:
            shutil.copy(self.fabric / name, papers)
        with (self.records / "found.log").open("w") as log:
            command = [self.selvedge, "found", f"--dir={papers}", f"--wait={wait_s}s"]
            subprocess.Popen(command, stdout=log, stderr=log)

    def start_load(self, number: int, of: int, more: list[str]) -> subprocess.Popen[bytes]:
        """HTTP requests go to this machine's peers, or to some of its site's if it has none."""
        site = [host for host in self.hosts if host.site == self.me.site]
        gateways = self.addresses([self.me] if self.me.peers else site, plan.HTTP_PORT, 32)
        name, part = f"{self.index}-{number}", f"{self.me.part * of + number}/{self.me.parts * of}"
        command = [self.selvedge, "load", str(self.scenario), f"--seed={self.seed}"]
        command += ["--credentials", str(self.fabric / "write.toml"), f"--start={self.start}"]
        command += ["--peer", self.addresses(site, plan.PORT, 5), "--gateway", gateways]
        command += [f"--sites={self.me.site}", f"--part={part}"]
        command += ["--out", str(self.records / f"{name}.load"), *more]
        with (self.records / f"load-{name}.log").open("w") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def run(self, lead: int, founding: int, watch: int, more: list[str]) -> int:
        """Peers start `lead` seconds before the load, and the preload `founding` seconds later."""
        self.data.mkdir(parents=True)
        self.records.mkdir(parents=True)
        if self.me.peers:
            archive, own = self.fabric / "hosts.tar.zst", self.folder.relative_to(self.data)
            subprocess.run(["tar", "-xf", archive, "-C", self.data, own], check=True)
            # The credentials must outlast a loss of power.
            subprocess.run(["sync", "-f", self.data], check=True)
            faults.sleep_until(self.start - lead)
            self.start_peers()
        if self.index == 0:
            faults.sleep_until(self.start - lead)
            self.found(lead)
        faults.sleep_until(self.start - lead + founding)
        # A client has one thread, so a machine without peers runs one on each core.
        clients = min(self.me.parts, 1) if self.me.peers else len(os.sched_getaffinity(0))
        loads = [self.start_load(number, clients, more) for number in range(clients)]
        watched = self.records / f"{self.index}.usage", self.start, self.start + watch
        threading.Thread(target=usage.record, args=watched, daemon=True).start()
        faults.sleep_until(self.start - 1)
        faults.make(self.faults, self.start, self.me, self.hosts, self.folder)
        return max((abs(load.wait()) for load in loads), default=0)

    def restore_power(self) -> None:
        faults.sleep_until(self.start + faults.return_of(self.faults, self.me))
        faults.heal()
        self.start_peers()
