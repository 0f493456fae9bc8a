"""A batch with random keys ends although workers die one at a time, more often than it takes to
run."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import lab


@pytest.mark.xfail(reason="it depends on timing")
def test_a_batch_with_random_keys_keeps_its_progress_through_deaths():
    with (
        lab.System(workers=8) as system,
        system.connect() as connection,
        ThreadPoolExecutor(1) as pool,
    ):
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, note text)")
        connection.execute("CREATE TABLE copy (id uuid PRIMARY KEY, note text)")
        connection.execute("INSERT INTO t SELECT i, md5(i::text) FROM generate_series(1, 100000) i")
        batch = "INSERT INTO copy SELECT gen_random_uuid(), md5(repeat(note, {})) FROM t"
        began = time.monotonic()
        connection.execute(batch.format(200))
        # About six seconds of work, on any machine.
        repeats = int(200 * 6 / (time.monotonic() - began))
        connection.execute("SET statement_timeout = '40s'")
        outcome = pool.submit(lab.outcome, connection, batch.format(repeats))
        for worker in itertools.cycle(f"worker-{n}" for n in range(8)):
            time.sleep(0.5)
            if outcome.done():
                break
            system.kill(worker)
            lab.wait_until(lambda: not system.node(worker)["pid"], 20, f"{worker} is gone")
            system.start(worker)
        assert outcome.result() == "INSERT 0 100000"
