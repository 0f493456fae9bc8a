"""With two workers down, a query is answered if all its rows are on the others."""

import lab
import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SystemError)
def test_a_subquery_needs_only_the_many_keys_of_its_query():
    with lab.System() as system, system.connect() as client:
        client.execute("CREATE TABLE store (id int PRIMARY KEY)")
        client.execute("CREATE TABLE sale (id int) DISTRIBUTED BY (id)")
        client.execute("INSERT INTO store SELECT generate_series(1, 400)")
        client.execute("INSERT INTO sale TABLE store")
        locate = "SELECT primary_worker FROM understudy.locate('store', {})".format
        safe = [id for id in range(1, 401) if lab.outcome(client, locate(id)) == [("worker-3",)]]
        system.kill("worker-0", "worker-1")
        client.execute(
            f"SELECT count(*) FROM store WHERE id IN {tuple(safe[:40])}"
            " AND EXISTS (SELECT FROM sale WHERE sale.id = store.id)"
        )
