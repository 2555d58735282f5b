"""The package's exception."""


class TercetError(Exception):
    """A command failed. `code` is the API's error code, such as "invalid_input"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)  # Unpickling passes both to this constructor.
        self.code = code

    def __str__(self) -> str:
        return str(self.args[1])
