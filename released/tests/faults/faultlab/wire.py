"""What a member sends on a link, with right checksums, so that what is wrong with it reaches the code behind them."""

import ctypes
import struct

_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
_xxh3.argtypes, _xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64


def checksum(data):
    return _xxh3(data, len(data))


def hello_like(answer, rest):
    """The hello of a member of the same cluster as the one that gave this answer. `rest` is its lane and address."""
    lane, address, *more = rest.encode().split(b" ")
    process = b"1"
    words = b" ".join([*answer.split()[:5], lane, address, process, *more])
    return b"%s %016x\n" % (words, checksum(words))


def framed(head_bytes, body_bytes, contents):
    """The sizes need not be those of the contents."""
    head, body = contents[:head_bytes], contents[head_bytes : head_bytes + body_bytes]
    envelope = struct.pack("<IIQ", head_bytes, body_bytes, checksum(struct.pack("<QQ", checksum(head), checksum(body))))
    return envelope + struct.pack("<Q", checksum(envelope)) + contents
