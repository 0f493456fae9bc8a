"""Each call of a function with a subquery in a policy copies the plan of a change so far."""

import lab
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_an_upsert_works_under_five_policies_that_call_a_function():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("""
            CREATE TABLE sale (id int PRIMARY KEY, region int);
            CREATE TABLE managed AS SELECT 1 AS area;
            CREATE FUNCTION manages(x int) RETURNS boolean LANGUAGE sql STABLE
                AS 'SELECT EXISTS (SELECT FROM managed WHERE area = x)';
            ALTER TABLE sale ENABLE ROW LEVEL SECURITY;
            CREATE ROLE ann; GRANT ALL ON sale, managed TO ann""")
        for n in range(5):
            client.execute(f"CREATE POLICY p{n} ON sale USING (manages(region - {n}))")
        client.execute("SET ROLE ann")
        upsert = "INSERT INTO sale VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET region = 2"
        assert lab.outcome(client, upsert) == "INSERT 0 1"
