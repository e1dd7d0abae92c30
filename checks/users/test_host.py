"""What a peer's host may do to it: signals, a renewed certificate, and unusual folders."""

import os
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from checks.outside.network import loopback

from .conftest import LIMIT_S, PROGRAM, needs_root


def eventually(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + LIMIT_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class Founder:
    """The only peer of a new fabric."""

    def __init__(self, home: Path) -> None:
        [self.host] = loopback(1)
        address = f"{self.host.address}:{self.host.port}"
        init = [PROGRAM, "init", f"--dir={home}/f", "--slots=64", f"--host=a,one,{address}"]
        subprocess.run(init, check=True)
        self.folder, self.log = home / "f/hosts/a", home / "log"
        (self.folder / "data/a-0").mkdir(parents=True)
        shared = ["--site=one", f"--advertise={address}", f"--seed={address}"]
        shared += [f"--http={self.host.address}:{self.host.http}"]
        self.as_host = ["host", f"--dir={self.folder}", *shared]
        credentials = f"--credentials={self.folder}/credentials/a-0.toml"
        self.as_peer = ["peer", credentials, f"--listen={address}", *shared]

    @contextmanager
    def running(self, *words: str | Path) -> Iterator[subprocess.Popen[bytes]]:
        with self.log.open("wb") as log, subprocess.Popen(words, stderr=log) as process:
            try:
                eventually(lambda: self.said("started") or process.poll() is not None)
                assert process.poll() is None, self.log.read_text()
                yield process
            finally:
                process.terminate()

    def said(self, text: str) -> bool:
        return text in self.log.read_text()


def test_sighup_renews_the_certificate_and_a_bad_one_changes_nothing(tmp_path: Path) -> None:
    peer, certificate, key = Founder(tmp_path), tmp_path / "cert.pem", tmp_path / "key.pem"

    def issue() -> str:
        words = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=a"
        subprocess.run([*words.split(), "-out", certificate, "-keyout", key], check=True)
        return certificate.read_text()

    def served() -> str:
        with suppress(OSError):
            return ssl.get_server_certificate((peer.host.address, peer.host.http))
        return ""

    first, options = issue(), [f"--https-cert={certificate}", f"--https-key={key}"]
    with peer.running(PROGRAM, *peer.as_host, "--", *options) as host:
        assert served() == first
        second = issue()
        host.send_signal(signal.SIGHUP)
        eventually(lambda: served() == second)
        certificate.write_text(first)
        host.send_signal(signal.SIGHUP)
        eventually(lambda: peer.said("keeping the old HTTPS certificate"))
        assert served() == second
    assert host.returncode == 0


@needs_root
def test_a_founder_starts_under_a_parent_that_it_may_not_read() -> None:
    with tempfile.TemporaryDirectory() as home:
        peer, program = Founder(Path(home)), shutil.copy(PROGRAM, home)
        subprocess.run(["chown", "-R", "65534", home], check=True)
        os.chown(peer.folder / "data", 0, 0)
        (peer.folder / "data").chmod(0o711)
        nobody = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
        with peer.running(*nobody, program, *peer.as_peer, f"--dir={peer.folder}/data/a-0"):
            pass


@needs_root
@pytest.mark.parametrize("within", ["", "data"])
def test_a_peer_refuses_to_start_without_its_volume(tmp_path: Path, within: str) -> None:
    peer, point = Founder(tmp_path), tmp_path / "volume"
    point.mkdir()
    words = [PROGRAM, *peer.as_peer, f"--dir={point / within}"]
    script = f'mount -t tmpfs disk {point} && cp -rT "$0" {point / within} && exec "$@"'
    with peer.running("unshare", "--mount", "sh", "-c", script, peer.folder / "data/a-0", *words):
        pass
    ended = subprocess.run(words, capture_output=True, text=True, check=False, timeout=LIMIT_S)
    assert f"the volume at {point} is not mounted" in ended.stderr
    assert not list(point.iterdir())
