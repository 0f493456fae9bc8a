"""Writes small files that claim, or really hold, far more than a node has room for.

Those that must be refused are in a folder that is named for the error's SQLSTATE.
"""

import base64
import gzip
import os
import struct
import sys

import pyarrow as pa
import pyarrow.parquet as pq

HUGE = 2**31 - 1
BYTES, FIXED = 6, 7
REQUIRED, OPTIONAL, REPEATED = 0, 1, 2
PLAIN, RLE, DELTA_LENGTHS, DELTA_PREFIXES, DICTIONARY = 0, 3, 6, 7, 8
SNAPPY, GZIP = 1, 2


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def signed(number):
    return varint(number << 1 ^ number >> 63)


def thrift(value):
    """The code of its type and its bytes. A struct is a dict, and a tuple is passed through."""
    match value:
        case int():
            return 5, signed(value)
        case bytes():
            return 8, varint(len(value)) + value
        case list():
            code = thrift(value[0])[0] if value else 12
            elements = b"".join(thrift(element)[1] for element in value)
            return 9, bytes([0xF0 | code]) + varint(len(value)) + elements
        case dict():
            fields = ((signed(number), *thrift(field)) for number, field in value.items())
            return 12, b"".join(bytes([code]) + key + data for key, code, data in fields) + b"\0"
    return value


def page(body, count=1, encoding=PLAIN, size=None):
    header = {1: 0, 2: size or len(body), 3: len(body), 5: {1: count, 2: encoding, 3: RLE, 4: RLE}}
    return thrift(header)[1] + body


def run(count, level):
    levels = varint(count << 1) + bytes([level])
    return struct.pack("<I", len(levels)) + levels


def lengths(count, first, step=0):
    """In one block whose differences take no bits."""
    return varint(2**31) + varint(1) + varint(count) + signed(first) + signed(step) + b"\0"


def write(name, pages=page(b"\1\0\0\0x"), column={}, chunk={}, footer={}, rows=1):
    chunk = {1: BYTES, 2: [PLAIN], 4: 0, 5: rows, 6: len(pages), 7: len(pages), 9: 4} | chunk
    schema = [{4: b"root", 5: 1}, {1: BYTES, 3: REQUIRED, 4: b"a"} | column]
    groups = [{1: [{2: 4, 3: chunk}], 2: 1, 3: rows}]
    footer = thrift({1: 1, 2: schema, 3: rows, 4: groups} | footer)[1]
    with open(f"{name}.parquet", "wb") as file:
        file.write(b"PAR1" + pages + footer + struct.pack("<I", len(footer)) + b"PAR1")


def arrow_schema(schema):
    return [{1: b"ARROW:schema", 2: base64.b64encode(schema.serialize().to_pybytes())}]


os.chdir(sys.argv[1])
os.mkdir("22P04")
os.mkdir("53200")
write("sound")

LEAF = {1: BYTES, 3: REQUIRED, 4: b"a"}
MANY_GROUPS = b"\xfc" + varint(HUGE)
write("22P04/deep", footer={2: [{3: REQUIRED, 4: b"g", 5: 1}] * 20000 + [LEAF]})
write("22P04/many-groups", footer={4: (9, MANY_GROUPS)})
write("22P04/many-groups-as-a-double", footer={4: (7, MANY_GROUPS + b"\0\0")})
write("22P04/many-children", footer={2: [{4: b"root", 5: HUGE}, LEAF]})
write("22P04/lost-rows", footer={3: 2})
write("22P04/negative-offset", chunk={9: -1})
write("22P04/not-utf8", page(b"\1\0\0\0\xff"), footer={5: arrow_schema(pa.schema({"a": "utf8"}))})
halves = page(lengths(2, 1) + "é".encode(), 2, DELTA_LENGTHS)
write("22P04/half-characters", halves, column={6: 0}, rows=2)
write("22P04/many-entries", thrift({1: 2, 2: 0, 3: 0, 7: {1: HUGE, 2: PLAIN}})[1] + page(b""))
write("22P04/no-dictionary", page(b"\1\2\0", encoding=DICTIONARY), column={1: FIXED, 2: 1})
write("22P04/many-lengths", page(lengths(2**40, 0), encoding=DELTA_LENGTHS))
write("22P04/many-suffixes", page(lengths(2, 0) + lengths(2**40, 0), 2, DELTA_PREFIXES), rows=2)
write("22P04/gzip-bomb", page(gzip.compress(bytes(1 << 20)) * 1000, size=5), chunk={4: GZIP})

write("53200/large-page", page(b"\0", size=HUGE), chunk={4: SNAPPY})
write("53200/wide-null", page(run(1, 0)), column={1: FIXED, 2: HUGE, 3: OPTIONAL})
write("53200/long-paths", footer={2: [{4: b"root", 5: 1}, {3: 0, 4: b"g" * 10**5, 5: 10**4}]
      + [LEAF] * 10**4, 3: 0, 4: []})
nulls = page(run(1, 0) + run(1, 1)) + page(run(10**9, 1) + run(10**9, 1), count=10**9)
LIST = [{4: b"root", 5: 1}, {3: REQUIRED, 4: b"a", 5: 1, 6: 3}, {3: REPEATED, 4: b"list", 5: 1}]
write("53200/long-list", nulls, footer={2: LIST + [{1: BYTES, 3: OPTIONAL, 4: b"element"}]})

# These are sound, and each gives 400 MB.
LONG = "x" * 100_000
options = {"compression": "zstd", "store_schema": False, "write_statistics": False}
repeats = pa.DictionaryArray.from_arrays(pa.array([0] * 4000, pa.int32()), [LONG])
pq.write_table(pa.table({"a": repeats}), "dictionary.parquet", **options)
# The footer says that its rows are short.
long_value = struct.pack("<I", len(LONG)) + LONG.encode()
body = pa.compress(long_value * 10, "snappy", asbytes=True)
write("uneven", page(body, 10, size=len(long_value) * 10) * 400, chunk={4: SNAPPY}, rows=4000)
with open("ones.txt", "w") as file:
    file.write("1\n" * 4000)
