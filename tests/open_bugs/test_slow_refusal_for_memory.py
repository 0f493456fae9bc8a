"""A query that is crowded out by idle cursors gains nothing by waiting for them."""

import contextlib

import pytest

import lab


@pytest.mark.xfail(reason="it depends on timing")
def test_a_query_that_idle_cursors_crowd_out_is_answered_or_refused_promptly():
    memory = {"worker_memory": "128MiB", "gateway_memory": "256MiB"}
    with lab.System(workers=4, **memory) as system, contextlib.ExitStack() as sessions:
        for rows in [1000000] * 3 + [700000, 500000, 300000, 200000, 100000, 100000, 50000]:
            other = sessions.enter_context(contextlib.closing(system.connect()))
            other.execute("SET statement_timeout = '10s'; BEGIN")
            join = (
                f"SELECT a, b FROM generate_series(1, 200000000) b JOIN generate_series(1, {rows}) "
                f"a ON (b % {rows}) * 1000003::int8 = a * 1000003::int8"
            )
            steps = [lab.outcome(other, sql) for sql in (f"DECLARE c CURSOR FOR {join}", "FETCH c")]
            assert "57014" not in steps
