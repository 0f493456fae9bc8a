"""Rare changes to rows and definitions that end otherwise than in PostgreSQL 15."""

import lab
import pytest
from psycopg import errors


@pytest.fixture(scope="module")
def system():
    with lab.System(workers=2) as system:
        yield system


@pytest.fixture
def client(system):
    with system.connect() as connection:
        yield connection


@pytest.mark.xfail(strict=True, raises=errors.CheckViolation)
def test_a_policy_is_tested_before_a_constraint(client):
    client.execute("CREATE TABLE stock (n int CHECK (n > 0)); CREATE USER ann")
    client.execute("ALTER TABLE stock ENABLE ROW LEVEL SECURITY; GRANT ALL ON stock TO ann")
    client.execute("CREATE POLICY plenty ON stock USING (n > 5); SET ROLE ann")
    with pytest.raises(errors.InsufficientPrivilege):
        client.execute("INSERT INTO stock VALUES (0)")


@pytest.mark.xfail(strict=True, raises=errors.FeatureNotSupported)
def test_a_cascade_through_keys_that_share_a_column_works_beside_a_new_reference(client):
    person = "REFERENCES person ON UPDATE CASCADE"
    client.execute("CREATE TABLE person (store int, id int, PRIMARY KEY (store, id))")
    client.execute(
        "CREATE TABLE message (store int, sender int, receiver int,"
        f" FOREIGN KEY (store, sender) {person}, FOREIGN KEY (store, receiver) {person})"
    )
    client.execute("INSERT INTO person VALUES (1, 1), (1, 2)")
    client.execute("INSERT INTO message VALUES (1, 1, 1)")
    client.execute(
        "WITH moved AS (UPDATE person SET store = 2, id = 3 - id)"
        " INSERT INTO message VALUES (2, 1, 1)"
    )


@pytest.mark.xfail(strict=True, raises=errors.FeatureNotSupported)
def test_a_char_becomes_a_varchar_under_a_list_of_constants_and_a_text(client):
    client.execute("CREATE TABLE mixed (other text, c char(3) CHECK (c IN (other, 'a ', 'b ')))")
    client.execute("ALTER TABLE mixed ALTER c TYPE varchar(9)")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it gets 42601")
def test_a_long_statement_that_is_valid_is_not_called_a_syntax_error(client):
    client.execute("CREATE TABLE sale (a int)")
    numbers = ", ".join(map(str, range(11000)))
    query = f"DELETE FROM sale USING sale t JOIN sale u USING (a) AS j WHERE j.a IN ({numbers})"
    assert lab.outcome(client, query) in ["DELETE 0", "0A000"]
