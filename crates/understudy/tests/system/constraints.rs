//! `UNIQUE`, foreign keys and sequences, between transactions.

use futures::future::join_all;
use nix::sys::signal::Signal;
use tokio_postgres::Client;

use crate::support::{System, connect, refusal, rows};

const TABLES: &str = "
    CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE, name text);
    CREATE UNIQUE INDEX ON parent (lower(name));
    CREATE TABLE child (id serial PRIMARY KEY, parent int REFERENCES parent);
    CREATE TABLE follower (parent int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE late (code int REFERENCES parent (code) DEFERRABLE INITIALLY DEFERRED)";

const VIOLATIONS: &str = "
    SELECT count(code) - count(DISTINCT code) + count(name) - count(DISTINCT lower(name))
        + (SELECT count(*) FROM child WHERE parent NOT IN (SELECT id FROM parent))
        + (SELECT count(*) FROM follower WHERE parent NOT IN (SELECT id FROM parent))
        + (SELECT count(*) FROM late WHERE NOT EXISTS (SELECT FROM parent WHERE code = late.code))
    FROM parent";

/// Each is harmless alone.
const RIVALS: [[&str; 2]; 9] = [
    ["INSERT INTO parent VALUES (2, 2)", "INSERT INTO parent VALUES (3, 2)"],
    ["INSERT INTO parent SELECT 2, 2", "UPDATE parent SET code = 2 WHERE id = 1"],
    ["INSERT INTO parent VALUES (2, 2, 'a')", "INSERT INTO parent VALUES (3, 3, 'A')"],
    [
        "INSERT INTO parent VALUES (2, 2) ON CONFLICT (code) DO NOTHING",
        "INSERT INTO parent VALUES (3, 2)",
    ],
    ["INSERT INTO child (parent) VALUES (1)", "DELETE FROM parent WHERE id = 1"],
    ["INSERT INTO child (parent) SELECT 1", "DELETE FROM parent WHERE code < 5"],
    ["INSERT INTO follower VALUES (1)", "DELETE FROM parent WHERE id = 1"],
    ["INSERT INTO follower VALUES (1)", "UPDATE parent SET id = 2 WHERE id = 1"],
    ["INSERT INTO late VALUES (1)", "UPDATE parent SET code = 2 WHERE id = 1"],
];

pub async fn on_two_gateways(system: &System) -> [Client; 2] {
    let urls = system.status()["sql"].clone();
    [connect(urls[0].as_str().unwrap()).await, connect(urls[1].as_str().unwrap()).await]
}

#[tokio::test]
async fn two_transactions_cannot_together_break_a_constraint() {
    let system = System::start(&["--workers", "3", "--gateways", "2"]);
    let [one, other] = &on_two_gateways(&system).await;
    one.batch_execute(TABLES).await.unwrap();
    for [first, second] in RIVALS.into_iter().flat_map(|[one, other]| [[one, other], [other, one]])
    {
        one.batch_execute(
            "TRUNCATE parent, child, follower, late; INSERT INTO parent VALUES (1, 1)",
        )
        .await
        .unwrap();
        // The second has its snapshot before the first commits, and may have to wait for it.
        other.batch_execute("BEGIN; SELECT 1").await.unwrap();
        one.batch_execute(&format!("BEGIN; {first}")).await.unwrap();
        let rest = format!("{second}; COMMIT");
        let outcomes = join_all([other.batch_execute(&rest), one.batch_execute("COMMIT")]).await;
        for error in outcomes.into_iter().filter_map(Result::err) {
            let code = error.code().unwrap().code();
            assert!(
                ["40001", "40P01", "23505", "23503"].contains(&code),
                "{first} and {second}: {error:?}"
            );
        }
        other.batch_execute("ROLLBACK").await.unwrap();
        assert_eq!(rows(one, VIOLATIONS).await, ["0"], "{first} and {second}");
    }
}

#[tokio::test]
async fn gateways_never_draw_the_same_number() {
    let system = System::start(&["--workers", "2", "--gateways", "2"]);
    let clients = on_two_gateways(&system).await;
    clients[0].batch_execute("CREATE TABLE ticket (id serial, n int)").await.unwrap();
    let draw = async |client: &Client| {
        for _ in 0..10 {
            let sql = "INSERT INTO ticket (n) VALUES (1); INSERT INTO ticket (n) SELECT \
                       generate_series(1, 99)";
            client.batch_execute(sql).await.unwrap();
        }
    };
    join_all(clients.iter().map(draw)).await;
    assert_eq!(rows(&clients[0], "SELECT count(DISTINCT id) FROM ticket").await, ["2000"]);
}

#[tokio::test]
async fn an_open_transaction_gives_up_its_lease_after_setval_and_restart() {
    let system = System::start(&["--workers", "2", "--gateways", "2"]);
    let [early, late] = &on_two_gateways(&system).await;
    for change in ["SELECT setval('s', 3)", "ALTER SEQUENCE s RESTART WITH 4"] {
        rows(early, "DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s").await;
        rows(early, "BEGIN; SELECT nextval('s')").await;
        rows(late, change).await;
        assert_eq!(rows(late, "SELECT nextval('s'), nextval('s')").await, ["4 5"]);
        assert_eq!(rows(early, "SELECT nextval('s') > 5; COMMIT").await, ["t"], "{change}");
    }
}

/// PostgreSQL refuses to copy a table that has checks pending, so this is not in `tests/sql`.
#[tokio::test]
async fn a_deferred_foreign_key_is_checked_after_its_table_is_altered() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let tables = "CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1);
        CREATE TABLE child (p int CONSTRAINT old REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO child VALUES (1)";
    rows(&client, tables).await;
    for change in ["INSERT INTO child VALUES (9)", "DELETE FROM parent WHERE k = 1"] {
        for alteration in ["RENAME CONSTRAINT old TO new", "ADD r float8 DEFAULT random()"] {
            rows(&client, &format!("BEGIN; {change}; ALTER TABLE child {alteration}")).await;
            assert_eq!(refusal(&client, "COMMIT").await.0, "23503", "{change}, {alteration}");
        }
    }
}

#[tokio::test]
async fn an_exchange_is_found_among_more_rows_than_the_gateway_can_follow() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let table =
        "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100000)";
    rows(&client, table).await;
    // One cycle of all the rows, a cycle of two beside a long path, and many cycles of two.
    for value in ["k % 100000 + 1", "CASE k WHEN 2 THEN 1 ELSE k + 1 END", "100001 - k"] {
        let error = client.batch_execute(&format!("UPDATE t SET k = {value}")).await.unwrap_err();
        let hint = error.as_db_error().unwrap().hint();
        assert_eq!(hint, Some("Rows cannot exchange their values in one statement."), "{value}");
    }
    // Two long paths that lead apart.
    rows(&client, "UPDATE t SET k = CASE WHEN k > 50000 THEN k + 1 ELSE k - 1 END").await;
    assert_eq!(rows(&client, "SELECT min(k), max(k) FROM t").await, ["0 100001"]);
}

/// Two of the stores 1 to 40, and an id beyond those.
async fn stores_on_worker_3(client: &Client) -> (i32, i32, i32) {
    let mut safe = Vec::new();
    for id in 1..=100 {
        let locate = format!("SELECT primary_worker FROM understudy.locate('store', {id})");
        if rows(client, &locate).await == ["worker-3"] {
            safe.push(id);
        }
    }
    let (one, other, absent) = (safe[0], safe[1], safe[safe.len() - 1]);
    assert!(other <= 40 && absent > 40);
    (one, other, absent)
}

/// Both have been evicted once a row of each has been written by its fallback.
async fn await_eviction_of_0_and_1(client: &Client) {
    for worker in ["worker-0", "worker-1"] {
        for id in 1000.. {
            let locate = format!("SELECT * FROM understudy.locate('store', {id})");
            let place = rows(client, &locate).await.concat();
            if place.contains(worker) && place.contains("worker-2") {
                rows(client, &format!("INSERT INTO store VALUES ({id})")).await;
                break;
            }
        }
    }
}

#[tokio::test]
async fn with_two_workers_down_any_bulk_change_is_checked_where_its_rows_are() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let tables = "CREATE TABLE store (id int PRIMARY KEY);
        INSERT INTO store SELECT generate_series(1, 40);
        CREATE TABLE sale (id int, n int, code int, seller int REFERENCES store,
            PRIMARY KEY (id, n), UNIQUE (id, code)) DISTRIBUTED BY (id);
        CREATE TABLE line (id int, n int, clerk int REFERENCES store,
            FOREIGN KEY (id, n) REFERENCES sale ON UPDATE CASCADE) DISTRIBUTED BY (id)";
    rows(&client, tables).await;
    let (one, other, absent) = stores_on_worker_3(&client).await;
    let fill = format!(
        "INSERT INTO sale SELECT {one}, n, n FROM generate_series(1, 30000) n;
        INSERT INTO line VALUES ({one}, 1), ({one}, 29000)"
    );
    rows(&client, &fill).await;
    system.kill("worker-0");
    system.kill("worker-1");
    // This does not depend on anybody's having noticed.
    rows(&client, &format!("UPDATE sale SET seller = {one} WHERE id = {one}")).await;
    await_eviction_of_0_and_1(&client).await;

    let update = |set: &str| format!("UPDATE sale SET {set} WHERE id = {one}");
    let upsert = |set: &str| {
        format!(
            "INSERT INTO sale SELECT {one}, n, n FROM generate_series(25000, 31000) n
            ON CONFLICT (id, n) DO UPDATE SET {set}"
        )
    };
    let in_with = |set: &str| format!("WITH changed AS ({}) SELECT 1", update(set));
    for change in [&update as &dyn Fn(&str) -> String, &upsert, &in_with] {
        let orphan = format!("seller = CASE sale.n WHEN 28000 THEN {absent} ELSE {other} END");
        assert_eq!(refusal(&client, &change(&orphan)).await.0, "23503");
        assert_eq!(refusal(&client, &change("code = least(sale.n, 29999)")).await.0, "23505");
        rows(&client, &change(&format!("seller = {other}, code = sale.code + 50000"))).await;
    }
    let delete = |test| format!("DELETE FROM sale WHERE id = {one} AND n {test}");
    assert_eq!(refusal(&client, &delete("> 1")).await.0, "23503");
    rows(&client, &update(&format!("id = {other}"))).await;
    let moved = format!("SELECT count(*) FROM line WHERE id = {other}");
    assert_eq!(rows(&client, &moved).await, ["2"]);
    rows(&client, &format!("DELETE FROM sale WHERE id = {other} AND n BETWEEN 2 AND 28000")).await;

    // The action moves the new row away from where it was written, before it is checked.
    let hidden = format!(
        "WITH i AS (INSERT INTO line VALUES ({other}, 1, {absent}))
        UPDATE sale SET id = {one} WHERE id = {other}"
    );
    assert!(["23503", "58000"].contains(&&*refusal(&client, &hidden).await.0));
}

#[tokio::test]
async fn with_two_workers_down_a_bulk_insert_is_checked_where_its_rows_are() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let tables = "CREATE TABLE store (id int PRIMARY KEY);
        INSERT INTO store SELECT generate_series(1, 40);
        CREATE TABLE sale (id int REFERENCES store, n int, code int, seller int REFERENCES store,
            PRIMARY KEY (id, n), UNIQUE (id, code)) DISTRIBUTED BY (id);
        CREATE TABLE visit (id int REFERENCES store) DISTRIBUTED BY (id)";
    rows(&client, tables).await;
    let (one, other, absent) = stores_on_worker_3(&client).await;
    system.kill("worker-0");
    system.kill("worker-1");
    await_eviction_of_0_and_1(&client).await;
    let insert =
        |values| format!("INSERT INTO sale SELECT {values} FROM generate_series(1, 5000) n");
    for (values, state) in [
        (format!("CASE n WHEN 4000 THEN {absent} ELSE {one} END, n, n, NULL"), "23503"),
        (format!("{one}, n, n, CASE n WHEN 4000 THEN {absent} ELSE {other} END"), "23503"),
        (format!("{one}, n, least(n, 4999), NULL"), "23505"),
    ] {
        assert_eq!(refusal(&client, &insert(values)).await.0, state);
    }
    rows(&client, &format!("BEGIN; {}; ROLLBACK", insert(format!("{one}, n, n, NULL")))).await;
    let values = format!("CASE n % 2 WHEN 0 THEN {one} ELSE {other} END, n, n, {other}");
    rows(&client, &insert(values)).await;
    rows(&client, &format!("INSERT INTO visit SELECT {one} FROM generate_series(1, 5000)")).await;
    let count = format!("SELECT count(*) FROM sale WHERE id IN ({one}, {other})");
    assert_eq!(rows(&client, &count).await, ["5000"]);

    // These are staged.
    let insert =
        format!("INSERT INTO visit SELECT {one} FROM generate_series(1, 5000) RETURNING 1");
    assert_eq!(rows(&client, &insert).await.len(), 5000);
    let moved = format!(
        "WITH gone AS (DELETE FROM visit WHERE id = {one} RETURNING id) SELECT count(*) FROM gone"
    );
    assert_eq!(rows(&client, &moved).await, ["10000"]);
}

#[tokio::test]
async fn with_two_workers_down_a_bulk_change_needs_only_the_parents_that_it_names() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let tables = "CREATE TABLE store (id int PRIMARY KEY);
        INSERT INTO store SELECT generate_series(1, 40);
        CREATE TABLE sale (id int, n int, seller int REFERENCES store, PRIMARY KEY (id, n))
            DISTRIBUTED BY (id)";
    rows(&client, tables).await;
    let (one, other, absent) = stores_on_worker_3(&client).await;
    // These refer to stores on every slice.
    rows(&client, &format!("INSERT INTO sale SELECT {one}, -id, id FROM store")).await;
    rows(&client, &format!("INSERT INTO sale SELECT {one}, generate_series(1, 30000)")).await;
    system.kill("worker-0");
    system.kill("worker-1");

    let update = |to: &str| format!("UPDATE sale SET seller = {to} WHERE id = {one} AND n > 0");
    let upsert = |to: &str| {
        format!(
            "INSERT INTO sale SELECT {one}, generate_series(25000, 31000)
            ON CONFLICT (id, n) DO UPDATE SET seller = {to}"
        )
    };
    let in_with = |to: &str| format!("WITH changed AS ({}) SELECT 1", update(to));
    let orphan = format!("CASE sale.n WHEN 28000 THEN {absent} WHEN 1 THEN NULL ELSE {other} END");
    let named = format!("SELECT seller FROM sale WHERE id = {one} AND n = 28000");
    for change in [&update as &dyn Fn(&str) -> String, &upsert, &in_with] {
        rows(&client, &change(&other.to_string())).await;
        assert_eq!(refusal(&client, &change(&orphan)).await.0, "23503");
        assert_eq!(rows(&client, &named).await, [other.to_string()]);
        rows(&client, &change("NULL")).await;
    }
    let insert = |to: &str| {
        format!(
            "INSERT INTO sale SELECT {one}, -n, {to} FROM generate_series(25000, 31000) sale(n)"
        )
    };
    assert_eq!(refusal(&client, &insert(&orphan)).await.0, "23503");
    rows(&client, &insert(&other.to_string())).await;
    // Each row is matched twice, and counted once.
    let twice = format!(
        "UPDATE sale SET seller = {other} FROM generate_series(2, 6001) twice
        WHERE id = {one} AND n = twice / 2"
    );
    assert_eq!(client.execute(&twice, &[]).await.unwrap(), 3000);
    // These meet the rows that refer to every slice, and leave their references alone.
    let keep = |to: &str, order: &str| {
        format!(
            "INSERT INTO sale SELECT {one}, n FROM generate_series(-40, 30000) n {order}
            ON CONFLICT (id, n) DO UPDATE SET seller = CASE WHEN sale.n < 0 THEN sale.seller
            ELSE {to} END"
        )
    };
    for order in ["", "ORDER BY n DESC"] {
        assert_eq!(refusal(&client, &keep(&orphan, order)).await.0, "23503");
        rows(&client, &keep(&one.to_string(), order)).await;
        assert_eq!(rows(&client, &named).await, [one.to_string()]);
    }
    // A parent that is down cannot be taken on trust.
    assert_eq!(refusal(&client, &update("n % 40 + 1")).await.0, "58000");
}

#[tokio::test]
async fn with_two_workers_down_a_bulk_change_may_name_thousands_of_values_and_parents() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let tables = "CREATE TABLE store (id int PRIMARY KEY);
        INSERT INTO store SELECT generate_series(1, 10000);
        CREATE TABLE till (id int REFERENCES store, n int, UNIQUE (id, n)) DISTRIBUTED BY (id);
        CREATE TABLE sale (id int, seller int REFERENCES store) DISTRIBUTED BY (id)";
    rows(&client, tables).await;
    let locate = |id| {
        format!(
            "SELECT {id} FROM understudy.locate('store', {id}) \
        WHERE primary_worker = 'worker-3';"
        )
    };
    let mut safe = rows(&client, &String::from_iter((1..=10_100).map(locate))).await;
    let absent = safe.pop().unwrap();
    safe.retain(|id| id.parse::<i32>().unwrap() <= 10_000);
    assert!(safe.len() > 2_100 && absent.parse::<i32>().unwrap() > 10_000);
    system.kill("worker-0");
    system.kill("worker-1");

    let (one, all) = (&safe[0], safe.join(", "));
    let tills = |more: &str, n| format!("INSERT INTO till SELECT unnest(ARRAY[{all}{more}]), {n}");
    rows(&client, &tills("", 1)).await;
    assert_eq!(refusal(&client, &tills(&format!(", {one}"), 2)).await.0, "23505");
    assert_eq!(refusal(&client, &tills(&format!(", {absent}"), 2)).await.0, "23503");
    let sales = |more: &str| format!("INSERT INTO sale SELECT {one}, unnest(ARRAY[{all}{more}])");
    rows(&client, &sales("")).await;
    assert_eq!(refusal(&client, &sales(&format!(", {absent}"))).await.0, "23503");
    let count = format!("SELECT count(*) FROM sale WHERE id = {one}");
    assert_eq!(rows(&client, &count).await, [safe.len().to_string()]);
}

/// The child's column rounds the new key to the old one, so the cascade leaves its row as it was.
#[tokio::test]
async fn with_two_workers_down_a_cascade_that_changes_nothing_is_checked() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let tables = "CREATE TABLE store (id int PRIMARY KEY);
        INSERT INTO store SELECT generate_series(1, 40);
        CREATE TABLE shift (id int, began timestamp, PRIMARY KEY (id, began)) DISTRIBUTED BY (id);
        CREATE TABLE sale (id int, began timestamp(0),
            FOREIGN KEY (id, began) REFERENCES shift ON UPDATE CASCADE) DISTRIBUTED BY (id)";
    rows(&client, tables).await;
    let (one, ..) = stores_on_worker_3(&client).await;
    for table in ["shift", "sale"] {
        rows(&client, &format!("INSERT INTO {table} VALUES ({one}, '2020-01-01')")).await;
    }
    system.kill("worker-0");
    system.kill("worker-1");
    await_eviction_of_0_and_1(&client).await;

    let delay = |by| format!("UPDATE shift SET began = began + interval '{by}' WHERE id = {one}");
    assert_eq!(refusal(&client, &delay("0.1 s")).await.0, "23503");
    rows(&client, &delay("1 s")).await;
    let began = format!("SELECT began::text FROM sale WHERE id = {one}");
    assert_eq!(rows(&client, &began).await, ["2020-01-01 00:00:01"]);
}

/// The statement comes before anybody has noticed. In a cluster of two, nobody is ever evicted.
#[tokio::test]
async fn a_checked_bulk_insert_finds_out_for_itself_that_two_workers_are_down() {
    for cluster_size in ["4", "2"] {
        let system = System::start(&["--workers", "4", "--cluster-size", cluster_size]);
        let client = system.connect().await;
        let tables = "CREATE TABLE store (id int PRIMARY KEY);
            INSERT INTO store SELECT generate_series(1, 40);
            CREATE TABLE visit (id int REFERENCES store) DISTRIBUTED BY (id)";
        rows(&client, tables).await;
        let (one, _, absent) = stores_on_worker_3(&client).await;
        let insert = |id| format!("INSERT INTO visit SELECT {id} FROM generate_series(1, 5000)");
        system.signal("worker-0", Signal::SIGSTOP);
        system.signal("worker-1", Signal::SIGSTOP);
        rows(&client, &insert(one)).await;
        system.kill("worker-0");
        system.kill("worker-1");
        assert_eq!(refusal(&client, &insert(absent)).await.0, "23503");
        let count = format!("SELECT count(*) FROM visit WHERE id IN ({one}, {absent})");
        assert_eq!(rows(&client, &count).await, ["5000"]);
    }
}

#[tokio::test]
async fn with_two_workers_down_a_bulk_insert_that_is_undone_needs_only_the_slices_of_its_rows() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let tables = "CREATE TABLE store (id int PRIMARY KEY);
        INSERT INTO store SELECT generate_series(1, 40);
        CREATE TABLE sale (id int, n int, PRIMARY KEY (id, n)) DISTRIBUTED BY (id)";
    rows(&client, tables).await;
    let (one, ..) = stores_on_worker_3(&client).await;
    system.kill("worker-0");
    system.kill("worker-1");
    let insert = format!("INSERT INTO sale SELECT {one}, generate_series(1, 5000)");
    rows(&client, &format!("BEGIN; SAVEPOINT s; {insert}; ROLLBACK TO s")).await;
    rows(&client, &format!("INSERT INTO sale VALUES ({one}, 0); COMMIT")).await;
}

#[tokio::test]
async fn with_two_workers_down_a_row_with_a_deferred_reference_may_get_another_key() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let tables = "CREATE TABLE store (id int PRIMARY KEY);
        INSERT INTO store SELECT generate_series(1, 40);
        CREATE TABLE stock (id int, n int, seller int REFERENCES store INITIALLY DEFERRED,
            PRIMARY KEY (id, n)) DISTRIBUTED BY (id)";
    rows(&client, tables).await;
    let (one, other, absent) = stores_on_worker_3(&client).await;
    rows(&client, &format!("INSERT INTO stock VALUES ({one}, 1, {one})")).await;
    system.kill("worker-0");
    system.kill("worker-1");

    let change = |n: u8, set: &str| format!("UPDATE stock SET {set} WHERE id = {one} AND n = {n}");
    assert_eq!(client.execute(&change(1, "n = 2"), &[]).await.unwrap(), 1);
    // The earlier statements' checks would no longer find these rows.
    let (orphan, renumber) = (change(2, &format!("seller = {absent}")), change(2, "n = 3"));
    for hidden in [
        format!("{orphan}; {renumber}"),
        format!("{orphan}; {renumber}; {}", change(3, &format!("id = {other}"))),
        format!("{orphan}; {}", change(2, "n = 2")),
        format!("INSERT INTO stock VALUES ({one}, 5, {absent}); {}", change(5, "n = 6")),
    ] {
        assert_eq!(refusal(&client, &hidden).await.0, "23503", "{hidden}");
    }
}

#[tokio::test]
async fn with_two_workers_down_an_upsert_may_have_two_unique_keys_or_a_deferred_reference() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let tables = "CREATE TABLE store (id int PRIMARY KEY);
        INSERT INTO store SELECT generate_series(1, 40);
        CREATE TABLE line (id int, n int, u int, PRIMARY KEY (id, n), UNIQUE (id, u))
            DISTRIBUTED BY (id);
        CREATE TABLE stock (id int, n int, seller int REFERENCES store INITIALLY DEFERRED, v int,
            PRIMARY KEY (id, n)) DISTRIBUTED BY (id)";
    rows(&client, tables).await;
    let (one, _, absent) = stores_on_worker_3(&client).await;
    rows(&client, &format!("INSERT INTO line VALUES ({one}, 1, 0), ({one}, 0, 102)")).await;
    rows(&client, &format!("INSERT INTO stock SELECT {one}, id, id FROM store")).await;
    system.kill("worker-0");
    system.kill("worker-1");

    let lines = format!("SELECT {one}, n, n + 100 FROM generate_series(1, 5) n");
    let insert = format!("INSERT INTO line {lines} ON CONFLICT DO NOTHING");
    assert_eq!(client.execute(&insert, &[]).await.unwrap(), 3);
    let upsert = |set: &str| {
        format!(
            "INSERT INTO stock SELECT {one}, generate_series(1, 40)
            ON CONFLICT (id, n) DO UPDATE SET {set}"
        )
    };
    assert_eq!(client.execute(&upsert("v = 1"), &[]).await.unwrap(), 40);
    assert_eq!(refusal(&client, &upsert(&format!("seller = {absent}"))).await.0, "23503");
    // The first statement's check would no longer find this row.
    let hidden = format!(
        "INSERT INTO stock VALUES ({one}, 41, {absent});
        INSERT INTO stock SELECT {one}, generate_series(41, 42)
        ON CONFLICT (id, n) DO UPDATE SET n = 50"
    );
    assert_eq!(refusal(&client, &hidden).await.0, "23503");
}

#[tokio::test]
async fn a_new_reference_conflicts_only_over_what_its_transaction_has_learned_of_the_parent() {
    let system = System::start(&["--workers", "2"]);
    let (till, office) = (system.connect().await, system.connect().await);
    let tables = "DROP TABLE IF EXISTS sale, store, item;
        CREATE TABLE store (id int PRIMARY KEY, rate numeric, UNIQUE (id, rate));
        CREATE TABLE item (id int PRIMARY KEY, price int);
        CREATE TABLE sale (store int REFERENCES store, item int REFERENCES item, rate numeric,
            FOREIGN KEY (store, rate) REFERENCES store (id, rate));
        INSERT INTO store VALUES (1, 1); INSERT INTO item VALUES (1, 1)";
    let (rate, price) =
        ("UPDATE store SET rate = 2 WHERE id = 1", "UPDATE item SET price = 2 WHERE id = 1");
    for (also, change, commits) in [
        ("", format!("{rate}; {price}"), true),
        ("", format!("{rate}; DELETE FROM item WHERE id = 1"), false),
        ("", format!("DELETE FROM store WHERE id = 1; {price}"), false),
        ("SELECT price FROM item WHERE id = 1", price.to_owned(), false),
        ("INSERT INTO sale VALUES (1, 1, 1)", rate.to_owned(), false),
    ] {
        rows(&office, tables).await;
        rows(&till, &format!("BEGIN; {also}; INSERT INTO sale VALUES (1, 1)")).await;
        rows(&office, &change).await;
        match commits {
            true => drop(rows(&till, "COMMIT").await),
            false => assert_eq!(refusal(&till, "COMMIT").await.0, "40001", "{also}: {change}"),
        }
    }
}

#[tokio::test]
async fn a_check_conflicts_only_with_changes_that_would_have_failed_it() {
    let system = System::start(&["--workers", "2"]);
    let (till, office) = (system.connect().await, system.connect().await);
    let tables = "DROP TABLE IF EXISTS sale, customer;
        CREATE TABLE customer (id int PRIMARY KEY, email text, card numeric UNIQUE);
        CREATE UNIQUE INDEX ON customer (lower(email));
        CREATE TABLE sale (card numeric REFERENCES customer (card));
        INSERT INTO customer VALUES (0, 'old', 0)";
    let (ann, bob, namesake) = (
        "INSERT INTO customer VALUES (1, 'ann', 1)",
        "INSERT INTO customer VALUES (2, 'bob', 2)",
        "INSERT INTO customer VALUES (2, 'ANN', 2)",
    );
    let sale = "INSERT INTO sale VALUES (0)";
    for (ours, theirs, commits) in [
        (ann, bob, true),
        (ann, namesake, false),
        (ann, "INSERT INTO customer VALUES (2, 'bob', 1.0)", false),
        (&format!("{ann}; SELECT FROM customer WHERE id = 3"), bob, true),
        (&format!("{ann}; SELECT FROM customer WHERE id = 2"), bob, false),
        (&format!("SELECT FROM customer WHERE id = 2; {ann}"), bob, false),
        (&format!("{ann}; DELETE FROM customer WHERE id = 1"), namesake, false),
        (&format!("SAVEPOINT p; {ann}; ROLLBACK TO p; {sale}"), namesake, false),
        (&format!("{ann}; {sale}"), "UPDATE customer SET email = 'new' WHERE id = 0", true),
        (sale, "UPDATE customer SET card = 5 WHERE id = 0", false),
        ("DELETE FROM customer WHERE id = 0", sale, false),
    ] {
        // A check that is run again has only a second, which a busy machine may not give it.
        let mut outcome = Ok(());
        for _ in 0..if commits { 20 } else { 1 } {
            rows(&office, tables).await;
            rows(&till, &format!("BEGIN; {ours}")).await;
            rows(&office, theirs).await;
            outcome = till.batch_execute("COMMIT").await;
            if outcome.is_ok() {
                break;
            }
        }
        let state = outcome.err().map(|error| error.code().unwrap().code().to_owned());
        assert_eq!(state.as_deref(), (!commits).then_some("40001"), "{ours} beside {theirs}");
    }
}
