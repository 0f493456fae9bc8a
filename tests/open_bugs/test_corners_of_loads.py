"""A load should take no row twice, and change no digit of a whole number."""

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


def test_a_folder_that_was_put_aside_is_not_loaded_in_silence(client, tmp_path):
    (tmp_path / "may.csv").write_text("1\n")
    (tmp_path / "may.csv.old").mkdir()
    (tmp_path / "may.csv.old" / "part-0.csv").write_text("1\n")
    assert lab.outcome(client, f"COPY t FROM '{tmp_path}/*' (FORMAT csv)") in ("COPY 1", "22023")


def test_a_whole_double_keeps_its_digits(client, tmp_path):
    pq.write_table(pa.table({"n": [1234567890123456.0]}), tmp_path / "a.parquet")
    client.execute(f"COPY t FROM '{tmp_path}/a.parquet'")
    assert lab.outcome(client, "SELECT n::text FROM t") == [("1234567890123456",)]
