"""Inspects and signals processes that may exit at any moment, and whose signals arrive asynchronously."""

import os
import signal
import time
from contextlib import suppress

import psutil

STOP_TIMEOUT_SECONDS = 10
EXITED_STATUSES = (psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD)


def is_alive(process):
    """Return whether `process` has not exited. An orphan stays a zombie where process 1 reaps nothing."""
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() not in EXITED_STATUSES
    return False


def select_processes(processes, argument_suffix):
    """Return the live ones of `processes` that have an argument that ends in `argument_suffix`."""
    selected = []
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            if any(argument.endswith(argument_suffix) for argument in process.cmdline()):
                selected.append(process)
    return selected


def signal_processes(processes, signal_number):
    """Send `signal_number` to those of `processes` that still exist."""
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def is_stopped(pid):
    """Return whether every thread of process `pid` has stopped or exited."""
    with suppress(psutil.NoSuchProcess):
        threads = [psutil.Process(thread.id) for thread in psutil.Process(pid).threads()]
        return all(thread.status() in (psutil.STATUS_STOPPED, *EXITED_STATUSES) for thread in threads)
    return not psutil.pid_exists(pid)


def pause_process(pid, with_group=False):
    """Send SIGSTOP to process `pid`, and wait until it can no longer change a file or send a message.

    The wait ends after STOP_TIMEOUT_SECONDS: a thread in `vfork` does not stop while its child is stopped,
    but does not run either.
    """
    (os.killpg if with_group else os.kill)(pid, signal.SIGSTOP)
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    while not is_stopped(pid) and time.monotonic() < deadline:
        time.sleep(0.001)
