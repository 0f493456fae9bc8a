"""With two workers down, a bulk change whose rows and parent rows are all on the others is
accepted."""

import contextlib

import psycopg
import pytest

import lab


@contextlib.contextmanager
def stores(count=40):
    """A system, a connection, and the ids of the stores that worker 3 holds."""
    with lab.System() as system, system.connect() as connection:
        connection.execute("CREATE TABLE store (id int PRIMARY KEY)")
        connection.execute(f"INSERT INTO store SELECT generate_series(1, {count})")
        connection.execute(
            "CREATE TABLE sale (id int, seller int REFERENCES store) DISTRIBUTED BY (id)"
        )
        locate = "SELECT primary_worker FROM understudy.locate('store', {})"
        is_safe = lambda id: lab.outcome(connection, locate.format(id)) == [("worker-3",)]
        yield system, connection, list(filter(is_safe, range(1, count + 1)))


def insert(id):
    return f"INSERT INTO sale SELECT {id}, {id} FROM generate_series(1, 5000)"


def lose_two(system, connection, id):
    """Returns once the gateway knows of the outage."""
    system.kill("worker-0", "worker-1")
    connection.execute(insert(id))


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_bulk_insert_has_many_distribution_values():
    with stores(1600) as (system, connection, ids):
        connection.execute("CREATE TABLE line (id int, n int, UNIQUE (id, n)) DISTRIBUTED BY (id)")
        lose_two(system, connection, ids[0])
        many = f"INSERT INTO line SELECT unnest(ARRAY{ids[:300]}), 1"
        assert lab.outcome(connection, many) == "INSERT 0 300"


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_bulk_insert_names_many_parents():
    with stores(9000) as (system, connection, ids):
        lose_two(system, connection, ids[0])
        many = f"INSERT INTO sale SELECT {ids[0]}, unnest(ARRAY{ids[:2100]})"
        assert lab.outcome(connection, many) == "INSERT 0 2100"


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SystemError)
def test_a_copy_needs_only_the_parents_that_it_names():
    with stores() as (system, connection, [id, *_]):
        connection.execute(f"INSERT INTO sale SELECT {id}, id FROM store")
        lose_two(system, connection, id)
        with connection.cursor().copy("COPY sale FROM STDIN") as copy:
            copy.write(f"{id}\t{id}\n" * 50000)


# Not strict, since the statement has to come before the evictions.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_a_later_statement_of_a_transaction_is_the_first_to_meet_the_outage():
    with stores() as (system, connection, [id, *_]):
        connection.execute("BEGIN")
        connection.execute(f"SELECT * FROM store WHERE id = {id}")
        system.pause("worker-0", "worker-1")
        found = lab.outcome(connection, insert(id))
        system.kill("worker-0", "worker-1")
        assert found == "INSERT 0 5000"
