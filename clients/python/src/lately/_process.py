"""Tells a forked child from its parent. Two processes that share a connection read each other's replies."""

import os
import socket
import weakref

_forks = 0
_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _leave_parent() -> None:
    """Points the inherited sockets at nothing. Under gevent, a greenlet that was using one goes on in the child."""
    global _forks
    _forks += 1
    with open(os.devnull, "rb") as nothing:
        for inherited in list(_sockets):
            if inherited.fileno() >= 0:
                os.dup2(nothing.fileno(), inherited.fileno(), inheritable=False)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_leave_parent)


def current_process() -> tuple[int, int]:
    """Identifies this process. The ID alone can be reused, and the count alone misses a fork in C, as uWSGI makes."""
    return os.getpid(), _forks


def claim(opened: socket.socket, dialed_by: tuple[int, int]) -> socket.socket:
    """Keeps a socket from this process's future children. It fails if the process was forked during the dial."""
    if dialed_by != current_process():
        opened.close()
        raise ConnectionAbortedError("the process was forked while it connected")
    _sockets.add(opened)
    return opened
