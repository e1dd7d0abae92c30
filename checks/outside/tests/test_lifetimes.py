"""Histories of deletions that break a check, and the nearest ones that do not."""

from dataclasses import replace
from typing import Any

from ..history import History, Request
from ..judge.lifetimes import fates
from .test_judge import Case, failed


def act(kind: str, start: float, target: str = "hash", **changes: Any) -> Request:
    """Returns a successful act that took one second."""
    request = Request(kind, 0, start, start + 1, 200, target, "bytes", generation=1, pin="1")
    return replace(request, **changes)


def step(method: str, number: int, start: float, index: int = 0) -> Request:
    """Returns an answered step of a mayfly."""
    return act(method, start, "list/m", value=f"m-{number}", answer={"index": index})


def read(start: float, *numbers: int) -> Request:
    """Returns a read that saw the appends with these numbers."""
    return act("read", start, "list/m", answer={"values": [f"m-{n}" for n in numbers]})


def acts(*made: Request) -> History:
    """Returns a history of nothing else."""
    return History(acts=list(made))


PUT = act("pinned-put", 0)


class Pins(Case):
    def test_a_pinned_chunk_that_is_absent(self) -> None:
        absent = failed(act("fetch", 4), 404)
        self.expect(acts(PUT, absent), "pins-kept")
        self.expect(acts(PUT, act("drop", 2, "1"), absent))
        self.expect(acts(PUT, failed(act("drop", 2, "1"), 504), absent))
        self.expect(acts(PUT, failed(act("drop", 2, "1"), 503), absent), "pins-kept")
        self.expect(acts(PUT, replace(PUT, pin="2"), act("drop", 2, "1"), absent), "pins-kept")

    def test_what_is_gone_though_nobody_deleted_it(self) -> None:
        for kind in ("fetch-cached", "pinned-put"):
            self.expect(acts(PUT, failed(act(kind, 4), 410)), "pins-kept")
            self.expect(acts(PUT, act("takedown", 2), failed(act(kind, 4), 410)))

    def test_other_bytes(self) -> None:
        self.expect(acts(PUT, act("fetch-cached", 2, value="other")), "pins-kept")

    def test_a_gateway_that_forgets_its_deletion(self) -> None:
        self.expect(acts(PUT, act("fetch-cached", 4, owed="gone")), "deletions-hold")

    def test_an_id_that_is_used_twice(self) -> None:
        first = act("pin", 0, "a", answer={"id": 1})
        self.expect(acts(first, replace(first, target="b")), "deletions-hold")
        self.expect(acts(first, first))

    def test_fates(self) -> None:
        self.assertEqual(fates(acts(PUT)), {"hash": 200})
        self.assertEqual(fates(acts(PUT, act("drop", 2, "1"))), {"hash": 404})
        self.assertEqual(fates(acts(PUT, act("takedown", 2))), {"hash": 410})
        self.assertEqual(fates(acts(PUT, failed(act("drop", 2, "1"), 504))), {})


class Roles(Case):
    def test_a_deleted_value_that_returns(self) -> None:
        steps = step("append", 0, 0), step("$delete", 1, 2)
        self.expect(acts(*steps, read(4, 0)), "role-lifetimes")
        self.expect(acts(*steps, read(2.5, 0), read(4)))

    def test_a_retry_that_runs_again(self) -> None:
        steps = step("$delete", 0, 0), step("append", 1, 2), step("$delete", 0, 4)
        self.expect(acts(*steps, read(6)), "role-lifetimes")
        self.expect(acts(*steps, read(6, 1)))
        self.expect(acts(*steps, step("append", 2, 6, index=0)), "role-lifetimes")

    def test_a_read_that_goes_back(self) -> None:
        unknown = failed(step("append", 0, 0), 504)
        self.expect(acts(unknown, read(2, 0), read(4)), "role-lifetimes")
        self.expect(acts(unknown, read(2), read(4, 0)))

    def test_an_answer_while_suspended(self) -> None:
        steps = step("$suspend", 0, 0), step("$resume", 1, 6)
        self.expect(acts(*steps, read(2)), "role-lifetimes")
        self.expect(acts(*steps, step("append", 2, 2)), "role-lifetimes")
        self.expect(acts(*steps, failed(step("append", 2, 2), 504), step("append", 2, 8)))
