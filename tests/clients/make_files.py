"""Writes into a folder the files that the tests of COPY load, with other programs' libraries."""

import datetime
import decimal
import gzip
import os
import sys
import uuid

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

os.chdir(sys.argv[1])
os.mkdir("sales")
SALES = "SELECT n AS id, 'item ' || n AS name, (n % 1000 / 100)::decimal(6,2) AS price FROM range"
for number, codec in enumerate(["snappy", "zstd", "gzip", "lz4", "uncompressed"]):
    rows = f"{SALES}({number * 100000}, {(number + 1) * 100000}) AS numbers(n)"
    duckdb.execute(f"COPY ({rows}) TO 'sales/{codec}.parquet' (COMPRESSION {codec})")
open("sales/_SUCCESS", "w").close()

# Large enough for several readers to share it, with line ends and quotes inside its values.
lines = ["id,name,price\n"] + [f'{n},"item\n""{n}""",1.5\n' for n in range(600000)]
with open("long.csv", "w") as file:
    file.writelines(lines)
with gzip.open("long.csv.gz", "wt", compresslevel=1) as file:
    file.writelines(lines)
with pa.CompressedOutputStream("long.zst", "zstd") as file:
    file.write("".join(lines).encode())
with open("long-bad.csv", "w") as file:
    file.writelines(lines[:550001] + ["x,y,1\n"] + lines[550001:])

# A hole before the footer makes a file of 8 GiB, which is loaded in several rounds.
pq.write_table(pq.read_table("sales/zstd.parquet"), "dense.parquet", row_group_size=1000)
data = open("dense.parquet", "rb").read()
footer = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
with open("sparse.parquet", "wb") as file:
    file.write(data[:footer])
    file.seek(8 << 30)
    file.write(data[footer:])
open("cut.parquet", "wb").write(data[:5000] + data[footer:])

moment = datetime.datetime(2024, 2, 29, 1, 2, 3, 456789)
foreign = {
    "small": pa.array([200], pa.uint8()),
    "big": pa.array([2**64 - 1], pa.uint64()),
    "Ratio": pa.array([1.5], pa.float32()),
    "exact": pa.array([decimal.Decimal("1.235")], pa.decimal256(50, 3)),
    "label": pa.array(["ab  "]).dictionary_encode(),
    "day": pa.array(["2024-02-29"], pa.large_string()),
    "local": pa.array([moment], pa.timestamp("ns")),
    "instant": pa.array([moment.replace(microsecond=0)], pa.timestamp("ms", "Europe/Paris")),
    "span": pa.array([datetime.timedelta(seconds=90)], pa.duration("s")),
    "token": pa.array([uuid.UUID(int=7).bytes], pa.binary(16)),
    "list": pa.array([[1, None]], pa.list_(pa.int16())),
    "document": pa.array(['{"b":1,  "a":2}']),
    "nothing": pa.nulls(1),
}
pq.write_table(pa.table(dict(reversed(foreign.items()))), "foreign.parquet")
old = pa.table({"local": pa.array([datetime.datetime(1500, 1, 1)], pa.timestamp("us"))})
pq.write_table(old, "spark.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
noon = datetime.datetime(2024, 1, 1, 12)
noons = pa.table({"at": [noon], "times": [[noon]]})
pq.write_table(noons, "noon_utc.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
pq.write_table(noons, "noon_local.parquet", use_deprecated_int96_timestamps=True)

ids = [2**40 if n == 12345 else n for n in range(20000)]
names = [None if n == 15000 else "a\0" if n == 17000 else "a" for n in range(20000)]
bad = pa.table({"id": ids, "name": names, "price": [1.0] * 20000})
pq.write_table(bad, "bad.parquet", row_group_size=3000)

annotated = """SELECT INTERVAL '1 year 2 months 3 days 700 hours' AS span, [span, NULL] AS spans,
    '550e8400-e29b-41d4-a716-446655440000'::uuid AS token, [token] AS tokens,
    [1.50::decimal(5,2)] AS prices"""
duckdb.execute(f"COPY ({annotated}) TO 'annotated.parquet'")
unmarked = {"word": pa.array([b"a"]).dictionary_encode(), "words": pa.array([[b"a"]])}
pq.write_table(pa.table(unmarked), "unmarked.parquet")
fixed = {"word": pa.array([b"b"], pa.binary(1)), "words": pa.array([[b"b"]], pa.list_(pa.binary(1)))}
pq.write_table(pa.table(fixed), "fixed.parquet")
reals = pa.array([12345.67, 1234567, 0.1, 20, -1e-7, float("nan"), float("-inf"), None], pa.float32())
pq.write_table(pa.table({"n": range(8), "amount": reals}), "reals.parquet")
doubles = [1234567890123456.0, 12345678901234.56, 0.1 + 0.2, -0.0, 1e22, -1e-7, float("inf"), None]
lists = {
    "doubles": [[it, None] for it in doubles],
    "reals": pa.array([[it] for it in reals.to_pylist()], pa.list_(pa.float32())),
}
pq.write_table(pa.table({"n": range(8), "amount": doubles, **lists}), "doubles.parquet")

os.mkdir("encodings")
words = [f"a long prefix {n}" if n % 7 else None for n in range(3000)]
table = pa.table({
    "id": range(3000),
    "word": words,
    "words": pa.array([[word, "b"] for word in words], pa.large_list(pa.string())),
    "pair": pa.array([[n, 1] for n in range(3000)], pa.list_(pa.int32(), 2)),
})
for encoding in [None, "PLAIN", "DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"]:
    chosen = encoding and {"word": encoding, "words.list.element": encoding}
    for version in ["1.0", "2.0"]:
        for codec in ["gzip", "none"]:
            pq.write_table(
                table, f"encodings/{encoding}-{version}-{codec}.parquet", compression=codec,
                use_dictionary=not encoding, column_encoding=chosen, data_page_version=version,
                data_page_size=4000, write_page_checksum=True,
            )
