"""A query that fits alone gets its turn beside an unbroken stream of another user's."""

import threading

import pytest
from lab import System, outcome

LONG_TEXT = (
    "SELECT length(string_agg(repeat(md5(g::text), 32), '')) FROM generate_series(1, 39936) g"
)
# It keeps a hash table of tens of megabytes at the gateway until its timeout.
ENDLESS_JOIN = """SELECT count(*) FROM generate_series(1, 1000000000000) b
    JOIN generate_series(1, 1000000) a ON (b % 1000000) * 1000003::int8 = a * 1000003::int8"""


# Not strict, since an attempt may fall into a gap between the others.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_a_query_that_fits_alone_is_not_refused_for_ever_newer_ones():
    with System(workers=2, gateway_memory="256MiB") as system, system.connect() as client:
        assert outcome(client, LONG_TEXT) == [(40894464,)]
        client.execute("CREATE USER ann")
        done = threading.Event()

        def crowd(milliseconds):
            with system.connect(user="ann") as other:
                other.execute(f"SET statement_timeout = {milliseconds}")
                while not done.is_set():
                    outcome(other, ENDLESS_JOIN)

        threads = [threading.Thread(target=crowd, args=[it]) for it in (3100, 4300)]
        [thread.start() for thread in threads]
        done.wait(2)
        # Its attempts go on for minutes. Each of the others' queries ends within 5 s.
        client.execute("SET statement_timeout = '20s'")
        answer = outcome(client, LONG_TEXT)
        done.set()
        [thread.join() for thread in threads]
        assert answer == [(40894464,)]
