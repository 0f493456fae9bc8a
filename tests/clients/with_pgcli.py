"""pgcli: the catalog queries from which it completes names, and its backslash commands."""

import sys

from pgcli.completion_refresher import CompletionRefresher
from pgcli.pgcompleter import PGCompleter
from pgcli.pgexecute import PGExecute
from pgspecial.main import PGSpecial
from prompt_toolkit.document import Document

session, special = PGExecute(dsn=sys.argv[1]), PGSpecial()


def run(text):
    [(_, rows, _, status, _, succeeded, _)] = session.run(text, special)
    assert succeeded, status
    return list(rows or [])


run("CREATE TABLE store (id int PRIMARY KEY, region text DEFAULT 'north')")
run("CREATE TABLE sale (store_id int REFERENCES store, amount numeric(9, 2))")
run("CREATE VIEW total AS SELECT sum(amount) FROM sale")

completer = PGCompleter(smart_completion=True, pgspecial=special)
for refresh in CompletionRefresher.refreshers.values():
    refresh(completer, session)


def completions(text):
    return [found.text for found in completer.get_completions(Document(text), None)]


assert "total" in completions("SELECT * FROM to")
assert "region" in completions("SELECT * FROM store WHERE reg")
assert "store ON store.id = sale.store_id" in completions("SELECT * FROM sale JOIN ")
assert [row[1] for row in run(r"\dt")] == ["sale", "store"]
assert [row[0] for row in run(r"\d store")] == ["id", "region"]
for command in [r"\d+ sale", r"\d total", r"\dv", r"\di", r"\dn", r"\du", r"\l", r"\df", r"\dT"]:
    run(command)
