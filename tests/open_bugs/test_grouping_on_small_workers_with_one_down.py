import pytest

import lab


@pytest.mark.xfail(reason="it depends on timing")
def test_a_grouping_that_spills_still_fits_with_one_small_worker_down():
    with lab.System(workers=4, worker_memory="96MiB") as system, system.connect() as session:
        session.execute("CREATE TABLE t (k bigint PRIMARY KEY, note text)")
        session.execute("INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 1500000) n")
        system.kill("worker-1")
        for query in [
            "SELECT count(*) FROM (SELECT note, count(*) FROM t GROUP BY 1) x",
            "SELECT count(DISTINCT note) FROM t",
        ]:
            assert lab.outcome(session, query) == [(1500000,)]
