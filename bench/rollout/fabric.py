"""Hosts that follow rollouts, on the loopback of a network namespace of their own."""

import http.client
import json
import os
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

PEERS_ON_A_HOST, PEERS_AT_A_SITE = 5, 10
# Peer N takes each of these plus N.
PORT, HTTP_PORT = 4000, 9000
# What follows this finds no boot records, as after a reboot, and leaves none behind.
RECORDS = "/dev/shm/selvedge-0"
MOUNT = f'mkdir -pm 700 {RECORDS} && mount -t tmpfs -o mode=700 tmpfs {RECORDS} && exec "$@"'
REBOOTED = ["unshare", "--mount", "sh", "-c", MOUNT, "sh"]


def wait_for(condition: Callable[[], Any], limit_s: float = 600) -> None:
    deadline = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(0.25)


@dataclass
class Host:
    site: int
    address: str
    peers: range


@dataclass
class Calls:
    """What some HTTP clients have seen. They try nothing twice."""

    count: int = 0
    slowest_s: float = 0
    failures: list[str] = field(default_factory=list)


class Fabric:
    def __init__(self, builds: Path, scenario: Path, peers: int, home: Path) -> None:
        self.builds, self.home, self.program = builds, home, builds / "first"
        self.hosts = [
            Host(
                first // PEERS_AT_A_SITE, f"127.1.0.{n + 1}", range(first, first + PEERS_ON_A_HOST)
            )
            for n, first in enumerate(range(0, peers, PEERS_ON_A_HOST))
        ]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        founders = [
            f"--host=h{n},site-{it.site},{it.address}:{PORT},{PEERS_ON_A_HOST}"
            for n, it in enumerate(self.hosts)
        ]
        seeds = [f"{it.address}:{PORT + it.peers[0]}" for it in self.hosts]
        self.seeds = ",".join(seeds[:: max(len(seeds) // 5, 1)])
        self.environment = os.environ | {"MESH_ORIGIN": str(home / "origin")}
        init = [str(self.program), "init", f"--dir={home}/fabric", f"--scenario={scenario}"]
        subprocess.run([*init, *founders], check=True, stdout=subprocess.DEVNULL)
        self.token = tomllib.loads((home / "fabric/write.toml").read_text())["token"]

    def start(self, index: int, wrapper: list[str] | None = None) -> None:
        host = self.hosts[index]
        command = [*(wrapper or []), str(self.builds / "first"), "host", "--follow-rollouts"]
        command += [f"--dir=fabric/hosts/h{index}", f"--site=site-{host.site}"]
        command += [f"--advertise={host.address}:{PORT}", f"--seed={self.seeds}"]
        command += [f"--http={host.address}:{HTTP_PORT}", "--records=records"]
        command += ["--", "--cache-mib=16", "--memory-mib=512"]
        with (self.home / f"host-{index}.log").open("a") as log:
            self.processes[index] = subprocess.Popen(
                command, cwd=self.home, env=self.environment, stderr=log, start_new_session=True
            )

    def kill(self, index: int) -> None:
        """Kills a host with its peers, and waits until they are gone."""
        process = self.processes.pop(index)
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        time.sleep(0.5)

    def end(self) -> None:
        for process in self.processes.values():
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

    def run(self, *words: str) -> Any:
        """What a command prints, however it ends."""
        command = [str(self.program), *words, "--json"]
        reach = {"SELVEDGE_CLIENT": "fabric/admin.toml", "SELVEDGE_SEEDS": self.seeds}
        ended = subprocess.run(command, cwd=self.home, env=reach, capture_output=True, check=False)
        return json.loads(ended.stdout)

    def kill_owner(self, role: str) -> int:
        """Kills the host of the role's owner, and gives its number."""
        peer = int(self.run("explain", role)["owner"].removeprefix("peer-"))
        index = next(n for n, it in enumerate(self.hosts) if peer in it.peers)
        self.kill(index)
        return index

    def lose_power(self, site: int, lasts_s: float) -> None:
        """Its peers fall silent, and lose their boot records. Unsynced writes are kept."""
        own = [n for n, it in enumerate(self.hosts) if it.site == site]
        dark = ", ".join(self.hosts[n].address for n in own)
        rules = f"ip daddr {{ {dark} }} drop; ip saddr {{ {dark} }} drop;"
        table = (
            f"table ip dark {{ chain incoming {{ type filter hook input priority 0; {rules} }}; }}"
        )
        subprocess.run(["nft", table], check=True)
        for index in own:
            self.kill(index)
        time.sleep(lasts_s)
        subprocess.run(["nft", "delete table ip dark"], check=True)
        for index in own:
            self.start(index, REBOOTED)

    def gateways(self) -> list[str]:
        return [f"{it.address}:{HTTP_PORT + n}" for it in self.hosts for n in it.peers]

    def ask(self, on: http.client.HTTPConnection, path: str, argument: Any = None) -> Any:
        method, body = ("GET", None) if argument is None else ("POST", json.dumps(argument))
        on.request(method, path, body, {"Authorization": f"Bearer {self.token}"})
        response = on.getresponse()
        answer = json.load(response)
        if response.status != http.client.OK:
            raise OSError(f"{response.status}: {answer}")
        return answer

    @contextmanager
    def calling(self, roles: Callable[[int], str], clients: int, rest_s: float) -> Iterator[Calls]:
        """Each client keeps a connection to one gateway, and writes to `roles(its turn)`."""
        calls, is_over, gateways = Calls(), threading.Event(), self.gateways()

        def call(client: int) -> None:
            on = http.client.HTTPConnection(gateways[client * len(gateways) // clients], timeout=20)
            for turn in range(client, 1 << 60, clients):
                began = time.monotonic()
                try:
                    self.ask(on, f"/v1/roles/{roles(turn)}/record", {"file": turn % 1000})
                    calls.count += 1
                except (OSError, http.client.HTTPException) as error:
                    calls.failures.append(repr(error))
                    on.close()
                calls.slowest_s = max(calls.slowest_s, time.monotonic() - began)
                if is_over.wait(rest_s):
                    return

        threads = [threading.Thread(target=call, args=[client]) for client in range(clients)]
        for thread in threads:
            thread.start()
        try:
            yield calls
        finally:
            is_over.set()
            for thread in threads:
                thread.join()
