"""with_messages.py URL: sequences of the protocol's messages, as drivers and pools send them."""

import sys
import time

from wire import (
    COPY_DONE,
    FLUSH,
    SYNC,
    Wire,
    binary_copy,
    bind,
    copy_data,
    describe,
    execute,
    message,
    only,
    parse,
    query,
    run,
)

URL = sys.argv[1]


def check(test):
    wire = Wire(URL, 120)
    test(wire)
    wire.close()


def answer(wire, text):
    return only("DE!", wire.ask(query(text)))


@check
def a_changed_result_is_refused_at_bind_so_that_drivers_prepare_again(wire):
    other = Wire(URL, 120)
    for text in "SELECT * FROM item WHERE sku = 1", "UPDATE item SET sku = 1 RETURNING *":
        for change in (
            "DROP TABLE item; CREATE TABLE item (sku int, cost numeric(6, 2), price numeric(6, 2))",
            "ALTER TABLE item ADD note text",
            "ALTER TABLE item RENAME cost TO margin",
            "ALTER TABLE item ALTER cost TYPE numeric(6, 3)",
        ):
            columns = "sku int, price numeric(6, 2), cost numeric(6, 2)"
            assert answer(other, f"DROP TABLE IF EXISTS item; CREATE TABLE item ({columns})") == []
            assert only("E", wire.ask(run("DEALLOCATE ALL"), parse(text, "s"), SYNC)) == []
            assert answer(other, "ALTER TABLE item ADD CHECK (sku > 0)") == []
            assert only("E", wire.ask(bind(statement="s"), execute(), SYNC)) == []
            assert answer(other, change) == []
            assert wire.ask(bind(statement="s"), execute(), SYNC)[0] == ("E", "0A000"), change
            assert wire.fields["R"] == b"RevalidateCachedQuery"


@check
def a_prepared_fetch_has_the_columns_of_its_present_cursor(wire):
    answer(wire, "BEGIN; DECLARE c CURSOR FOR SELECT 1 AS price")
    wire.ask(parse("FETCH c", "s"), SYNC)
    answer(wire, "CLOSE c; DECLARE c CURSOR FOR SELECT 2 AS cost")
    columns, row = only("TDE", wire.ask(bind(statement="s"), describe(), execute(), SYNC))
    assert (columns[0][0], row) == (b"cost", [b"2"])


@check
def set_config_holds_for_the_next_message(wire):
    for tenant in "north", "south":
        answer(wire, f"CREATE SCHEMA {tenant}; SET search_path = {tenant}")
        answer(wire, f"CREATE TABLE account AS SELECT '{tenant}' AS owner")
    wire.ask(parse("SELECT owner, $1::date FROM account", "s"), SYNC)
    change = (
        "SELECT set_config('search_path', 'north', false), set_config('DateStyle', 'DMY', true)"
    )
    answers = wire.ask(run(change), bind(["01/02/2024"], "s"), execute(), SYNC)
    assert only("DE", answers)[-1] == [b"north", b"2024-02-01"]
    change = "SELECT set_config('client_encoding', 'LATIN1', false)"
    answers = wire.ask(run(change), run(b"SELECT length('\xc3\xa9')"), SYNC)
    assert only("DE", answers)[-1] == [b"2"]


@check
def calls_of_set_config_apply_in_their_order(wire):
    answer(wire, "CREATE ROLE reader; CREATE USER ann; GRANT reader TO ann")
    user = "set_config('session_authorization', 'ann', false)"
    answer(wire, f"SELECT {user}, set_config('role', 'reader', false)")
    assert answer(wire, "SELECT current_user") == [[b"reader"]]
    answer(wire, "BEGIN; SELECT set_config('a.b', '1', true), set_config('a.b', '2', false)")
    answer(wire, "SELECT set_config('a.c', '3', false), set_config('a.c', '4', true)")
    assert answer(wire, "SHOW a.b; SHOW a.c; COMMIT; SHOW a.c") == [[b"2"], [b"4"], [b"3"]]


@check
def discard_all_stands_alone_and_is_never_undone(wire):
    answer(wire, "CREATE TEMP TABLE basket (k int); CREATE ROLE tenant; SET ROLE tenant")
    assert answer(wire, "SELECT 1; DISCARD ALL")[-1] == "25001"
    assert only("E", wire.ask(run("SELECT 1"), run("DISCARD ALL"), SYNC)) == ["25001"]
    assert only("E", wire.ask(run("DISCARD ALL"), run("SELECT 1 / 0"), SYNC)) == ["22012"]
    assert answer(wire, "SELECT current_user = session_user; TABLE basket") == [[b"t"], "42P01"]


@check
def a_cursor_moves_past_a_fetch_whose_portal_is_left(wire):
    answer(wire, "BEGIN; DECLARE c CURSOR FOR SELECT n FROM generate_series(1, 50000) n ORDER BY n")
    for count, first in (1, b"1"), (40000, b"2"), (1, b"40002"):
        answers = wire.ask(parse(f"FETCH {count} c"), bind(), execute(rows=1), SYNC)
        assert only("DE", answers) == [[first]]


@check
def a_cursor_skips_no_rows_after_a_cancelled_fetch(wire):
    rows = "SELECT n, repeat('x', 1000) FROM generate_series(1, 60000) n ORDER BY n"
    answer(wire, f"DECLARE c CURSOR WITH HOLD FOR {rows}")
    # The answer is far larger than the sockets' buffers, so it is still being sent.
    first = wire.ask(query("FETCH 59999 c"), until="D")
    wire.cancel()
    first += wire.ask()
    assert answer(wire, "FETCH c")[0] == ("55000" if only("E", first) else [b"60000", b"x" * 1000])


@check
def the_unnamed_statement_ends_with_the_next_one_even_if_that_fails(wire):
    for following in parse("TABLE missing") + SYNC, query("SELECT 2"):
        wire.ask(parse("SELECT 1"), SYNC)
        wire.ask(following)
        assert only("DE", wire.ask(bind(), execute(), SYNC)) == ["26000"]


@check
def a_cancel_that_finds_nothing_running_is_forgotten(wire):
    wire.ask(parse("SELECT generate_series(1, 2)"), bind(), execute(rows=1), FLUSH, until="s")
    wire.cancel()
    assert only("DE", wire.ask(execute(), SYNC)) == [[b"2"]]


@check
def changes_run_although_their_answers_are_not_asked_for(wire):
    other = Wire(URL, 120)
    answer(wire, "CREATE TABLE unasked (k int PRIMARY KEY)")
    wire.send(run("INSERT INTO unasked VALUES (1)"), run("INSERT INTO unasked VALUES (2)"))
    answer(other, "SET lock_timeout = 50")
    while answer(other, "BEGIN; LOCK unasked") != ["55P03"]:
        answer(other, "ROLLBACK")
        time.sleep(0.05)
    assert only("CE", wire.ask(SYNC)) == ["INSERT 0 1"] * 2


@check
def a_pipeline_is_run_under_the_table_as_it_now_is(wire):
    other = Wire(URL, 120)
    answer(wire, "CREATE TABLE altered (k int PRIMARY KEY, v int DEFAULT 0)")
    wire.ask(parse("INSERT INTO altered (k) VALUES ($1)", "s"), SYNC)
    for nth in range(1, 20):
        answer(other, f"ALTER TABLE altered ALTER v SET DEFAULT {nth}")
        inserts = [bind([str(10 * nth + it)], "s") + execute() for it in range(3)]
        assert only("CE", wire.ask(*inserts, SYNC)) == ["INSERT 0 1"] * 3
    assert answer(wire, "SELECT count(*) FROM altered WHERE v = k / 10") == [[b"57"]]


@check
def a_long_pipeline_fails_at_its_own_statement(wire):
    answer(wire, "CREATE TABLE long (id serial, k int PRIMARY KEY)")
    inserts = [bind([str(k % 2_500)]) + execute() for k in range(3_000)]
    answers = wire.ask(parse("INSERT INTO long (k) VALUES ($1)"), *inserts, SYNC)
    assert only("CE", answers) == ["INSERT 0 1"] * 2_500 + ["23505"]
    assert answer(wire, "SELECT count(*), nextval('long_id_seq') FROM long") == [[b"0", b"2502"]]


@check
def a_declared_cursor_is_a_portal(wire):
    answer(wire, "BEGIN; DECLARE sales CURSOR FOR SELECT generate_series(1, 5)")
    kinds = [kind for kind, _ in wire.ask(execute("sales", 2), SYNC)]
    assert kinds == ["D", "D", "s", "Z"]
    assert answer(wire, "FETCH sales") == [[b"3"]]
    assert only("DC", wire.ask(execute("sales"), SYNC)) == [[b"4"], [b"5"], "SELECT 2"]
    wire.ask(message(b"C", b"Psales\0"), SYNC)
    assert answer(wire, "FETCH sales") == ["34000"]
    answer(wire, "ROLLBACK")


@check
def odd_bytes_end_no_session(wire):
    assert answer(wire, b"SELECT 'Jos\xe9'") == ["22021"]
    assert only("E!", wire.ask(run(b"SELECT 'Jos\xe9'"), SYNC)) == ["22021"]
    assert answer(wire, "\fSELECT 1\f;\n\f\n") == [[b"1"]]


@check
def nothing_may_follow_the_trailer_of_binary_data(wire):
    answer(wire, "CREATE TABLE joined (k int)")
    # With the last of these, the first trailer ends just after the first megabyte.
    for rows in 100, 60000, 104856:
        wire.ask(query("COPY joined FROM STDIN (FORMAT binary)"), until="G")
        stream = copy_data(binary_copy(range(rows)))
        assert only("CE", wire.ask(stream, stream, COPY_DONE)) == ["22P04"]
        wire.ask(query("COPY joined FROM STDIN (FORMAT binary)"), until="G")
        assert only("CE", wire.ask(stream, COPY_DONE)) == [f"COPY {rows}"]
