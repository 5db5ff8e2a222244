"""Tells a forked child from its parent. Two processes that share a connection read each other's replies."""

import os

_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def current_process() -> tuple[int, int]:
    """Identifies this process. The ID alone can be reused, and the count alone misses a fork in C, as uWSGI makes."""
    return os.getpid(), _forks
