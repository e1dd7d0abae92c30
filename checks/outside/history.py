"""The record of a run: what clients sent and got, and what was done to the peers.

All times are seconds on one monotonic clock, since every client is a thread of one process.
"""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

FORMAT = 5

# What a request can end with, other than an HTTP status.
UNSENT = 0  # No connection was made, so the peer never saw the request.
BROKEN = -1  # The connection broke, or the client gave up early on purpose.
HUNG = -2  # A patient client got no answer.

# A value that begins so is the key of a call in a series, and ends with `NAME:N`.
SERIES = "selvedge-series:"


@dataclass
class Request:
    """One HTTP request and its answer. A retry is another request with the same `value`."""

    kind: str  # "put", "get", "append", "read", or "echo" for a read of what a courier passed on.
    peer: int
    start: float
    end: float = 0.0
    status: int = UNSENT
    target: str = ""  # A role, or a chunk's hash where the client knows it.
    value: str = ""  # The appended value, or a SHA-256 of the chunk's bytes, sent or received.
    chunk: str = ""  # The chunk that a courier stores for this append.
    keyed: bool = False  # The append had an Idempotency-Key.
    retry: bool = False
    file: bool = False  # A put or get of a whole file, and not of one chunk.
    first: int | None = None  # The `from` of a read.
    answer: dict[str, Any] = field(default_factory=dict)
    generation: int | None = None
    owed: str = ""  # The promise by which this request has to succeed, if any.
    doom: int = 0  # The status of a courier's turn that fails on purpose, after all its writes.
    retry_after: bool = False  # The answer had that header.
    size: int = 0  # The bytes of the larger body, the request's or the answer's.
    pin: str = ""
    heard: float = 0.0  # When the last bytes of the answer's body came, or else its head.

    @property
    def ok(self) -> bool:
        """Whether the fabric acknowledged it."""
        return self.status in (200, 201)

    @property
    def refused(self) -> bool:
        """Whether it certainly took no effect."""
        return self.status in (UNSENT, 422, 503) or bool(self.doom)


@dataclass
class Sighting:
    """What one peer said about its status, or about where a role or chunk is placed."""

    peer: int
    start: float
    end: float
    subject: str  # "status", "health", or a path under /v1/placement/.
    answer: dict[str, Any]


@dataclass
class Cut:
    """A time during which no packet passed, at least one way, between a minority and the rest."""

    minority: list[int]
    start: float
    end: float
    hears: bool = False  # Only what the minority sends is lost.


@dataclass
class Spell:
    """A span of time that concerns these gateways."""

    why: str
    gateways: list[int]
    start: float
    end: float

    def covers(self, asked: Request | Sighting) -> bool:
        """Whether one of the gateways was asked, and answered, within the span."""
        return asked.peer in self.gateways and self.start < asked.start and asked.end < self.end


@dataclass
class Effect:
    """What reached the couriers' outside resource, in the order of arrival."""

    role: str
    generation: int
    seq: int
    value: str
    # The effects of releases without origins have 0.
    origin: int = 0


@dataclass
class Survey:
    """Every peer's view, asked for when no fault had been in force since `calm_since`."""

    calm_since: float
    end: float
    views: list[int | None]
    unwell: list[str]  # Why the fabric has not recovered yet.


@dataclass
class History:
    """Everything that the judges see. Threads only ever append to its lists."""

    requests: list[Request] = field(default_factory=list)
    # The requests about what gets deleted, which have judges of their own.
    acts: list[Request] = field(default_factory=list)
    sightings: list[Sighting] = field(default_factory=list)
    cuts: list[Cut] = field(default_factory=list)
    surveys: list[Survey] = field(default_factory=list)
    # The times during which the fabric must hide its faults from these gateways.
    spells: list[Spell] = field(default_factory=list)
    # The times during which these peers may see nobody marked down.
    truces: list[Spell] = field(default_factory=list)
    # The times during which these peers had too little CPU to answer even their own HTTP clients.
    famines: list[Spell] = field(default_factory=list)
    # The times during which these peers may not call the fabric healthy.
    ailments: list[Spell] = field(default_factory=list)
    # What had to be quick, or had to be waited for, and was not.
    delays: list[str] = field(default_factory=list)
    effects: list[Effect] = field(default_factory=list)
    crashes: list[str] = field(default_factory=list)
    # What the fabric had to turn down, and did not.
    let_through: list[str] = field(default_factory=list)
    # The budgets that were passed, or that refused too soon or without naming the cause.
    overruns: list[str] = field(default_factory=list)
    # The answers that an episode asked for, and that the manual rules out.
    surprises: list[str] = field(default_factory=list)
    # The chunks that could not be read though a pin kept them.
    deletions: list[str] = field(default_factory=list)
    # What was dropped or taken down, and stayed.
    undeleted: list[str] = field(default_factory=list)
    log: list[str] = field(default_factory=list)
    # The lists, as read in full after all writing had ended.
    final: dict[str, list[str]] = field(default_factory=dict)
    # The same for the lists that only couriers write to.
    echoes: dict[str, list[str]] = field(default_factory=dict)

    def of(self, *kinds: str) -> list[Request]:
        """Returns the requests of these kinds."""
        return [request for request in self.requests if request.kind in kinds]

    def acts_of(self, *kinds: str) -> list[Request]:
        """Returns the acts of these kinds."""
        return [act for act in self.acts if act.kind in kinds]

    def save(self, path: Path) -> None:
        """Writes the record as JSON."""
        path.write_text(json.dumps({"format": FORMAT, **asdict(self)}))

    @staticmethod
    def load(path: Path) -> "History":
        """Reads what `save` wrote."""
        data = json.loads(path.read_text())
        if not isinstance(data, dict) or data.pop("format", None) != FORMAT:
            raise ValueError(f"{path} is not a history of format {FORMAT}")
        kinds = {"requests": Request, "sightings": Sighting, "cuts": Cut, "surveys": Survey}
        spans = dict.fromkeys(("spells", "truces", "famines", "ailments"), Spell)
        for name, kind in (kinds | spans | {"effects": Effect, "acts": Request}).items():
            data[name] = [kind(**item) for item in data[name]]
        return History(**data)
