"""A scheduler's night against the database at the URL given. It passes on PostgreSQL too."""

import datetime
import sys
import threading
from decimal import Decimal

import psycopg

SETUP = """
CREATE TABLE sale (day date, store int, amount numeric(10,2));
INSERT INTO sale SELECT date '2026-03-01' + n % 3, n % 10, 1.25 FROM generate_series(1, 3000) n;
CREATE TABLE takings (day date, store int, total numeric(14,2), PRIMARY KEY (day, store));
CREATE PROCEDURE close_days(first date, last date, INOUT written bigint DEFAULT 0)
LANGUAGE plpgsql AS $$
DECLARE
    today date := first;
    added bigint;
BEGIN
    WHILE today <= last LOOP
        DELETE FROM takings WHERE day = today;
        INSERT INTO takings
            SELECT day, store, sum(amount) FROM sale WHERE day = today GROUP BY 1, 2;
        GET DIAGNOSTICS added = ROW_COUNT;
        IF added = 0 THEN
            RAISE EXCEPTION 'no sales on %', today USING ERRCODE = 'no_data_found';
        END IF;
        COMMIT;
        RAISE NOTICE 'closed %', today;
        written := written + added;
        today := today + 1;
    END LOOP;
END $$"""
FIRST, JOB = datetime.date(2026, 3, 1), 42


def one(connection, sql, *parameters):
    return connection.execute(sql, parameters).fetchone()[0]


job, rival = (psycopg.connect(sys.argv[1], autocommit=True) for _ in range(2))
job.execute(SETUP)
notices = []
job.add_notice_handler(lambda notice: notices.append(notice.message_primary))

assert one(job, "SELECT pg_try_advisory_lock(%s)", JOB)
assert not one(rival, "SELECT pg_try_advisory_lock(%s)", JOB)
try:
    job.execute("CALL close_days(%s, %s)", [FIRST, FIRST + datetime.timedelta(5)])
    raise AssertionError("a day without sales was closed")
except psycopg.errors.NoDataFound as error:
    assert error.diag.message_primary == "no sales on 2026-03-04"
    assert "close_days(date,date,bigint) line 12" in error.diag.context, error.diag.context
assert notices == [f"closed 2026-03-0{day}" for day in (1, 2, 3)]
assert one(rival, "SELECT sum(total) FROM takings") == Decimal("3750.00")

# From its sixth run the driver prepares the call.
for _ in range(7):
    assert one(job, "CALL close_days(%s, %s)", FIRST, FIRST + datetime.timedelta(1)) == 20

waiter = threading.Thread(target=rival.execute, args=["SELECT pg_advisory_lock(%s)", [JOB]])
waiter.start()
job.close()
waiter.join()
assert one(rival, "SELECT pg_advisory_unlock(%s)", JOB)
assert one(rival, "SELECT count(*) FROM takings") == 30
