"""Keeps a client to one cluster."""

import re
import threading

_NAME = re.compile(r"([^.]*)\.([^.@]*)(?:@([0-9]{1,18}))?(?:\.([0-9]{1,9})-[0-9a-f]+)?")
"""The family, which a cluster shares with its restores; the cluster; when it became a replacement; and its fences."""


class Store:
    """The cluster that first served a call, or a recovery or restore that has taken its place. No other may serve."""

    def __init__(self) -> None:
        self.name: str | None = None
        self._lock = threading.Lock()

    def note_new_process(self) -> None:
        self._lock = threading.Lock()  # another thread may have held it at the fork

    def note(self, name: str | None, *, accepted: bool) -> None:
        """Takes the name in a reply."""
        if name is None or name == self.name:
            return
        with self._lock:
            if accepted if self.name is None else _succeeds(name, self.name, accepted=accepted):
                self.name = name


def _succeeds(name: str, own_name: str, *, accepted: bool) -> bool:
    """Tells whether a name is that of a recovery of the client's cluster, or of a later replacement of it."""
    other, own = _NAME.fullmatch(name), _NAME.fullmatch(own_name)
    if not other or not own or other[1] != own[1]:
        return False
    replaced_later, more_fences = (int(other[part] or 0) > int(own[part] or 0) for part in (3, 4))
    if other[2] != own[2]:
        return replaced_later
    return accepted and (more_fences or replaced_later)  # a node accepts an earlier name only if that was its own
