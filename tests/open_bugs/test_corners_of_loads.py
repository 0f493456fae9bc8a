"""A load should change no digit of a whole number."""

import lab
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@pytest.fixture
def client(tmp_path):
    with lab.System(workers=2, file_locations=tmp_path) as system, system.connect() as connection:
        connection.execute("CREATE TABLE t (n numeric)")
        yield connection


def test_a_whole_double_keeps_its_digits(client, tmp_path):
    pq.write_table(pa.table({"n": [1234567890123456.0]}), tmp_path / "a.parquet")
    client.execute(f"COPY t FROM '{tmp_path}/a.parquet'")
    assert lab.outcome(client, "SELECT n::text FROM t") == [("1234567890123456",)]
