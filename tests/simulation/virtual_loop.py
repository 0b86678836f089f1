"""An asyncio event loop in virtual time, whose tasks belong to processes that can crash or pause.

It has no threads and no sockets, so a seed replays exactly. Use it through `run_virtually`.
"""

import asyncio
import contextvars
import functools
import heapq
import itertools
import random

current_process = contextvars.ContextVar("current_process", default=None)


class _NumberedTask(asyncio.Task):
    """asyncio keeps tasks in sets, whose order would otherwise depend on memory addresses."""

    def __init__(self, coroutine, number, **options):
        self._number = number
        super().__init__(coroutine, **options)

    def __hash__(self):
        return self._number


class Process:
    """One run of a program. Every task and callback that descends from `spawn` belongs to it.

    Attributes:
        draw_thread_seconds: Returns how long a call on the given executor takes; None is `to_thread`.
        thread_calls: The functions that it has given to threads, and that have not run yet, by future.
    """

    def __init__(self, loop, name):
        self.name = name
        self.is_alive = True
        self.paused_until = 0.0
        self.draw_thread_seconds = lambda executor: 0.0002
        self.thread_calls = {}
        self.tasks = set()
        self.executor_times = {}
        self._loop = loop

    def spawn(self, coroutine):
        """Return a new task of this process."""
        context = contextvars.copy_context()
        context.run(current_process.set, self)
        return self._loop.create_task(coroutine, context=context)

    def pause(self, seconds):
        """Run nothing of this process for `seconds`. Its clock keeps running."""
        self.paused_until = max(self.paused_until, self._loop.time() + seconds)

    def crash(self):
        """Cancel all tasks. Their `finally` blocks run at once, so models must ignore a dead caller."""
        self.is_alive = False
        self._loop.release_handles(self)
        for future in (*self.tasks, *self.thread_calls):
            future.cancel()


class VirtualLoop(asyncio.BaseEventLoop):
    """Jumps to the next timer whenever no callback is ready."""

    def __init__(self):
        super().__init__()
        self._now = 0.0
        self._timers = []
        self._numbers = itertools.count()
        self._paused_handles = {}

    def create_process(self, name):
        return Process(self, name)

    def time(self):
        return self._now

    def call_at(self, when, callback, *arguments, context=None):
        handle = asyncio.TimerHandle(when, callback, arguments, self, context)
        heapq.heappush(self._timers, (when, next(self._numbers), handle))
        return handle

    def create_task(self, coroutine, *, name=None, context=None):
        task = _NumberedTask(coroutine, next(self._numbers), loop=self, name=name, context=context)
        process = current_process.get() if context is None else context.get(current_process)
        if process is not None:
            process.tasks.add(task)
            task.add_done_callback(process.tasks.discard)
            if not process.is_alive:
                task.cancel()
        return task

    def run_in_executor(self, executor, function, *arguments):
        """Call `function` atomically after a delay, as a thread would even if the caller is cancelled."""
        process, future = current_process.get() or Process(self, "main"), self.create_future()
        if not process.is_alive:
            future.cancel()
            return future
        start_time = max(self._now, process.executor_times.get(executor, 0.0))
        end_time = start_time + process.draw_thread_seconds(executor)
        if executor is not None and executor._max_workers == 1:
            process.executor_times[executor] = end_time
        process.thread_calls[future] = functools.partial(function, *arguments)
        self.call_at(end_time, self._finish_thread_call, process, future)
        return future

    def release_handles(self, process):
        """Run what came due during the pause of `process`, unless the pause was extended."""
        self._ready.extend(self._paused_handles.pop(process, ()))

    def _finish_thread_call(self, process, future):
        if not process.is_alive:
            return
        try:
            result = process.thread_calls.pop(future)()
        except Exception as error:
            if not future.done():
                future.set_exception(error)
        else:
            if not future.done():
                future.set_result(result)

    def _write_to_self(self):
        pass

    def _run_once(self):
        ready = self._ready
        while not ready:
            assert self._timers, "every task waits, and no timer is left"
            when, _, handle = heapq.heappop(self._timers)
            if not handle._cancelled:
                self._now = max(self._now, when)
                ready.append(handle)
        while ready:
            handle = ready.popleft()
            if handle._cancelled:
                continue
            process = handle._context.get(current_process)
            if process is None or process.paused_until <= self._now or not process.is_alive:
                handle._run()
            elif process in self._paused_handles:
                self._paused_handles[process].append(handle)
            else:
                self._paused_handles[process] = [handle]
                self.call_at(
                    process.paused_until, self.release_handles, process, context=contextvars.Context()
                )


def run_virtually(main, seed):
    """Return the result of the coroutine `main`. The `random` module is seeded with `seed` meanwhile."""
    state = random.getstate()
    random.seed(seed)
    try:
        with asyncio.Runner(loop_factory=VirtualLoop) as runner:
            return runner.run(main)
    finally:
        random.setstate(state)
