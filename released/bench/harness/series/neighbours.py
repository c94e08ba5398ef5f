"""Who exchanges frames with whom, worked out from a partition table and the model's reach."""

from bisect import bisect_left, bisect_right
from typing import NamedTuple

MAP_SIDE = 1 << 31


class Square(NamedTuple):
    """A node of the quadtree. It has quarters only if it has several owners."""

    x: int
    y: int
    side: int
    owners: frozenset
    quarters: list


def quadtree(starts, owners, key=0, x=0, y=0, side=MAP_SIDE):
    here = frozenset(owners[bisect_right(starts, key) - 1 : bisect_left(starts, key + side * side)])
    half = side // 2
    quarters = [
        quadtree(starts, owners, key + n * half * half, x + n % 2 * half, y + n // 2 * half, half)
        for n in range(4 if len(here) > 1 else 0)
    ]
    return Square(x, y, side, here, quarters)


def neighbours(ranges, reach):
    """For each worker in `ranges`, as /v1/table lists them, the others that own a cell within `reach` of its own."""
    owners = [each["worker"] for each in ranges]
    found = {owner: {owner} for owner in owners}
    root = quadtree([int(each["from"], 16) for each in ranges], owners)
    pairs = [(root, root)]
    while pairs:
        a, b = pairs.pop()
        if max(a.x - b.x - b.side, b.x - a.x - a.side, a.y - b.y - b.side, b.y - a.y - a.side) >= reach:
            continue
        if all(b.owners <= found[owner] for owner in a.owners):
            continue
        if a.quarters and (a.side >= b.side or not b.quarters):
            pairs += [(quarter, b) for quarter in a.quarters]
        elif b.quarters:
            pairs += [(a, quarter) for quarter in b.quarters]
        else:
            found[min(a.owners)] |= b.owners
    return {owner: others - {owner} for owner, others in found.items()}
