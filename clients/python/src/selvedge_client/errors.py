"""The ways in which a request fails."""


class SelvedgeError(Exception):
    """Any failure of a request."""


class RequestError(SelvedgeError):
    """A final answer, which asking again would not change."""

    def __init__(self, status: int, code: str, cause: str) -> None:
        super().__init__(f"{cause} ({status} {code})")
        self.status = status
        self.code = code
        self.cause = cause

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.status, self.code, self.cause), self.__dict__


class RefusedError(SelvedgeError):
    """No peer took the request in time, or an operator must act. It was certainly not done."""


class UnknownOutcomeError(SelvedgeError):
    """The request may or may not have been done. A call is safe to repeat with `key`."""

    def __init__(self, cause: str, key: str | None) -> None:
        super().__init__(f"the outcome is unknown: {cause}")
        self.key = key
        self._cause = cause

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self._cause, self.key), self.__dict__


class WrongAnswerError(SelvedgeError):
    """An answer is not what was asked for. Something between here and the gateway changed it."""
