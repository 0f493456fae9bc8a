"""An export whose gateway dies between two moves leaves its mark beside some of its files."""

import lab
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_an_export_can_be_run_again_into_the_folder_of_one_that_died(tmp_path):
    export = f"COPY (SELECT 1) TO '{tmp_path}/'"
    with lab.System(workers=2, file_locations=tmp_path) as system:
        system.connect().execute(export)
        [part] = tmp_path.glob("part-*")
        (tmp_path / f"_incomplete-{part.stem[-8:]}").touch()
        assert lab.outcome(system.connect(), export) == "COPY 1"
