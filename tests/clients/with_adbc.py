"""ADBC, which moves Arrow tables by binary COPY, and Polars on top of it."""

import datetime
import sys

import adbc_driver_postgresql.dbapi
import polars

url = sys.argv[1]
sales = polars.DataFrame(
    {
        "id": [1, 2, 3],
        "store": ["North", "South", None],
        "amount": [1.5, 2.25, 4.0],
        "paid": [True, False, None],
        "day": [datetime.date(2026, 3, day) for day in (1, 2, 3)],
        "at": [datetime.datetime(2026, 3, 1, hour) for hour in (9, 10, 11)],
    }
)
assert sales.write_database("sale", url, engine="adbc") == 3
sales.write_database("sale", url, engine="adbc", if_table_exists="replace")
assert polars.read_database_uri("SELECT * FROM sale ORDER BY id", url, engine="adbc").equals(sales)

with adbc_driver_postgresql.dbapi.connect(url) as connection, connection.cursor() as cursor:
    assert connection.adbc_get_info()["vendor_name"] == "PostgreSQL"
    assert connection.adbc_get_table_schema("sale").names == sales.columns
    objects = connection.adbc_get_objects(db_schema_filter="public", table_name_filter="sale")
    [database] = [it for it in objects.read_all().to_pylist() if it["catalog_db_schemas"]]
    [table] = database["catalog_db_schemas"][0]["db_schema_tables"]
    columns = sorted(table["table_columns"], key=lambda column: column["ordinal_position"])
    assert [column["column_name"] for column in columns] == sales.columns

    cursor.executemany("INSERT INTO sale (id, store) VALUES ($1, $2)", [(4, "East"), (5, "West")])
    cursor.execute("SELECT count(*), sum(amount)::numeric(9, 2), array_agg(id ORDER BY id) FROM sale")
    assert cursor.fetchall() == [(5, "7.75", [1, 2, 3, 4, 5])]
    connection.rollback()
    totals = polars.read_database("SELECT sum(amount) AS total FROM sale", connection)
    assert totals["total"].to_list() == [7.75]
