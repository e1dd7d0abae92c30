"""The peers' processes and data folders."""

import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path

from .history import History
from .network import Host
from .processes import TIED, command

STOP_LIMIT_S = 30
# Short enough for one episode to outlast, and longer than the others' faults.
GRACE_S = 25


class Fabric:
    """A fabric that is founded as docs/deploy.md says. Every action goes into the history's log."""

    def __init__(
        self, binary: Path, folder: Path, hosts: list[Host], lists: int, history: History
    ) -> None:
        self.hosts = hosts
        self.peers = list(range(len(hosts)))
        self.roles = [f"list/{n}" for n in range(lists)]
        # Sites are of equal size where possible, and there are enough to spread every slot.
        self.sites = len(hosts) if len(hosts) < 9 else 3 if len(hosts) == 9 else 5
        self._binary, self._folder, self._history = binary, folder, history
        self._running: dict[int, subprocess.Popen[bytes]] = {}
        founders = [
            f"--host=p{n},site{n % self.sites},{host.address}:{host.port}"
            for n, host in enumerate(hosts)
        ]
        options = [f"--dir={folder / 'fabric'}", f"--roles={lists}", f"--grace={GRACE_S}s"]
        command(str(binary), "init", *options, *founders)
        self.token: str = tomllib.loads((folder / "fabric/admin.toml").read_text())["token"]

    @staticmethod
    def name(peer: int) -> str:
        """Returns the peer's name in the fabric."""
        return f"p{peer}-0"

    def number(self, name: str) -> int:
        """Reverses `name`."""
        return [self.name(peer) for peer in self.peers].index(name)

    def note(self, text: str) -> None:
        """Logs with the monotonic time of the history, and the wall time of the peers' logs."""
        wall = time.strftime("%H:%M:%S", time.gmtime())
        self._history.log.append(f"{time.monotonic():.3f} {wall} {text}")

    def start(self, *peers: int) -> None:
        """Starts peers that are not running."""
        self.note(f"start {peers}")
        for peer in peers:
            host = self.hosts[peer]
            words = [
                f"--credentials={self._home(peer)}/credentials/{self.name(peer)}.toml",
                f"--dir={self._data(peer)}",
                f"--site=site{peer % self.sites}",
                f"--listen={host.address}:{host.port}",
                f"--http={host.address}:{host.http}",
                "--allow-plain-http",
                *(f"--seed={seed.address}:{seed.port}" for seed in self.hosts[:5]),
            ]
            with (self._folder / f"{self.name(peer)}.log").open("ab") as log:
                self._running[peer] = subprocess.Popen(
                    [*host.enter, *TIED, self._binary, "peer", *words],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def kill(self, *peers: int) -> None:
        """Sends SIGKILL to them all, and then waits for them."""
        self._end(peers, signal.SIGKILL, -signal.SIGKILL)

    def stop(self, *peers: int) -> None:
        """Stops them in order."""
        self._end(peers, signal.SIGTERM, 0)

    def pause(self, *peers: int) -> None:
        """Sends SIGSTOP."""
        self._signal(peers, signal.SIGSTOP)

    def resume(self, *peers: int) -> None:
        """Sends SIGCONT."""
        self._signal(peers, signal.SIGCONT)

    def wipe(self, peer: int) -> None:
        """Empties the folder of a peer that is not running."""
        self.note(f"wipe {peer}")
        shutil.rmtree(self._data(peer))
        self._data(peer).mkdir()

    def copy_disk(self, peer: int) -> None:
        """Keeps a copy of the folder of a peer that is not running."""
        self.note(f"copy the disk of {peer}")
        shutil.rmtree(self._home(peer) / "old", ignore_errors=True)
        shutil.copytree(self._data(peer), self._home(peer) / "old")

    def roll_back(self, peer: int) -> None:
        """Puts the last copy in place of the folder of a peer that is not running."""
        self.note(f"roll back {peer}")
        shutil.rmtree(self._data(peer))
        (self._home(peer) / "old").rename(self._data(peer))

    def exited(self) -> list[int]:
        """Returns the peers that should be running and are not."""
        return [peer for peer, process in self._running.items() if process.poll() is not None]

    def close(self) -> None:
        """Ends every peer."""
        self.kill(*self._running)

    def _signal(self, peers: tuple[int, ...], what: signal.Signals) -> None:
        self.note(f"{what.name} {peers}")
        for peer in peers:
            self._running[peer].send_signal(what)

    def _end(self, peers: tuple[int, ...], what: signal.Signals, expected: int) -> None:
        self._signal(peers, what)
        for peer in peers:
            process = self._running[peer]
            try:
                code = process.wait(STOP_LIMIT_S)
                if code != expected:
                    self._history.crashes.append(f"peer {peer} exited with {code}")
            except subprocess.TimeoutExpired:
                self._history.crashes.append(f"peer {peer} ran on long after {what.name}")
                process.kill()
                process.wait()
            del self._running[peer]

    def _home(self, peer: int) -> Path:
        return self._folder / "fabric" / "hosts" / f"p{peer}"

    def _data(self, peer: int) -> Path:
        return self._home(peer) / "data" / self.name(peer)
