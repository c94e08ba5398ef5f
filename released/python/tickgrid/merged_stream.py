"""Merges the tick streams of several gateways, so that losing one delays no tick."""

import collections
import threading
from collections.abc import Callable, Generator, Iterator
from contextlib import closing
from typing import Any, Optional

STREAMS_FOLLOWED = 2
MOST_UNREAD_RECORDS = 1024
PAUSE_S = 1

# A tick's record, or None if a gateway has none yet but is well.
Event = Optional[dict[str, Any]]
# Yields one gateway's events from a tick, or from the latest, for as long as that gateway can serve them.
Follow = Callable[[str, Optional[int]], Generator[Event, None, None]]


class MergedStream:
    """Yields each record once and in order, from whichever gateway sends it first. It ends when no stream is left.

    Each thread follows one gateway. When that gateway fails, the thread switches to one that no other thread follows.
    """

    def __init__(self, urls: list[str], follow: Follow, first: Optional[int]) -> None:
        self._follow, self._wanted = follow, first
        self._unfollowed = collections.deque(dict.fromkeys(urls))
        self._unread: collections.deque[Event] = collections.deque()
        self._changed = threading.Condition()
        self._is_over = False
        self._error: Optional[Exception] = None
        followed = [self._unfollowed.popleft() for _ in range(min(STREAMS_FOLLOWED, len(self._unfollowed)))]
        # A later stream counts only once it has sent something, or two silent gateways could take turns for ever.
        self._alive = set(followed)
        for url in followed:
            threading.Thread(target=self._follow_in_turn, args=[url], daemon=True).start()

    def __iter__(self) -> Iterator[Event]:
        return self

    def __next__(self) -> Event:
        with self._changed:
            self._changed.wait_for(lambda: self._unread or self._is_over)
            if not self._unread:
                raise self._error or StopIteration
            self._changed.notify_all()
            return self._unread.popleft()

    def close(self) -> None:
        with self._changed:
            self._is_over = True
            self._changed.notify_all()

    def _follow_in_turn(self, url: str) -> None:
        while not self._is_over:
            error = self._read(url)
            with self._changed:
                self._error = error or self._error
                self._alive.discard(url)
                if not self._alive:
                    self.close()
                self._changed.wait_for(lambda: self._is_over, PAUSE_S)
                self._unfollowed.append(url)
                url = self._unfollowed.popleft()

    def _read(self, url: str) -> Optional[Exception]:
        try:
            with closing(self._follow(url, self._wanted)) as events:
                for event in events:
                    if not self._offer(url, event):
                        break
        except Exception as error:
            return error
        return None

    def _offer(self, url: str, event: Event) -> bool:
        """Returns whether its stream is still of use. It is not if it began after the tick that is wanted."""
        with self._changed:
            self._changed.wait_for(lambda: self._is_over or len(self._unread) < MOST_UNREAD_RECORDS)
            if self._is_over or (event and self._wanted is not None and event["tick"] > self._wanted):
                return False
            self._alive.add(url)
            self._error = None
            if event and self._wanted in (None, event["tick"]):
                self._unread.append(event)
                self._wanted = event["tick"] + 1
            elif not event and not self._unread:
                self._unread.append(None)
            self._changed.notify_all()
            return True
