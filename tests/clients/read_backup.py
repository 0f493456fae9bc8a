"""Reads the backup that the system tests make, with nothing but pyarrow."""

import datetime
import decimal
import pathlib
import sys

import pyarrow.compute
import pyarrow.parquet

tables = pathlib.Path(sys.argv[1]) / "tables"
assert sorted(path.name for path in tables.parent.iterdir()) == ["manifest.json", "tables"]

accounts = pyarrow.parquet.read_table(tables / "shop.account")
assert accounts.column_names == ["id", "balance"]
assert pyarrow.compute.sum(accounts["balance"]).as_py() == decimal.Decimal("2000000.00")

empty = pyarrow.parquet.read_table(tables / "public.empty")
assert (empty.column_names, empty.num_rows) == (["id"], 0)

odd = pyarrow.parquet.read_table(next(tables.glob("public.odd*"))).to_pylist()
[row] = [row for row in odd if row["flag"]]
assert list(row) == "flag small ratio note raw day moment local instant span later".split()
assert (row["note"], row["raw"], row["later"]) == ("crème", b"\x00\xff", 7)
assert row["instant"] == datetime.datetime(2024, 2, 28, 23, 2, 3, tzinfo=datetime.timezone.utc)
assert row["span"] == {"months": 1, "days": -2, "nanoseconds": 3000}
