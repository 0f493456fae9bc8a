"""Nothing tells a Delta Lake table from plain files, if the nodes may not look at its log."""

import lab
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_table_is_refused_although_its_log_is_a_link_that_leads_out(tmp_path):
    table, log = tmp_path / "stock", tmp_path / "log"
    (table / "day=1").mkdir(parents=True)
    (table / "day=1/part-0.csv").write_text("1\n")
    log.mkdir()
    (table / "_delta_log").symlink_to(log)
    with lab.System(workers=2, file_locations=table) as system, system.connect() as client:
        client.execute("CREATE TABLE t (n int)")
        assert lab.outcome(client, f"COPY t FROM '{table}/day=1/' (FORMAT csv)") == "0A000"
