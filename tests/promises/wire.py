"""Sends many statements before it reads any answer.

Psycopg's own pipelines write each statement as it comes, so a busy client would leave pauses
between them. This gives them all to libpq first."""

import re
import select

import psycopg
from psycopg.pq import ConnStatus, ExecStatus

# In one simple query; in a pipeline with one Sync; or with a Sync after each statement.
WAYS = "text", "pipeline", "syncs"


def exchange(pgconn, way, statements, answers, prepared):
    """Each statement is a text and its parameters, which are integers. `prepared` has the names of
    the texts that this connection has prepared, or is None if it prepares none."""
    if way == "text":
        pgconn.send_query("; ".join(_written_out(*it) for it in statements).encode())
        return _receive(pgconn, 0, answers)
    for text, _ in statements if prepared is not None else ():
        if text not in prepared:
            pgconn.send_prepare(name := b"ahead%d" % len(prepared), text.encode())
            _receive(pgconn, 0, [])
            prepared[text] = name
    pgconn.enter_pipeline_mode()
    for nth, (text, parameters) in enumerate(statements, 1):
        values = [b"%d" % value for value in parameters]
        if prepared is None:
            pgconn.send_query_params(text.encode(), values)
        else:
            pgconn.send_query_prepared(prepared[text], values)
        if way == "syncs" or nth == len(statements):
            pgconn.pipeline_sync()
    _receive(pgconn, len(statements) if way == "syncs" else 1, answers)


def _written_out(text, parameters):
    return re.sub(r"\$(\d+)", lambda place: str(parameters[int(place[1]) - 1]), text)


def _receive(pgconn, syncs, answers):
    errors = []
    for result in _results(pgconn, syncs):
        if result.status == ExecStatus.FATAL_ERROR:
            errors.append(psycopg.errors.error_from_result(result))
        elif not errors:
            values = [int(result.get_value(row, 0)) for row in range(result.ntuples)]
            answers.append([result.command_status.decode(), *values])
    if errors:
        raise errors[0]


def _results(pgconn, syncs):
    while pgconn.flush():
        select.select([], [pgconn.socket], [])
    while True:
        while pgconn.is_busy():
            select.select([pgconn.socket], [], [])
            pgconn.consume_input()
        if pgconn.status == ConnStatus.BAD:
            raise psycopg.OperationalError("the connection is lost")
        if (result := pgconn.get_result()) is None:
            if not syncs:
                return
        elif result.status != ExecStatus.PIPELINE_SYNC:
            yield result
        elif not (syncs := syncs - 1):
            return pgconn.exit_pipeline_mode()
