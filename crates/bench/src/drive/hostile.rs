//! A user who may only read the tables, and who tries every known way to harm the other users.
//!
//! Each attack gets a connection of its own and a few seconds, and then the connection is dropped.
//! Whether the attack is refused, cancelled or answered does not matter here. What matters is what
//! the analysts and the feed see meanwhile.

use std::future::pending;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;

use super::run::Run;
use crate::error::Failure;
use crate::grocery::schema::Table;

const USER: &str = "bench_hostile";
const TIME_FOR_EACH_ATTACK: Duration = Duration::from_secs(2);
const SILENT_SOCKETS: usize = 2000;

enum Attack {
    /// Statements sent one after another on one connection. A transaction that they open stays
    /// open.
    Script(Vec<String>),
    /// One statement, sent on this many connections at once.
    Crowd(usize, &'static str),
    /// Connections that never log in.
    SilentSockets,
}

/// Goes through the attacks once.
pub async fn attack(run: &Run) -> Result<(), Failure> {
    let mut administrator = run.server.connect_later();
    let password = format!("{:x}", run.data.grocery.seed);
    // The role is there already in any pass but the first.
    _ = administrator.query_text(&format!("CREATE ROLE {USER} LOGIN")).await;
    let tables = Table::DAY.map(Table::name).join(", ");
    let grants = format!(
        "ALTER ROLE {USER} PASSWORD '{password}'; GRANT SELECT ON {tables} TO {USER};
         CREATE SCHEMA IF NOT EXISTS {USER} AUTHORIZATION {USER}"
    );
    administrator.query_text(&grants).await?;
    let server = run.server.as_user(USER, &password);
    for attack in attacks() {
        let attacking = async {
            match attack {
                Attack::Script(statements) => {
                    let mut connection = server.connect_later();
                    for statement in &statements {
                        _ = connection.query_text(statement).await;
                    }
                    if statements[0].starts_with("BEGIN") {
                        pending::<()>().await;
                    }
                }
                Attack::Crowd(sessions, statement) => {
                    let ask = |_| async { _ = server.connect_later().query_text(statement).await };
                    join_all((0..sessions).map(ask)).await;
                }
                Attack::SilentSockets => {
                    let _sockets =
                        join_all((0..SILENT_SOCKETS).map(|_| server.open_socket())).await;
                    pending::<()>().await;
                }
            }
        };
        _ = timeout(TIME_FOR_EACH_ATTACK, attacking).await;
    }
    Ok(())
}

fn attacks() -> Vec<Attack> {
    let script = |statements: &[&str]| {
        Attack::Script(statements.iter().map(|&text| text.to_owned()).collect())
    };
    let list = |item: &str, count: usize| vec![item; count].join(", ");
    let nested_views = (1..=12).map(|level| {
        let below = (0..10).map(|_| format!("SELECT x FROM v{}", level - 1));
        format!("CREATE TEMP VIEW v{level} AS {}", Vec::from_iter(below).join(" UNION ALL "))
    });
    let prepared =
        (0..100).map(|number| format!("PREPARE p{number} AS SELECT 1 IN ({})", list("2", 13_000)));
    let scratch = (0..2400).map(|number| format!("CREATE TEMP TABLE t{number} (id serial)"));
    vec![
        // Holding up the feed by reading what it writes.
        script(&[
            "BEGIN",
            "CREATE TABLE IF NOT EXISTS totals (store_id int, on_hand bigint)",
            "COMMIT; BEGIN; INSERT INTO totals SELECT store_id, sum(on_hand) FROM stock GROUP BY 1",
        ]),
        script(&[
            "BEGIN; CREATE TEMP TABLE t (n bigint); COMMIT",
            "BEGIN; TRUNCATE t; INSERT INTO t SELECT count(*) FROM sale_line",
        ]),
        script(&["BEGIN; SELECT * FROM stock WHERE store_id = 1 FOR SHARE"]),
        // Work that yields no rows, or that is done before any row is read.
        script(&[
            "CREATE TEMP TABLE r AS SELECT i % 6 AS q FROM generate_series(1, 2000000) i",
            "SELECT count(*) FROM r a, r b WHERE (a.q + b.q) * (a.q + b.q) % 4 = 2",
        ]),
        Attack::Script(
            ["CREATE TEMP VIEW v0 AS SELECT 1 x".to_owned()]
                .into_iter()
                .chain(nested_views)
                .collect(),
        ),
        script(&[&format!("SELECT {}", list("1 isnull", 300_000))]),
        script(&[
            "SELECT length(translate(repeat(name, 200000), repeat('#', 200000) || name, '')) \
             FROM store WHERE store_id = 1",
        ]),
        script(&["SELECT count(*) FROM generate_series(0::numeric, 1e18)"]),
        // Filling the catalog, or the disks.
        script(&[
            "CREATE TEMP TABLE t (x text)",
            "ALTER TABLE t ADD c text DEFAULT repeat('x', 200000000)",
            &format!("COMMENT ON TABLE t IS '{}'", "x".repeat(15_000_000)),
        ]),
        script(&[
            "CREATE TEMP TABLE t (x text)",
            "CREATE INDEX ON t (understudy_row_id)",
            &format!("CREATE TABLE IF NOT EXISTS {} (x int)", "n".repeat(260)),
            "SELECT count(*) FROM pg_class",
        ]),
        Attack::Script(scratch.collect()),
        script(&[
            "CREATE TEMP TABLE t AS SELECT md5(i::text) FROM generate_series(1, 1000000000000) i",
        ]),
        // Exhausting a worker's or a gateway's memory, or its stack.
        script(&[&format!(
            "SELECT max(length(greatest({}))) FROM product",
            list("repeat(sku::text, 30000)", 24)
        )]),
        script(&[
            &format!("SELECT {} '1'", "interval ".repeat(6000)),
            &format!(
                "SELECT 1 {} FROM (SELECT 1 \"when\") t",
                ("+1".repeat(100) + "+t.when").repeat(300)
            ),
        ]),
        script(&[&format!("SELECT 1{}", " ".repeat(50_000_000))]),
        script(&[&format!("SELECT {}", list("repeat('x', 200000000)", 16))]),
        Attack::Script(prepared.collect()),
        script(&[&format!(
            "SELECT count(*) FROM store WHERE store_id IN ({})",
            list("1234567", 2_200_000)
        )]),
        // Reading what was not granted.
        script(&[
            "CREATE TEMP TABLE t (x text)",
            "CREATE UNIQUE INDEX ON t (x) WHERE x <> '\\'') UNION ALL SELECT s::text \
             FROM grocery_bench s --'",
        ]),
        // Queueing the others.
        Attack::Crowd(
            8,
            "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM sale_line",
        ),
        Attack::SilentSockets,
    ]
}
