"""Aimed episodes for the gateway's limits, a peer's options and signals, and the tools."""

import itertools
import json
import os
import signal
import socket
import ssl
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from ..fabric import WAIVER
from ..history import SERIES
from ..processes import TIED, command
from .stage import Aimed, Stage, nothing

_MIB = 1 << 20
_APPEND = "POST /v1/roles/list/limits/append"
_SCENARIO = """
name = "tools"
duration = "6s"
fabric = { peers = 3, sites = 3, roles = 4, slots = 64 }
load = { rate = 50, preload_chunks = 20 }
"""
_FAILING = """
expect = { generation_changes = 0 }
fault = [
  { at = "1s", kind = "pause", who = "peer:0", lasts = "100ms" },
  { at = "2s", kind = "kill", who = "owner:hottest", lasts = "2s" },
]
"""
_VERDICTS = {"calm": 0, "failing": 1, "absent": 2}
# Every disk forgets, and the orders then have the fabric call acknowledged chunks absent.
_LOSING = """
fault = [
  { at = "1s", kind = "wipe", who = "peer:0", lasts = "1s" },
  { at = "1s", kind = "wipe", who = "peer:1", lasts = "1s" },
  { at = "1s", kind = "wipe", who = "peer:2", lasts = "1s" },
]
"""


def _send(on: Stage, peer: int, line: str, headers: str, body: bytes = b"") -> socket.socket:
    host = on.fabric.hosts[peer]
    link = socket.create_connection((host.front, host.http), 12)
    head = f"{line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {on.fabric.token}\r\n{headers}\r\n"
    with suppress(ConnectionError):
        link.sendall(head.encode() + body)
    return link


def _status(link: socket.socket) -> str:
    """Returns the answer's status, "closed" or "silent"."""
    with link:
        try:
            return link.recv(4096)[9:12].decode() or "closed"
        except ConnectionError:
            return "closed"
        except TimeoutError:
            return "silent"


def _limits(on: Stage) -> None:
    """Each limit of one gateway is passed. It must answer as the manual says, and serve on."""
    [peer] = on.some(1)
    host, value = on.fabric.hosts[peer], b'{"value": 1}'
    short = f"Content-Length: {len(value)}\r\n"
    chunked = b"%x\r\n%b\r\n0\r\n\r\n" % (4 * _MIB + 1, bytes(4 * _MIB + 1))
    for line, headers, body, due in [
        ("POST /v1/chunks", f"Content-Length: {4 * _MIB}\r\n", bytes(4 * _MIB), "201"),
        ("POST /v1/chunks", f"Content-Length: {4 * _MIB + 1}\r\n", b"", "413"),
        ("POST /v1/chunks", "Transfer-Encoding: chunked\r\n", chunked, "413"),
        ("POST /v1/chunks", "Transfer-Encoding: gzip, chunked\r\n", b"0\r\n\r\n", "501"),
        (_APPEND, f"Content-Length: {_MIB}\r\n", value.ljust(_MIB), "200"),
        (_APPEND, f"Content-Length: {_MIB + 1}\r\n", b"", "413"),
        (_APPEND, f"{short}Idempotency-Key: {'k' * 255}\r\n", value, "200"),
        (_APPEND, f"{short}Idempotency-Key: {'k' * 256}\r\n", value, "400"),
        (_APPEND, f"{short}Idempotency-Key: {SERIES}a:{2**32 - 1}\r\n", value, "200"),
        (_APPEND, f"{short}Idempotency-Key: {SERIES}a:{2**32}\r\n", value, "400"),
        (f"POST /v1/roles/list/{'n' * 256}/append", short, value, "200"),
        (f"POST /v1/roles/list/{'n' * 257}/append", short, value, "400"),
        ("GET /v1/status", f"Padding: {'p' * 31_000}\r\n", b"", "200"),
        ("GET /v1/status", f"Padding: {'p' * 33_000}\r\n", b"", "431"),
    ]:
        got = _status(_send(on, peer, line, headers, body))
        on.expect(got == due, f"{line[:40]} with {headers[:70]!r} got {got}, not {due}")

    def expect_serves(beside: str) -> None:
        headers, body = f"Content-Length: {_MIB}\r\n", on.rng.randbytes(_MIB)
        got = _status(_send(on, peer, "POST /v1/chunks", headers, body))
        on.expect(got == "201", f"beside {beside}, a write got {got}")

    with ExitStack() as links:
        before, headers = on.fabric.memory(peer), f"Content-Length: {4 * _MIB}\r\n"
        for n in range(240):
            links.enter_context(_send(on, peer, "POST /v1/chunks", headers, bytes(3 * _MIB)))
            time.sleep(2.5 * (n % 60 == 59))
        grown = (on.fabric.memory(peer) - before) // _MIB
        on.fabric.note(f"720 MiB of stalled uploads took {grown} MiB")
        on.expect(grown < 2 * 256, f"720 MiB of stalled uploads took {grown} MiB")
        expect_serves("stalled uploads")
    with ExitStack() as links:
        address = host.front, host.http
        idle = [links.enter_context(socket.create_connection(address, 12)) for _ in range(4300)]
        expect_serves("idle connections")
        on.expect(_status(idle[0]) == "closed", "the oldest of 4,300 idle connections is open")

    headless = socket.create_connection(address, 2)
    headless.sendall(b"GET /v1/status HTTP/1.1\r\n")
    bodiless = _send(on, peer, _APPEND, short, value[:5])
    on.sleep(121, 121)
    ends = _status(headless), _status(bodiless)
    on.expect(set(ends) <= {"closed", "408"}, f"after 120 s, half a head and a body got {ends}")


def _options(on: Stage) -> None:
    """Bad options, a certificate's renewal, and the exit code of each way to end.

    This goes before the load, whose clients speak no HTTPS.
    """
    peer, leaver, removed = on.rng.sample(on.peers, 3)
    host = on.fabric.hosts[peer]
    on.probes.recover()

    def expect_exit(ending: int, due: int, why: str) -> None:
        code = on.fabric.await_exit(ending, 60)
        on.expect(code == due, f"{why}, the exit code was {code}, not {due}")

    def shown() -> bytes | None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with (
            suppress(OSError),
            socket.create_connection((host.front, host.http), 5) as link,
            context.wrap_socket(link) as secured,
        ):
            return secured.getpeercert(binary_form=True)
        return None

    with tempfile.TemporaryDirectory() as folder:
        config, cert, key = (Path(folder, name) for name in ("peer.toml", "cert.pem", "key.pem"))

        def renew() -> bytes:
            curve = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
            files = ["-keyout", str(key), "-out", str(cert)]
            command("openssl", "req", "-x509", "-subj", "/CN=peer", *curve, *files)
            return ssl.PEM_cert_to_DER_cert(cert.read_text())

        on.fabric.stop(peer)
        config.write_text("cache-mb = 1\n")
        for option in ("--cache-mb=1", f"--config={config}"):
            on.fabric.options = {peer: option}
            on.fabric.start(peer)
            expect_exit(peer, 2, f"with the mistyped {option}")
        on.fabric.options, on.fabric.waiver = {}, []
        on.fabric.start(peer)
        expect_exit(peer, 2, "with plain HTTP beyond loopback")

        first = renew()
        config.write_text('https-cert = "cert.pem"\nhttps-key = "key.pem"\n')
        on.fabric.options = {peer: f"--config={config}"}
        on.fabric.start(peer)
        on.expect_within(10, "the first certificate was shown", lambda: shown() == first)
        second, matching = renew(), key.read_text()
        on.fabric.send(peer, signal.SIGHUP)
        on.expect_within(5, "the renewed certificate was shown", lambda: shown() == second)
        renew()
        for file, text in [(key, matching), (cert, cert.read_text()[:200]), (cert, "")]:
            file.write_text(text)
            on.fabric.send(peer, signal.SIGHUP)
            on.sleep(1, 1)
            on.expect(shown() == second, f"a bad {file.name} cost the old certificate")
    on.fabric.stop(peer)
    on.fabric.options, on.fabric.waiver = {}, WAIVER
    on.fabric.start(peer)
    on.probes.recover()

    on.fabric.send(leaver, signal.SIGUSR2)
    expect_exit(leaver, 0, "after SIGUSR2")
    on.see_off(leaver, dead=True)
    on.insist(peer, removed, "remove")
    expect_exit(removed, 3, "after `remove`")
    on.see_off(removed, dead=True)


def _children(folder: Path) -> dict[int, bytes]:
    """Returns the processes whose command line names a path in this folder, with that line."""
    found = {}
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if bytes(folder) in (line := file.read_bytes()):
                found[int(file.parent.name)] = line
    return found


def _tools(on: Stage) -> None:
    """`run` and `sim` exit as their verdicts say, a failure replays, and `run` leaves nothing."""
    # This is the checker's own network namespace.
    command("ip", "link", "set", "lo", "up")
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder, "scratch")
        scratch.mkdir()
        for name, text in {"calm": "", "failing": _FAILING, "losing": _LOSING}.items():
            Path(folder, name).write_text(_SCENARIO + text)

        def begin(*words: str) -> subprocess.Popen[bytes]:
            return subprocess.Popen(
                [*TIED, on.fabric.binary, *words, "--json"],
                cwd=folder,
                env=os.environ | {"TMPDIR": str(scratch)},
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
            )

        def verdict(tool: subprocess.Popen[bytes], due: int) -> dict[str, Any]:
            report = dict(json.loads(tool.communicate()[0] or "{}"))
            is_right = tool.returncode == due and report.get("ok", False) == (due == 0)
            on.expect(is_right, f"{tool.args!r} exited with {tool.returncode}: {str(report)[:300]}")
            return report

        def broken(report: dict[str, Any]) -> set[str]:
            return {it["promise"] for it in report.get("violations", [])}

        def begin_peers() -> subprocess.Popen[bytes]:
            tool = begin("run", "calm")
            on.until("`run` had started its peers", lambda: len(_children(scratch)) >= 3)
            on.sleep(3, 3)
            return tool

        def expect_nothing_left(after: str) -> None:
            what = f"after {after}, `run` had left nothing"
            on.expect_within(5, what, lambda: not _children(scratch) and not any(scratch.iterdir()))

        for tool, (name, due) in itertools.product(("sim", "run"), _VERDICTS.items()):
            verdict(begin(tool, name), due)
        expect_nothing_left("its end")
        verdict(begin("sim", "losing"), 1)
        verdict(begin("sim", "failing", "--check-determinism"), 1)
        first = verdict(begin("sim", "failing", "--threads=1", "--shrink=small"), 1)
        again = verdict(begin("sim", "failing", "--threads=3"), 1)
        on.expect(first["trace_hash"] == again["trace_hash"], "a failure did not replay")
        small = broken(verdict(begin("sim", "small"), 1))
        on.expect(small == broken(first), f"{broken(first)} shrank to {small}")

        run = begin_peers()
        peers = [pid for pid, line in _children(scratch).items() if b"\0peer\0" in line]
        os.kill(peers[0], signal.SIGKILL)
        on.expect("no_crash" in broken(verdict(run, 1)), "`run` missed a peer's crash")
        for ending in (signal.SIGINT, signal.SIGTERM, signal.SIGKILL):
            with begin_peers() as run:
                run.send_signal(ending)
            on.expect(run.returncode != 0, f"`run` exited with 0 after {ending.name}")
            expect_nothing_left(ending.name)


AIMED: dict[str, Aimed] = {
    "limits": Aimed(_limits, peers=3, slots=64),
    "options": Aimed(nothing, peers=5, slots=64, prelude=_options),
    "tools": Aimed(nothing, peers=3, slots=64, prelude=_tools),
}
