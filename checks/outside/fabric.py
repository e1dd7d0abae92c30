"""The peers' processes and data folders."""

import hashlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

from .disks import Disk
from .history import Effect, History
from .network import Host
from .processes import TIED, SetupError, command, confine, thread_of

STOP_LIMIT_S = 30
# Short enough for one episode to outlast, and longer than the others' faults.
GRACE_S = 25
WAIVER = ["--allow-plain-http"]
_LISTS, _COURIERS = 16, 4
# The exit code of a peer that finds that it was removed.
_REMOVED = 3


@dataclass
class _Identity:
    """Who runs on a host."""

    name: str
    site: int
    credentials: Path
    data: Path


@dataclass
class Founding:
    """What is fixed when a fabric is founded."""

    slots: int = 65536
    grace_s: int = GRACE_S
    # An older program that founds the fabric, and that every peer runs at first.
    program: Path | None = None
    # How many of the hosts, besides the spare one, have no peer at first.
    joiners: int = 0


def _sync(folder: Path) -> None:
    """Keeps a later power loss from taking files that the checker itself has just copied."""
    command("sync", *map(str, folder.iterdir()), str(folder), str(folder.parent))


class Fabric:
    """A fabric that is founded as docs/deploy.md says. Every action goes into the history's log.

    A peer goes by the number of its host. One host is always spare, for a joiner or a twin.
    """

    def __init__(
        self,
        binary: Path,
        folder: Path,
        hosts: list[Host],
        disks: list[Disk],
        history: History,
        founding: Founding,
        *,
        couriers: bool,
    ) -> None:
        self.hosts, self._disks = hosts, disks
        # Other threads read this list, so it is replaced and never changed.
        self.peers = list(range(len(hosts) - 1 - founding.joiners))
        count = len(self.peers)
        self.roles = [f"list/{n}" for n in range(_LISTS)]
        self.couriers = [f"courier/{n}" for n in range(_COURIERS * couriers)]
        # Sites are of equal size where possible, and there are enough to spread every slot.
        self.sites = len(hosts) if count < 9 else 3 if count == 9 else 5
        self.binary, self._folder, self._history = binary, folder, history
        self._running: dict[int, subprocess.Popen[bytes]] = {}
        # One more option for each start of these peers.
        self.options: dict[int, str] = {}
        self.waiver = WAIVER
        # When each gateway's last famine ended, or infinity while it lasts.
        self.fed: dict[int, float] = {}
        self.founding = founding
        # The peers that run another program than the one under test.
        self.programs = dict.fromkeys(self.peers, founding.program) if founding.program else {}
        self._joiners = 0
        founders = [
            f"--host=p{n},site{n % self.sites},{host.address}:{host.port}"
            for n, host in enumerate(hosts[:count])
        ]
        options = [f"--dir={folder / 'fabric'}", f"--roles={_LISTS}"]
        options += [f"--grace={founding.grace_s}s", f"--slots={founding.slots}"]
        options += [f"--roles=courier={_COURIERS}"] * couriers
        command(str(founding.program or binary), "init", *options, *founders)
        self._identities = {n: self._identity(f"p{n}", n) for n in self.peers}
        self._is_founded = not (folder / "fabric/founding.plan").exists()
        # An earlier release's `init` founds the fabric by itself, in folders that it makes.
        for n, founder in self._identities.items() if self._is_founded else ():
            shutil.move(folder / f"fabric/hosts/p{n}/data/{founder.name}", founder.data)
        self.admin_file = folder / "fabric/admin.toml"
        self.take_token()

    def take_token(self) -> None:
        """Has every client use the authority's newest token."""
        self.token: str = tomllib.loads(self.admin_file.read_text())["token"]

    def authority(self, *words: str) -> None:
        """Runs one of the operator's commands that need the authority's folder."""
        self.note(" ".join(words))
        command(str(self.binary), *words, f"--dir={self._folder / 'fabric'}")

    def name(self, peer: int) -> str:
        """Returns the peer's name in the fabric."""
        return self._identities[peer].name

    def number(self, name: str) -> int:
        """Reverses `name`."""
        return {self.name(peer): peer for peer in self.peers}[name]

    def site(self, peer: int) -> list[int]:
        """Returns the peers of this one's site."""
        return [p for p in self.peers if self._identities[p].site == self._identities[peer].site]

    def spare(self) -> int:
        """Returns the host on which no peer runs."""
        return next(n for n in range(len(self.hosts)) if n not in self.peers)

    def disk(self, peer: int) -> Disk:
        """Returns the file system that has the peer's folder."""
        return self._disks[peer]

    def note(self, text: str) -> None:
        """Logs with the monotonic time of the history, and the wall time of the peers' logs."""
        wall = time.strftime("%H:%M:%S", time.gmtime())
        self._history.log.append(f"{time.monotonic():.3f} {wall} {text}")

    def start(self, *peers: int, under: Sequence[str] = ()) -> None:
        """Starts peers that are not running. The first call founds the fabric."""
        self.note(f"start {peers}")
        # Couriers panic on purpose, and a backtrace would hold up the event loop.
        environment = os.environ | {"RUST_BACKTRACE": "0"}
        environment["COURIERS_LEDGER"] = str(self._folder / "ledger")
        environment["COURIERS_ORIGINS"] = "1"
        for peer in peers:
            host, identity = self.hosts[peer], self._identities[peer]
            program = self.programs.get(peer, self.binary)
            words = [
                f"--credentials={identity.credentials}",
                f"--dir={identity.data}",
                f"--site=site{identity.site}",
                f"--listen={'0.0.0.0' if host.enter else host.address}:{host.port}",
                f"--advertise={host.dns_name or host.address}:{host.port}",
                f"--http={host.front}:{host.http}",
                *self.waiver,
                *filter(None, [self.options.get(peer)]),
                *(f"--seed={seed.address}:{seed.port}" for seed in self.hosts[:5]),
            ]
            with self._log(peer).open("ab") as log:
                self._running[peer] = subprocess.Popen(
                    [*host.enter, *TIED, *under, program, "peer", *words],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=environment,
                    start_new_session=True,
                )
        if not self._is_founded:
            self._is_founded = True
            self.authority("found")

    def start_hindered(
        self, peer: int, calls: str, how: str, kinds: Sequence[str] = ("roles", "chunks")
    ) -> None:
        """Has strace fail or delay these calls on the files of these kinds that it finds."""
        self.note(f"{calls} of {peer}: {how}")
        files = [file for kind in kinds for file in self._data(peer).glob(f"{kind}-*")]
        words = ["-D", "-f", "-qq", "-o/dev/null", f"--trace={calls}", f"--inject={calls}:{how}"]
        self.start(peer, under=["strace", *words, *(f"-P{file}" for file in files)])

    def join(self) -> int:
        """Starts a peer with a new name on the spare host."""
        self._joiners += 1
        host = f"j{self._joiners}"
        self.authority("issue", f"--host={host}")
        return self._start_spare(self._identity(host, self.spare()))

    def join_machine(self, count: int, option: str) -> list[int]:
        """Starts peers that were issued for one machine, in one new site."""
        self.authority("issue", "--host=machine", f"--peers={count}")
        site, joiners = self.spare(), []
        for n in range(count):
            self.options[self.spare()] = option
            identity = replace(self._identity("machine", self.spare(), n), site=site)
            joiners.append(self._start_spare(identity))
        return joiners

    def start_twin(self, peer: int, *, empty: bool) -> int:
        """Starts a paused peer again on the spare host, with an empty folder or a copy."""
        first = self._identities[peer]
        data = self._home(self.spare()) / first.name
        if not empty:
            shutil.copytree(first.data, data)
            _sync(data)
        return self._start_spare(_Identity(first.name, first.site, first.credentials, data))

    def start_ghost(self, peer: int) -> None:
        """Starts a removed peer that has ended again, from the last copy of its folder."""
        self._running.pop(peer).wait()
        self.roll_back(peer)
        self.start(peer)

    def forget(self, peer: int) -> None:
        """Makes the host of a peer that has ended for good the spare one."""
        process = self._running.pop(peer, None)
        code = process.wait() if process else None
        self.note(f"forget {peer}, which ended with {code}")
        if code not in (None, 0, 1, _REMOVED):
            self._history.crashes.append(f"peer {peer} exited with {code}")
        self.peers = [other for other in self.peers if other != peer]
        shutil.rmtree(self._data(peer))

    def kill(self, *peers: int) -> None:
        """Sends SIGKILL to them all, and then waits for them."""
        self._end(peers, signal.SIGKILL, -signal.SIGKILL)

    def erase_boot_record(self, peer: int) -> None:
        """Takes from an ended peer what it kept in its machine's memory."""
        folder = self._data(peer).stat()
        name = f"selvedge-{os.geteuid()}/{folder.st_dev}-{folder.st_ino}"
        (Path("/dev/shm") / name).unlink(missing_ok=True)

    def stop(self, *peers: int) -> None:
        """Stops them in order."""
        self._end(peers, signal.SIGTERM, 0)

    def begin_stop(self, peer: int) -> None:
        """Sends SIGTERM, and does not wait. `end_stop` must follow."""
        self._signal((peer,), signal.SIGTERM)

    def end_stop(self, peer: int, *, kill: bool = False) -> None:
        """Waits for a stop that has begun, or cuts it short if it is still going on."""
        if kill:
            self._end((peer,), signal.SIGKILL, 0, -signal.SIGKILL)
        else:
            self._end((peer,), signal.SIGCONT, 0)

    def send(self, peer: int, what: signal.Signals) -> None:
        """Sends a signal that has no method of its own."""
        self._signal((peer,), what)

    def memory(self, peer: int) -> int:
        """Returns a running peer's resident bytes."""
        pages = Path(f"/proc/{self._running[peer].pid}/statm").read_text().split()[1]
        return int(pages) * os.sysconf("SC_PAGE_SIZE")

    def pause(self, *peers: int) -> None:
        """Sends SIGSTOP."""
        self._signal(peers, signal.SIGSTOP)

    def resume(self, *peers: int) -> None:
        """Sends SIGCONT."""
        self._signal(peers, signal.SIGCONT)

    @contextmanager
    def starve(self, *peers: int, nice: int = 19) -> Iterator[None]:
        """Leaves them the scraps of one busy core: each gets about 1.5%, or 3% at `nice` 15."""
        self.note(f"starve {peers} at nice {nice}")
        cores = os.sched_getaffinity(0)
        core = {random.SystemRandom().choice(sorted(cores))}
        spin = [*TIED, "sh", "-c", "while :; do :; done"]
        with subprocess.Popen(spin, start_new_session=True) as hog:
            try:
                os.sched_setaffinity(hog.pid, core)
                for peer in peers:
                    confine(self._running[peer].pid, core, nice)
                yield
            finally:
                hog.kill()
        self.note(f"feed {peers}")
        try:
            for peer in peers:
                confine(self._running[peer].pid, cores, os.nice(0))
        except PermissionError:
            # Only root may raise a priority.
            self.kill(*peers)
            self.start(*peers)

    @contextmanager
    def tampering(
        self, peers: list[int], how: str, calls: str = "fdatasync,fsync", thread: str = ""
    ) -> Iterator[None]:
        """Has strace fail or delay these peers' calls, or one thread's, as `--inject` says."""
        self.note(f"{calls} of {peers}: {how}")
        words = ["-qq", "-o/dev/null", f"--trace={calls}", f"--inject={calls}:{how}"]
        pids = [self._running[peer].pid for peer in peers]
        words += [f"-p{thread_of(pid, thread) if thread else pid}" for pid in pids]
        words += [] if thread else ["-f"]
        with subprocess.Popen([*TIED, "strace", *words], start_new_session=True) as strace:
            try:
                yield
                if strace.poll() is not None and not self.exited():
                    raise SetupError("strace could not follow the peers")
            finally:
                strace.terminate()

    def wipe(self, peer: int) -> None:
        """Empties the folder of a peer that is not running."""
        self.note(f"wipe {peer}")
        shutil.rmtree(self._data(peer))
        self._data(peer).mkdir()

    @contextmanager
    def on_empty_folder(self, peer: int) -> Iterator[None]:
        """Has an ended peer's next starts find an empty folder, and leaves its own unharmed."""
        self.note(f"hide the folder of {peer}")
        hidden = self._data(peer).rename(self._data(peer).with_name("hidden"))
        self._data(peer).mkdir()
        yield
        self.note(f"give {peer} its folder back")
        shutil.rmtree(self._data(peer))
        hidden.rename(self._data(peer))

    def files(self, peer: int, pattern: str = "*") -> list[Path]:
        """Lists a peer's folder."""
        return sorted(self._data(peer).glob(pattern))

    def digests(self, peer: int) -> dict[str, str]:
        """Returns the SHA-256 of each of an ended peer's files, but for the cache's."""
        kept = [file for file in self.files(peer) if not file.name.startswith("cache-")]
        return {file.name: hashlib.sha256(file.read_bytes()).hexdigest() for file in kept}

    def await_exit(self, peer: int, seconds: float) -> int | None:
        """Returns the code of a peer that may end by itself. One that runs on is killed."""
        try:
            code = self._running[peer].wait(seconds)
        except subprocess.TimeoutExpired:
            self.kill(peer)
            return None
        self.note(f"{peer} ended with {code}")
        del self._running[peer]
        return code

    def run(
        self, peer: int, *words: str, client: Path | None = None, seconds: float | None = None
    ) -> subprocess.CompletedProcess[bytes]:
        """Runs a command as an admin on a peer's host, with that peer as its seed."""
        host = self.hosts[peer]
        fabric = [f"--client={client or self.admin_file}", f"--seed={host.address}:{host.port}"]
        line = [*host.enter, *TIED, str(self.binary), *words, *fabric]
        return subprocess.run(line, capture_output=True, check=False, timeout=seconds)

    def copy_disk(self, peer: int) -> None:
        """Keeps a copy of a peer's folder, which is of no one moment if the peer is running."""
        self.note(f"copy the disk of {peer}")
        old = self._old(peer)
        shutil.rmtree(old, ignore_errors=True)
        old.mkdir(parents=True)
        for file in self._data(peer).iterdir():
            with suppress(FileNotFoundError):
                shutil.copy(file, old)

    def has(self, peer: int, *bodies: bytes) -> bool:
        """Says whether any file in a peer's folder has one of these."""
        for file in self._data(peer).iterdir():
            with suppress(FileNotFoundError):
                data = file.read_bytes()
                if any(body in data for body in bodies):
                    return True
        return False

    def bytes_used(self, peer: int) -> int:
        """Returns the length of a peer's files at one moment."""
        process = self._running[peer]
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        used = sum(file.stat().st_size for file in self._data(peer).iterdir())
        process.send_signal(signal.SIGCONT)
        return used

    def roll_back(self, peer: int, source: int | None = None, *, sync: bool = True) -> None:
        """Puts its last copy, or that of `source`, in place of an ended peer's folder."""
        self.note(f"roll back {peer}")
        # The folder itself stays, so that its boot record is found.
        for file in self._data(peer).iterdir():
            file.unlink()
        old = self._old(peer if source is None else source)
        shutil.copytree(old, self._data(peer), dirs_exist_ok=True)
        if sync:
            _sync(self._data(peer))

    def halt_for_backup(self, seed: int) -> None:
        """Halts all peers, so that their folders are one backup until they start again."""
        self.note("halt for a backup")
        done = self.run(seed, "backup")
        if done.returncode:
            raise RuntimeError(f"`backup` said {done.stderr!r}")

    def mark_restored(self, peer: int) -> None:
        """Takes the step of docs/backup.md that comes before a restored peer starts."""
        self.erase_boot_record(peer)
        command(str(self.binary), "restore", f"--dir={self._data(peer)}")

    def take_effects(self) -> list[Effect]:
        """Returns what has reached the outside resource, and empties its ledger."""
        ledger = self._folder / "ledger"
        lines = ledger.read_text().splitlines() if ledger.exists() else []
        ledger.unlink(missing_ok=True)
        return [Effect(*json.loads(line)) for line in lines]

    def rot(self, peer: int, rng: random.Random) -> None:
        """Flips bits in some kinds of a peer's files, half of them near a file's end."""
        patterns = rng.sample(["roles-*", "views-*", "chunks-*"], rng.randint(1, 3))
        for file in sorted(file for p in patterns for file in self._data(peer).glob(p)):
            with suppress(FileNotFoundError), file.open("r+b", buffering=0) as disk:
                size = file.stat().st_size
                flips = rng.choice([0, 1, 1, 200 if file.suffix == ".seg" else 5]) if size else 0
                for _ in range(flips):
                    at = rng.randrange(rng.choice([0, max(0, size - 400)]), size)
                    disk.seek(at)
                    byte = disk.read(1)[0] ^ 1 << rng.randrange(8)
                    disk.seek(at)
                    disk.write(bytes([byte]))
                if flips:
                    self.note(f"rot {flips} bits of {peer}'s {file.name}, the last at {at}/{size}")

    def spoil(self, peer: int, body: bytes) -> bool:
        """Changes four bytes of each copy of this body that a peer holds. Says if there was one."""
        found = False
        for file in self.files(peer, "chunks-*.seg"):
            with suppress(FileNotFoundError), file.open("r+b", buffering=0) as disk:
                for copy in re.finditer(re.escape(body[:64]), disk.read()):
                    self.note(f"spoil {peer}'s {file.name} at {copy.end()}")
                    os.pwrite(disk.fileno(), bytes(~it & 255 for it in body[64:68]), copy.end())
                    os.fsync(disk.fileno())
                    found = True
        return found

    def damage_cache(self, peer: int, rng: random.Random) -> None:
        """Deletes each of a peer's cache files, cuts it short, or scribbles on it."""
        self.note(f"damage the cache of {peer}")
        for file in sorted(self._data(peer).glob("cache-*")):
            with suppress(FileNotFoundError), file.open("r+b", buffering=0) as disk:
                size, draw = file.stat().st_size, rng.random()
                if draw < 0.1:
                    file.unlink()
                elif draw < 0.2:
                    disk.truncate(size // 2)
                else:
                    for at in range(max(0, size - (1 << 20)), size, 97):
                        os.pwrite(disk.fileno(), b"?", at)

    def starts(self, peer: int) -> int:
        """Counts a peer's starts, also those that it made by itself."""
        return self._log(peer).read_text().count(": started ")

    def exited(self) -> list[int]:
        """Returns the peers that should be running and are not."""
        return [peer for peer, process in self._running.items() if process.poll() is not None]

    def close(self) -> None:
        """Ends every peer, and adds what reached the outside resource to the history."""
        self.kill(*self._running)
        self._history.effects += self.take_effects()

    def _signal(self, peers: tuple[int, ...], what: signal.Signals) -> None:
        self.note(f"{what.name} {peers}")
        for peer in peers:
            self._running[peer].send_signal(what)

    def _end(self, peers: tuple[int, ...], what: signal.Signals, *expected: int) -> None:
        self._signal(peers, what)
        for peer in peers:
            process = self._running[peer]
            try:
                code = process.wait(STOP_LIMIT_S)
                if code not in expected:
                    self._history.crashes.append(f"peer {peer} exited with {code}")
            except subprocess.TimeoutExpired:
                self._history.crashes.append(f"peer {peer} ran on long after {what.name}")
                process.kill()
                process.wait()
            del self._running[peer]

    def _identity(self, host: str, peer: int, number: int = 0) -> _Identity:
        name = f"{host}-{number}"
        credentials = self._folder / f"fabric/hosts/{host}/credentials/{name}.toml"
        return _Identity(name, peer % self.sites, credentials, self._home(peer) / name)

    def _home(self, peer: int) -> Path:
        home = self._disks[peer].path if self._disks else self._folder / "disks" / str(peer)
        home.mkdir(parents=True, exist_ok=True)
        return home

    def _start_spare(self, identity: _Identity) -> int:
        spare = self.spare()
        self._identities[spare] = identity
        self.peers = [*self.peers, spare]
        self.start(spare)
        return spare

    def _old(self, peer: int) -> Path:
        return self._folder / "old" / self.name(peer)

    def _log(self, peer: int) -> Path:
        return self._folder / f"{self.name(peer)}.log"

    def _data(self, peer: int) -> Path:
        return self._identities[peer].data
