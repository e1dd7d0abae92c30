"""An aimed episode in which an earlier build rearranges records that have a later one's fields."""

import json
from contextlib import closing
from typing import Any

from ..client import Client
from .stage import Aimed, Stage

_PLACES: list[Any] = ["desk", {"row": 0}, {"row": 1}, {"row": 2}, {"stacks": 0}, {"stacks": 1}]
_SHELVES, _TURNS = 150, 3
Record = dict[str, Any]


def _record(on: Stage, name: str, *, noted: bool, **fields: Any) -> Record:
    """A record's note says whose it is."""
    text = on.rng.randbytes(6).hex()
    return {name: text, **fields} | ({"note": f"of {text}"} if noted else {})


def _binding(on: Stage, *, noted: bool) -> Record:
    return _record(on, "colour", noted=noted, repairs=on.rng.randrange(2))


def _book(on: Stage, *, noted: bool) -> Record:
    binding = _binding(on, noted=noted)
    return _record(on, "title", noted=noted, loans=on.rng.randrange(2), binding=binding)


def _turn(on: Stage) -> tuple[str, Record]:
    at, other = on.rng.sample(_PLACES, 2)
    arguments: dict[str, Record] = {
        "put": {"book": _book(on, noted=False)},
        "rebind": {"binding": _binding(on, noted=False)},
        "swap": {"with": other},
        "swap_bindings": {"with": other},
        "shift": {"to": other},
    }
    method = on.rng.choice([*arguments, "discard", "lend", "repair", "reverse", "browse"])
    return method, {"at": at} | arguments.get(method, {})


def _nested_fields(on: Stage) -> None:
    """No turn may be refused, and no record may lose its note or get another's.

    Each shelf has a twin that only the later build touches, with the turns that were answered.
    """

    def run(*under: str) -> None:
        on.fabric.stop(*on.peers)
        on.fabric.start(*on.peers, under=under)
        on.probes.recover()

    def call(shelf: str, method: str, arguments: Record) -> int:
        path, body = f"/v1/roles/shelf/{shelf}/{method}", json.dumps(arguments).encode()
        with closing(Client(on.fabric, on.history, 30)) as client:
            return client.ask(on.rng.choice(on.peers), "POST", path, body)[0]

    run("env", "COURIERS_LATER=1")
    for n in range(_SHELVES):
        for place in _PLACES:
            body = json.dumps({"at": place, "book": _book(on, noted=True)}).encode()
            for shelf in (n, f"twin-{n}"):
                on.ask("POST", f"/v1/roles/shelf/{shelf}/put", body)
    run()
    turns: dict[int, list[tuple[str, Record, int]]] = {n: [] for n in range(_SHELVES)}
    for n, made in turns.items():
        # A turn of unknown outcome is the shelf's last.
        while len(made) < _TURNS and all(it[2] in (200, 409, 503) for it in made):
            method, arguments = _turn(on)
            made.append((method, arguments, call(str(n), method, arguments)))
    run("env", "COURIERS_LATER=1")
    statuses = [status for made in turns.values() for _, _, status in made]
    on.fabric.note(f"{statuses.count(200)} turns were taken, and {statuses.count(503)} refused")
    on.expect(statuses.count(200) > len(statuses) / 5, "the earlier build took hardly any turn")
    on.expect(503 not in statuses, "the earlier build refused a turn")
    for n, made in turns.items():
        states = []
        for method, arguments, status in made:
            if status not in (200, 409, 503):
                states.append(on.ask("POST", f"/v1/roles/shelf/twin-{n}/books"))
            if status != 503:
                call(f"twin-{n}", method, arguments)
        states.append(on.ask("POST", f"/v1/roles/shelf/twin-{n}/books"))
        seen = on.ask("POST", f"/v1/roles/shelf/{n}/books")
        on.expect(seen in states, f"after {made}, a shelf has {seen}, and its twin {states[-1]}")


AIMED: dict[str, Aimed] = {
    "nested-fields": Aimed(_nested_fields, peers=3, slots=64, needs="couriers")
}
