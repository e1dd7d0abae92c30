"""Aimed episodes for what the manual says of requests, commands, folders and roles' values."""

import json
import re
import socket
import struct
import tempfile
from contextlib import closing, suppress
from pathlib import Path

from ..processes import command
from .stage import Aimed, Stage

_ABSENT = "ab" * 32
_ANONYMOUS = {"Authorization": ""}


def _expect_status(on: Stage, peer: int, line: str, headers: dict[str, str], due: int) -> bytes:
    method, path = line.split()
    status, _, body = on.probes.client.exchange(peer, method, path, None, headers)
    on.expect(status == due, f"{line} with {headers} got {status}, not {due}")
    if due >= 400 and method != "HEAD":
        is_error = b'"error"' in body and b'"cause"' in body
        on.expect(is_error, f"{line} got the body {body[:200]!r}")
    return body


def _requests(on: Stage) -> None:
    """Conditions, ranges and public reads, and queries of a role that was never called."""
    public, private = on.rng.sample(on.peers, 2)
    on.restart_with("--public-reads", [public])
    body = on.rng.randbytes(3 << 20)
    for kind in ("chunks", "files"):
        name = on.ask("POST", f"/v1/{kind}", body)["hash"]
        get, tag, other = f"GET /v1/{kind}/{name}", f'"{name}"', f'"{_ABSENT}"'
        for peer, line, headers, due in [
            (private, get, {"If-None-Match": tag}, 304),
            (private, get, {"If-None-Match": other}, 200),
            (private, get, {"If-Match": tag}, 200),
            (private, get, {"If-Match": other}, 412),
            (private, f"GET /v1/{kind}/{_ABSENT}", {"If-None-Match": other}, 404),
            (private, f"POST /v1/{kind}", {"If-Match": tag}, 412),
            (private, f"POST /v1/{kind}", {"Content-Encoding": "gzip"}, 415),
            (private, f"PATCH /v1/{kind}/{name}", {}, 405),
            (private, get, _ANONYMOUS, 401),
            (public, get, _ANONYMOUS, 200),
            (public, f"HEAD /v1/{kind}/{name}", _ANONYMOUS, 200),
            (public, f"POST /v1/{kind}", _ANONYMOUS, 401),
            (public, f"PUT /v1/takedowns/{kind}/{name}", _ANONYMOUS, 401),
        ]:
            _expect_status(on, peer, line, headers, due)
        head = on.probes.client.exchange(public, "GET", f"/v1/{kind}/{name}", None, _ANONYMOUS)[1]
        shown = [head.get(it) for it in ("etag", "content-type", "x-content-type-options")]
        on.expect(shown == [tag, "application/octet-stream", "nosniff"], f"{get} has {head}")
    first = on.rng.randrange(1 << 20)
    span = {"Range": f"bytes={first}-{first + (1 << 20)}"}
    part = _expect_status(on, private, get, span | {"If-Range": tag}, 206)
    on.expect(part == body[first : first + (1 << 20) + 1], f"{span} gave other bytes")
    _expect_status(on, private, get, span | {"If-Range": other}, 200)
    _expect_status(on, private, get, {"Range": f"bytes={len(body)}-"}, 416)
    for path in ("status", "health", "peers", "pins", "space", "roles", "stored-roles", "sites"):
        _expect_status(on, public, f"GET /v1/{path}", _ANONYMOUS, 401)
    head = on.probes.client.exchange(public, "GET", f"/v1/chunks/{_ABSENT}", None, _ANONYMOUS)[1]
    on.expect(head.get("cache-control") == "no-store", f"a public error has {head}")

    path = "/v1/roles/list/a-stranger"
    _, head, page = on.probes.client.exchange(private, "POST", f"{path}/read", b"{}", {})
    is_default = head.get("selvedge-generation") == "0" and b'"length":0' in page
    on.expect(is_default, f"a role that was never called reads as {page!r}, with {head}")
    _expect_status(on, private, f"POST {path}/apend", {}, 404)
    stored = on.ask("GET", "/v1/stored-roles?kind=list")
    on.expect("a-stranger" not in str(stored), "a query or a misspelt method created a role")


def _commands(on: Stage) -> None:
    """Exit codes and JSON, and one verdict in `status`, the gateway and the metrics."""
    peer, dead = on.rng.sample(on.peers, 2)
    name = on.ask("POST", "/v1/files", b"a file")["hash"]
    for words, due in [
        (["status"], 0),
        (["peers"], 0),
        (["explain", name], 0),
        (["call", "list/commanded", "append", '{"value": 1}'], 0),
        (["get", name, "-o", "/nowhere/file"], 2),
        (["explain", "list/0"], 0),
        (["call", "list/commanded", "apend"], 2),
        (["call", "list/commanded", "append", "{"], 2),
        (["drain", "nobody"], 2),
    ]:
        done = on.fabric.run(peer, *words, "--json")
        on.expect(done.returncode == due, f"{words} exited with {done.returncode}: {done.stderr!r}")
        # A command line that can't be parsed prints nothing.
        if done.stdout or not due:
            printed = json.loads(done.stdout)
            is_right = isinstance(printed, dict) and ("error" in printed) == bool(due)
            on.expect(is_right, f"{words} printed {printed}")
    code = on.fabric.run(peer, "get", _ABSENT).returncode
    on.expect(code == 1, f"`get` of an absent file exited with {code}")

    on.fabric.kill(dead)
    on.sleep(10, 10)
    health, named = on.probes.client.look(peer, "health"), on.fabric.name(dead)
    is_named = any(it["peer"] == named and it["cause"] == "down" for it in health["troubles"])
    on.expect(health["condition"] == "degraded" and is_named, f"{named} is dead, and {health}")
    status = on.fabric.run(peer, "status").stdout.decode()
    on.expect("degraded" in status and named in status, f"{named} is dead, and {status}")
    metrics = on.probes.client.ask(peer, "GET", "/metrics")[1].decode()
    for line in (r"selvedge_fabric_healthy 0", rf'selvedge_fabric_trouble_slots.*"{named}".*down'):
        on.expect(bool(re.search(f"^{line}", metrics, re.M)), f"no metric matches {line}")
    on.fabric.start(dead)


def _wrong_folder(on: Stage) -> None:
    """A peer is started on a copy of another's folder."""
    peer, other = on.rng.sample(on.peers, 2)
    on.fabric.stop(peer)
    on.snapshot(other)
    with on.fabric.on_empty_folder(peer):
        on.fabric.roll_back(peer, source=other)
        before = on.fabric.digests(peer)
        on.fabric.start(peer)
        code = on.fabric.await_exit(peer, 10)
        on.expect(code in (1, 2), f"on another peer's folder, the exit code was {code}")
        on.expect(on.fabric.digests(peer) == before, "a peer changed another's folder")
    on.fabric.start(peer)


def _strangers(on: Stage) -> None:
    """Noise, silence and another fabric's credentials are turned away, and nobody notices."""
    [peer] = on.some(1)
    host = on.fabric.hosts[peer]
    with on.unnoticed("strangers", on.peers), tempfile.TemporaryDirectory() as folder:
        for sent in (on.rng.randbytes(5000), b"\x16\x03\x01\xff\xff", b""):
            with closing(socket.create_connection((host.address, host.port), 12)) as link:
                try:
                    with suppress(ConnectionError):
                        link.sendall(sent)
                        while link.recv(4096):
                            pass
                except TimeoutError:
                    on.expect(False, f"a link that sent {sent[:8]!r} was open after 12 s")
        alien = Path(folder, "alien")
        founder = f"--host=p{peer},site,{host.address}:{host.port}"
        command(str(on.fabric.binary), "init", f"--dir={alien}", founder)
        code = on.fabric.run(peer, "status", client=alien / "admin.toml").returncode
        on.expect(code in (1, 2), f"with another fabric's credentials, `status` gave {code}")
        secrets = [*alien.glob("*.toml"), *alien.glob("hosts/*/credentials/*.toml")]
        modes = {file.name: oct(file.stat().st_mode & 0o777) for file in secrets}
        on.expect(set(modes.values()) == {"0o600"}, f"the secrets have the modes {modes}")


def _shares(on: Stage) -> None:
    """Among three equal sites, every slot is at all three, and no peer has much over its share."""
    share = 3 * on.fabric.founding.slots / len(on.peers)
    for peer in on.peers:
        slots = on.probes.client.look(peer, "status")["slots"]["trusted"]
        on.expect(slots <= 1.1 * share, f"peer {peer} has {slots} slots, for a share of {share}")
    for _ in range(300):
        holders = on.probes.holders(on.peers[0], f"chunks/{on.rng.randbytes(32).hex()}")
        sites = {on.fabric.site(holder)[0] for holder in holders}
        on.expect(len(sites) == 3, f"the holders {holders} share a site")


def _exact_values(on: Stage) -> None:
    """Floats and long integers read back exactly after a power cut, or their turn fails."""
    floats = [-0.0, 5e-324, 0.1 + 0.2, 1.7976931348623157e308, float("nan"), float("-inf")]
    bits = [struct.unpack("Q", struct.pack("d", it))[0] for it in floats]
    bits += [on.rng.getrandbits(64) for _ in range(60)]
    due: dict[str, list[int]] = {}
    for n, pattern in enumerate(bits):
        integer = on.rng.choice([-(1 << 127), (1 << 127) - 1, on.rng.getrandbits(120)])
        path, body = f"/v1/roles/clerk/{n}", json.dumps({"bits": pattern, "integer": integer})
        status = on.probes.client.ask(on.peers[0], "POST", f"{path}/keep", body.encode())[0]
        is_finite = pattern >> 52 & 0x7FF != 0x7FF
        on.expect(status == (200 if is_finite else 500), f"keeping {body} got {status}")
        due[path] = [pattern, integer] if is_finite else [0, 0]
    on.cut_power(*on.peers)
    on.fabric.start(*on.peers)
    on.probes.recover()
    for path, values in due.items():
        kept = on.ask("POST", f"{path}/kept")
        on.expect(kept == values, f"{path} kept {values}, and gives {kept}")


def _role_pins(on: Stage) -> None:
    """Roles' pinned chunks outlive failovers and a wiped disk, and go only with their own pin."""
    ask, names = on.probes.client.ask, {}
    for n in range(4):
        text = json.dumps({"text": on.rng.randbytes(50).hex()}).encode()
        owner = on.probes.holders(on.peers[0], f"roles/clerk/{n}")[0]
        names[n] = on.ask("POST", f"/v1/roles/clerk/{n}/publish", text)
        (on.return_wiped if n % 2 else on.copy_disk)(owner)
        on.probes.recover()
    on.ask("POST", "/v1/roles/clerk/0/retract")
    on.ask("DELETE", "/v1/roles/clerk/1")
    path = f"/v1/chunks/{names.pop(0)}"
    on.until("a role's dropped chunk was freed", lambda: ask(on.peers[0], "GET", path)[0] == 404)
    for n, name in names.items():
        status = ask(on.rng.choice(on.peers), "GET", f"/v1/chunks/{name}")[0]
        on.expect(status == 200, f"the chunk under the live pin of clerk/{n} reads {status}")


AIMED: dict[str, Aimed] = {
    "requests": Aimed(_requests, peers=3, slots=64),
    "commands": Aimed(_commands, peers=5, slots=64),
    "wrong-folder": Aimed(_wrong_folder, peers=3, slots=64),
    "strangers": Aimed(_strangers, peers=3, slots=64),
    "shares": Aimed(_shares, peers=9, slots=4096),
    "exact-values": Aimed(_exact_values, peers=3, slots=64, needs="couriers"),
    "role-pins": Aimed(_role_pins, peers=5, slots=64, needs="couriers"),
}
