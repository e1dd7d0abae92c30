"""Checks of what leaves a role. Each is compared with the courier's own final list."""

from collections.abc import Callable, Iterator

from ..history import History


def messages(history: History) -> Iterator[str]:
    """Each committed turn's message arrives once and in order, and no other is ever seen."""
    for role, values in _couriers(history):
        for echo in history.of("echo"):
            if echo.ok and echo.target == sent_by(role):
                shown, first = echo.answer["values"], echo.first or 0
                if shown != values[first : first + len(shown)]:
                    yield f"{role} has other values there than {echo}"
        if (got := history.echoes.get(sent_by(role))) != values:
            yield f"the messages of {role} {_difference(values, got or [])}"


def timers(history: History) -> Iterator[str]:
    """Each committed turn's timer fires once, and no other does."""
    return _once_each(history, rung_by)


def calls(history: History) -> Iterator[str]:
    """Each committed turn's call to another role runs once, and no other does."""
    return _once_each(history, called_by)


def fenced_chunks(history: History) -> Iterator[str]:
    """No chunk is served whose turn did not commit. The chunks' own checks cover the rest."""
    committed = {role: set(values) for role, values in _couriers(history)}
    served = {get.target for get in history.of("get") if get.ok}
    for append in history.of("append"):
        values = committed.get(append.target)
        if values is not None and append.chunk in served and append.value not in values:
            yield f"its chunk is stored, and its turn is not in the list: {append}"


def outside_effects(history: History) -> Iterator[str]:
    """A resource that keeps the documented fence applies each committed effect, once, in order."""
    for role, values in _couriers(history):
        fence, applied = 0, list[str]()
        last, names = dict[int, int](), dict[int, tuple[int, int]]()
        for effect in (effect for effect in history.effects if effect.role == role):
            count = effect.seq % 2**32
            if count < 1 or values[count - 1 : count] != [effect.value]:
                yield f"no such turn was committed: {effect}"
            if count not in names and effect.seq <= names.get(count - 1, (0, 0))[1]:
                yield f"its number is not above the one before: {effect}"
            if names.setdefault(count, (effect.origin, effect.seq)) != (effect.origin, effect.seq):
                yield f"it came before under another origin or number: {effect}"
            if effect.generation >= fence:
                fence = effect.generation
                if effect.seq > last.get(effect.origin, 0):
                    last[effect.origin] = effect.seq
                    applied.append(effect.value)
        if applied != values:
            yield f"the effects of {role} {_difference(values, applied)}"


def sent_by(courier: str) -> str:
    """Names the list that gets a courier's messages."""
    return courier.replace("courier/", "list/sent-")


def rung_by(courier: str) -> str:
    """Names the list that hears of a courier's timers."""
    return courier.replace("courier/", "list/rung-")


def called_by(courier: str) -> str:
    """Names the list that a courier calls."""
    return courier.replace("courier/", "list/called-")


def _once_each(history: History, echo: Callable[[str], str]) -> Iterator[str]:
    for role, values in _couriers(history):
        if (got := sorted(history.echoes.get(echo(role), []))) != sorted(values):
            yield f"the sorted values of {echo(role)} {_difference(sorted(values), got)}"


def _couriers(history: History) -> list[tuple[str, list[str]]]:
    return [item for item in history.final.items() if item[0].startswith("courier/")]


def _difference(due: list[str], got: list[str]) -> str:
    same = [a == b for a, b in zip(due, got, strict=False)]
    return f"differ from index {[*same, False].index(False)} on: {len(got)} came of {len(due)}"
