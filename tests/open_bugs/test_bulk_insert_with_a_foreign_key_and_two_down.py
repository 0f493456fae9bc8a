"""With two workers down, a bulk insert whose rows and parent row are all on the others is
accepted."""

import pytest

import lab


@pytest.mark.xfail(reason="it depends on timing")
def test_a_bulk_insert_with_a_foreign_key_needs_only_the_slices_that_it_writes():
    with lab.System() as system, system.connect() as connection:
        connection.execute("CREATE TABLE store (id int PRIMARY KEY)")
        connection.execute("INSERT INTO store SELECT generate_series(1, 40)")
        for name, reference in ("plain", ""), ("sale", "REFERENCES store"):
            connection.execute(
                f"CREATE TABLE {name} (id int {reference}, n int, PRIMARY KEY (id, n)) DISTRIBUTED "
                "BY (id)"
            )
        worker_of = lambda id: lab.outcome(
            connection, f"SELECT primary_worker FROM understudy.locate('store', {id})"
        )
        id = next(id for id in range(1, 41) if worker_of(id) == [("worker-3",)])
        system.kill("worker-0", "worker-1")
        insert = f"INSERT INTO {{}} SELECT {id}, n FROM generate_series(1, 50000) n"
        assert lab.outcome(connection, insert.format("plain")) == "INSERT 0 50000"
        assert lab.outcome(connection, insert.format("sale")) == "INSERT 0 50000"
