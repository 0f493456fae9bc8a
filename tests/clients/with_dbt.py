"""dbt builds the project in dbt/ twice, with new sales in between. It passes on PostgreSQL too."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg

PROJECT = Path(__file__).parent / "dbt"

with psycopg.connect(sys.argv[1], autocommit=True) as connection, tempfile.TemporaryDirectory() as scratch:
    info = connection.info
    os.environ.update(PGHOST=info.host, PGPORT=str(info.port), PGUSER=info.user, PGDATABASE=info.dbname)
    os.environ.update(DBT_TARGET_PATH=scratch, DBT_LOG_PATH=scratch)

    def dbt(*command):
        subprocess.run([Path(sys.executable).with_name("dbt"), *command], cwd=PROJECT, check=True)

    def amounts(model):
        return [amount for amount, in connection.execute(f"SELECT amount FROM mart.{model} ORDER BY 1")]

    connection.execute("CREATE TABLE sale (sold_on date, sku int, quantity int)")
    connection.execute("CREATE ROLE builder; CREATE ROLE finance; CREATE ROLE buyers; GRANT SELECT ON sale TO builder")
    connection.execute(f"GRANT CREATE ON DATABASE {info.dbname} TO builder")
    os.environ.update(DBT_ROLE="builder", DBT_READER="finance")
    connection.execute("INSERT INTO sale VALUES ('2026-12-29', 1, 4), ('2026-12-30', 2, 3)")
    dbt("build")
    assert amounts("priced_sale") == amounts("product_total") == amounts("daily_total") == [5, 7.5]

    # The incremental model goes back only to its last day, and so misses the first of these.
    connection.execute("INSERT INTO sale VALUES ('2026-12-29', 1, 8), ('2026-12-30', 2, 1), ('2026-12-31', 1, 16)")
    os.environ.update(DBT_READER="buyers")
    dbt("build")
    assert amounts("product_total") == [10, 35]
    privileges = connection.execute("SELECT relacl::text FROM pg_class WHERE relname = 'daily_total'")
    assert privileges.fetchall() == [("{builder=arwdDxt/builder,buyers=r/builder}",)]
    assert amounts("daily_total") == [5, 10, 20]
    assert amounts("product_history") == [5, 7.5, 10, 35]
    assert amounts("units_sold") == [4, 28]

    dbt("docs", "generate")
    model = json.loads(Path(scratch, "catalog.json").read_text())["nodes"]["model.grocery.daily_total"]
    assert model["metadata"]["comment"] == "Each day's takings"
    assert [column["type"] for column in model["columns"].values()] == ["date", "double precision"]
