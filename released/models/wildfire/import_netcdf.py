"""How long a classic netCDF must be, by its header. The library reads zeros beyond the end of one that is cut short."""

import math
from collections.abc import Callable

TYPE_BYTES = {1: 1, 2: 1, 3: 2, 4: 4, 5: 4, 6: 8, 7: 1, 8: 2, 9: 4, 10: 8, 11: 8}


class Header:
    """Read from its start. `read` takes an offset and a count of bytes."""

    def __init__(self, read: Callable[[int, int], bytes]) -> None:
        self.read, self.at = read, 3
        version = self.number(1)
        self.count_bytes, self.offset_bytes = 8 if version == 5 else 4, 4 if version == 1 else 8

    def number(self, size: int) -> int:
        self.at += size
        return int.from_bytes(self.read(self.at - size, size), "big")

    def count(self) -> int:
        return self.number(self.count_bytes)

    def skip_values(self, size: int = 1) -> None:
        length = size * self.count()
        self.at += padded(length)

    def entries(self) -> range:
        self.number(4)  # The list's tag.
        return range(self.count())

    def skip_attributes(self) -> None:
        for _ in self.entries():
            self.skip_values()
            self.skip_values(TYPE_BYTES.get(self.number(4), 0))


def padded(length: int) -> int:
    return length + -length % 4


def length_of(read: Callable[[int, int], bytes]) -> int:
    """Up to the last value of its last variable. The library must have opened it, so that its header is sound."""
    header = Header(read)
    records, sides = header.count(), []
    if records == 256**header.count_bytes - 1:  # It was written as a stream, and has as many as fit.
        records = 1
    for _ in header.entries():
        header.skip_values()
        sides.append(header.count())
    header.skip_attributes()
    fixed: list[tuple[int, int]] = []
    in_records: list[tuple[int, int]] = []
    for _ in header.entries():
        header.skip_values()
        shape = [sides[header.count()] for _ in range(header.count())]
        header.skip_attributes()
        length = TYPE_BYTES.get(header.number(4), 0) * math.prod(filter(None, shape))
        header.count()  # Its padded length, which overflows for a large one.
        (in_records if 0 in shape else fixed).append((header.number(header.offset_bytes), length))
    record = sum(padded(length) if len(in_records) > 1 else length for _, length in in_records)
    ends = [start + length for start, length in fixed]
    return max([header.at, *ends, *(start + (records - 1) * record + length for start, length in in_records)])
