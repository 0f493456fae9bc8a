"""asyncpg, which speaks only the binary format and looks types up in the catalog. It passes on PostgreSQL too."""

import asyncio
import datetime
import sys
from decimal import Decimal

import asyncpg

URL = sys.argv[1]
ROW = (
    1, 2**40, 1.5, Decimal("12345.67"), "crème fraîche", True, datetime.date(2026, 12, 31),
    datetime.datetime(2026, 12, 31, 23, 59, 58, 123456, datetime.timezone.utc), datetime.timedelta(days=3, seconds=5),
)


async def main():
    connection = await asyncpg.connect(URL)
    await connection.execute(
        """CREATE TABLE item (id int PRIMARY KEY, big bigint, weight double precision, price numeric(12,2),
           name text, fresh boolean, sold date, seen timestamptz, keeps interval)"""
    )
    assert tuple(await connection.fetchrow("INSERT INTO item VALUES ($1,$2,$3,$4,$5,$6,$7,$8,$9) RETURNING *", *ROW)) == ROW
    await connection.executemany("INSERT INTO item (id, big) VALUES ($1, $2)", [(n, n) for n in range(2, 100)])
    records = [(n, f"item {n}") for n in range(100, 5_000)]
    assert await connection.copy_records_to_table("item", records=records, columns=["id", "name"]) == "COPY 4900"

    # A preparation, which ends in Flush, fixes no snapshot for the statements after it.
    other = await asyncpg.connect(URL)
    await other.execute("CREATE TABLE delivery (id int)")
    await connection.prepare("SELECT $1::int")
    await other.execute("INSERT INTO delivery VALUES (1)")
    async with connection.transaction():
        assert await connection.fetchval("SELECT count(*) FROM delivery") == 1

    # Without its cache it parses a query twice, and decodes the rows by the first description.
    uncached = await asyncpg.connect(URL, statement_cache_size=0)
    await other.execute("CREATE TABLE offer AS SELECT 1 AS id, 500 AS price")

    async def rebuild():
        for columns in ["500 AS price, 1 AS id", "1 AS id, 500 AS price"] * 15:
            await other.execute(f"DROP TABLE offer; CREATE TABLE offer AS SELECT {columns}")

    rebuilding = asyncio.create_task(rebuild())
    while not rebuilding.done():
        assert dict(await uncached.fetchrow("SELECT * FROM offer")) == {"id": 1, "price": 500}
    await rebuilding

    # Nor does a query that the driver gives up after its preparation fix a snapshot.
    deliveries = "SELECT count(*) FROM delivery WHERE id > $1"
    [refusal] = await asyncio.gather(uncached.fetchval(deliveries, "none"), return_exceptions=True)
    assert isinstance(refusal, asyncpg.DataError)
    await other.execute("INSERT INTO delivery VALUES (2)")
    assert await uncached.fetchval(deliveries, 0) == 2
    # Nor does one that is run long after it.
    late = await uncached.prepare("SELECT count(*) FROM delivery")
    await other.execute("INSERT INTO delivery VALUES (3)")
    assert await late.fetchval() == 3
    await uncached.close()
    await other.close()

    statement = await connection.prepare("SELECT name, price FROM item WHERE id = $1")
    assert [parameter.name for parameter in statement.get_parameters()] == ["int4"]
    assert [column.type.name for column in statement.get_attributes()] == ["text", "numeric"]
    assert await statement.fetchval(100) == "item 100"

    # The first array of a type makes asyncpg walk pg_type with a recursive query.
    assert await connection.fetchval("SELECT count(*) FROM item WHERE id = ANY($1)", [1, 2, -3]) == 2
    assert await connection.fetchval("SELECT array_agg(sold) FROM item WHERE id = 1") == [ROW[6]]

    async with connection.transaction():
        cursor = connection.cursor("SELECT id FROM item ORDER BY id", prefetch=700)
        assert [record["id"] async for record in cursor] == list(range(1, 5_000))
        cursor = await connection.cursor("SELECT id FROM item ORDER BY id")
        assert (await cursor.forward(5), await cursor.fetchrow()) == (5, (6,))
        assert (await cursor.forward(4_990), await cursor.fetchrow()) == (4_990, (4_997,))
        assert (await cursor.forward(5), await cursor.fetchrow()) == (2, None)
        try:
            async with connection.transaction():
                await connection.execute("INSERT INTO item (id) VALUES (0), (1)")
            raise AssertionError("a duplicate key was accepted")
        except asyncpg.UniqueViolationError:
            assert await connection.fetchval("SELECT min(id) FROM item") == 1

    # A portal is not moved once it has ended.
    for ending in ["ROLLBACK", "CLOSE ALL"]:
        block = connection.transaction()
        await block.start()
        cursor = await connection.cursor("UPDATE item SET big = -1 WHERE id = 2 RETURNING id")
        late_move = connection.execute(f"{ending}; MOVE 1 {cursor._portal_name}")
        [refusal] = await asyncio.gather(late_move, return_exceptions=True)
        assert isinstance(refusal, asyncpg.InvalidCursorNameError)
        await block.rollback()
    await connection.close()

    # A pool resets each connection that it takes back.
    async with asyncpg.create_pool(URL, min_size=2, max_size=4) as pool:
        names = await asyncio.gather(*(pool.fetchval("SELECT name FROM item WHERE id = $1", n) for n in range(100, 120)))
        assert names == [name for _, name in records[:20]]


asyncio.run(main())
