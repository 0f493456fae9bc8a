"""With two workers down, a bulk change whose rows and parent rows are all on the others is
accepted."""

import contextlib

import psycopg
import pytest

import lab


@contextlib.contextmanager
def stores():
    """A system, a connection, and the ids of the stores that worker 3 holds."""
    with lab.System() as system, system.connect() as connection:
        connection.execute("CREATE TABLE store (id int PRIMARY KEY)")
        connection.execute("INSERT INTO store SELECT generate_series(1, 40)")
        connection.execute(
            "CREATE TABLE sale (id int, seller int REFERENCES store) DISTRIBUTED BY (id)"
        )
        locate = "SELECT primary_worker FROM understudy.locate('store', {})"
        is_safe = lambda id: lab.outcome(connection, locate.format(id)) == [("worker-3",)]
        yield system, connection, list(filter(is_safe, range(1, 41)))


def insert(id):
    return f"INSERT INTO sale SELECT {id}, {id} FROM generate_series(1, 5000)"


def lose_two(system, connection, id):
    """Returns once the gateway knows of the outage."""
    system.kill("worker-0", "worker-1")
    connection.execute(insert(id))


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SystemError)
def test_the_distribution_values_of_a_bulk_insert_have_many_combinations():
    with stores() as (system, connection, [id, *_]):
        connection.execute("CREATE TABLE line (a int, b int, UNIQUE (a, b)) DISTRIBUTED BY (a, b)")
        locate = "SELECT primary_worker FROM understudy.locate('line', {0}, {0})"
        is_safe = lambda n: connection.execute(locate.format(n)).fetchall() == [("worker-3",)]
        safe = list(filter(is_safe, range(800)))[:120]
        lose_two(system, connection, id)
        many = f"INSERT INTO line SELECT n, n FROM unnest(ARRAY{safe}) n"
        connection.execute(many)


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SystemError)
def test_a_copy_needs_only_the_parents_that_it_names():
    with stores() as (system, connection, [id, *_]):
        connection.execute(f"INSERT INTO sale SELECT {id}, id FROM store")
        lose_two(system, connection, id)
        with connection.cursor().copy("COPY sale FROM STDIN") as copy:
            copy.write(f"{id}\t{id}\n" * 50000)


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SystemError)
def test_a_new_table_may_refer_to_one_whose_rows_are_partly_down():
    with stores() as (system, connection, [id, *_]):
        lose_two(system, connection, id)
        connection.execute("CREATE TABLE till (store int REFERENCES store)")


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


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SystemError)
def test_a_commit_follows_an_undone_bulk_insert_of_many_distribution_values():
    with stores() as (system, connection, [id, *_]):
        connection.execute(
            "CREATE TABLE line (a int, b int, PRIMARY KEY (a, b)) DISTRIBUTED BY (a)"
        )
        locate = "SELECT primary_worker FROM understudy.locate('line', {})".format
        safe = [n for n in range(1600) if lab.outcome(connection, locate(n)) == [("worker-3",)]]
        many = f"INSERT INTO line SELECT * FROM unnest(ARRAY{safe}), generate_series(1, 20)"
        lose_two(system, connection, id)
        assert lab.outcome(connection, f"BEGIN; SAVEPOINT s; {many}; ROLLBACK TO s") == "BEGIN"
        connection.execute(f"INSERT INTO line VALUES ({safe[0]}, 0); COMMIT")
