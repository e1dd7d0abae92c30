"""One machine's part in a run: its peers, its clients and its faults."""

import os
import random
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

from . import faults, plan, power, usage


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
        self.disk = self.data / "disk"
        self.folder = self.disk / "hosts" / f"h{self.index}"
        self.volume: power.Volume | None = None
        self.faults = plan.faults(self.selvedge, self.scenario, self.seed)
        self.random = random.Random(self.index)

    def addresses(self, hosts: list[plan.Host], port: int, most: int) -> str:
        every = [f"{host.address}:{port + peer}" for host in hosts for peer in host.numbers()]
        return ",".join(self.random.sample(every, min(most, len(every))))

    def start_peers(self, wrapper: list[str]) -> None:
        command = [*wrapper, self.selvedge, "host", "--dir", str(self.folder)]
        command += [f"--site=site-{self.me.site}"]
        command += ["--advertise", f"{self.me.address}:{plan.PORT}"]
        command += ["--http", f"{self.me.address}:{plan.HTTP_PORT}"]
        command += ["--seed", self.addresses(self.hosts, plan.PORT, 5)]
        command += ["--records", str(self.records), "--", "--allow-plain-http"]
        with (self.records / f"peers-{self.index}.log").open("a") as log:
            self.host = subprocess.Popen(command, stdout=log, stderr=log)

    def found(self, wait_s: int) -> None:
        """Each run has new disks, and so needs an order of its own."""
        papers = self.data / "papers"
        papers.mkdir()
        for name in plan.PAPERS:
            shutil.copy(self.fabric / name, papers)
        with (self.records / "found.log").open("w") as log:
            command = [self.selvedge, "found", f"--dir={papers}", f"--wait={wait_s}s"]
            subprocess.Popen(command, stdout=log, stderr=log)

    def start_load(self, more: list[str]) -> subprocess.Popen[bytes]:
        """HTTP requests go to this machine's peers."""
        site = [host for host in self.hosts if host.site == self.me.site]
        credentials = shutil.copy(self.fabric / "write.toml", self.data)
        for path in credentials, self.records:
            os.chown(path, faults.CLIENT_USER, -1)
        command = [self.selvedge, "load", str(self.scenario), f"--seed={self.seed}"]
        command += ["--credentials", str(credentials), f"--start={self.start}"]
        command += ["--peer", self.addresses(site, plan.PORT, 5)]
        command += ["--gateway", self.addresses([self.me], plan.HTTP_PORT, 32)]
        command += [f"--sites={self.me.site}", f"--part={self.me.part}/{self.me.parts}"]
        command += ["--out", str(self.records / f"{self.index}.load"), *more]
        with (self.records / f"load-{self.index}.log").open("w") as log:
            return subprocess.Popen(command, stdout=log, stderr=log, user=faults.CLIENT_USER)

    def run(self, lead: int, founding: int, watch: int, more: list[str]) -> int:
        """Peers start `lead` seconds before the load, and the preload `founding` seconds later."""
        self.disk.mkdir(parents=True)
        self.records.mkdir(parents=True)
        if faults.loses_power(self.faults, self.me):
            self.volume = power.Volume(self.disk)
        archive, own = self.fabric / "hosts.tar.zst", self.folder.relative_to(self.disk)
        subprocess.run(["tar", "-xf", archive, "-C", self.disk, own], check=True)
        # The credentials must outlast a loss of power.
        subprocess.run(["sync", "-f", self.disk], check=True)
        times = {"start": self.start, "founding": founding}
        watched = self.records / f"{self.index}.usage", times, range(-lead, watch + 1)
        threading.Thread(target=usage.record, args=watched, daemon=True).start()
        faults.sleep_until(self.start - lead)
        self.start_peers([])
        if self.index == 0:
            self.found(lead)
        faults.sleep_until(self.start - lead + founding)
        load = self.start_load(more)
        faults.sleep_until(self.start - 1)
        faults.make(self.faults, self.start, self.me, self.hosts, self.folder, self)
        faults.sleep_until(self.start + watch)
        token = tomllib.loads((self.fabric / "read.toml").read_text())["token"]
        usage.save_metrics(self.me, token, self.records)
        return abs(load.wait())

    def lose_power(self, pids: list[int]) -> None:
        assert self.volume
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        faults.cut(range(faults.CLIENT_USER))
        self.volume.drop_unsynced()
        power.forget_closed_links()
        for pid in self.host.pid, *pids:
            os.kill(pid, signal.SIGKILL)
        self.host.wait()

    def regain_power(self) -> None:
        assert self.volume
        self.volume.unmount()
        self.volume.mount()
        listing = self.folder / "host.json"
        listing.unlink(missing_ok=True)
        faults.heal()
        self.start_peers(power.REBOOTED)
        while not (listing.exists() and listing.stat().st_size) and self.host.poll() is None:
            time.sleep(0.1)
