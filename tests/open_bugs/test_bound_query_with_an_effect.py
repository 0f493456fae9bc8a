"""A query that must not start before its `Execute` still gives the rows as of its `Bind`."""

import asyncio

import asyncpg
import pytest

import lab


async def value_after_an_update(url, query):
    client = await asyncpg.connect(url)
    await client.execute("CREATE TABLE t AS SELECT 1 AS v; CREATE SEQUENCE s; SELECT nextval('s')")
    async with client.transaction():
        portal = await client.cursor(query)
        await client.execute("UPDATE t SET v = 2")
        row = await portal.fetchrow()
    await client.close()
    return row["v"]


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("call", ["currval('s')", "setval('s', 5)"])
def test_a_bound_query_does_not_see_a_later_change(call):
    with lab.System(workers=2) as system:
        assert asyncio.run(value_after_an_update(system.urls[0], f"SELECT v, {call} FROM t")) == 1
