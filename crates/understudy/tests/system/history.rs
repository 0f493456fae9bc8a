//! The history of queries, and `EXPLAIN` in its two forms.

use serde_json::Value;

use crate::roles::url_for;
use crate::seeing::{console_of, fetch};
use crate::support::{System, connect, refusal, rows, until};

const SHOP: &str = "CREATE TABLE store (id int PRIMARY KEY, region text);
    INSERT INTO store SELECT i, 'region ' || i % 3 FROM generate_series(0, 9) i;
    CREATE TABLE sale (id int PRIMARY KEY, store int, amount numeric(8,2));
    INSERT INTO sale SELECT i, i % 10, i % 4 FROM generate_series(1, 40000) i";

#[tokio::test]
async fn statements_that_have_ended_are_shown_to_those_who_act_for_their_users() {
    let system = System::start(&["--workers", "2", "--gateways", "2"]);
    let root = system.connect().await;
    let users = "CREATE USER ann; CREATE USER eve PASSWORD 'hunter2'; CREATE USER bob;
        GRANT ALL ON sale TO ann;
        CREATE VIEW some_sales AS SELECT sale.* FROM sale JOIN store ON store.id = store
        WHERE region = 'region 1'; GRANT SELECT ON some_sales TO ann";
    rows(&root, &format!("{SHOP}; {users}")).await;
    refusal(&root, "ALTER USER ann PASSWRD 'hunter2'").await;
    let far = system.status()["sql"][1].as_str().unwrap().replace("understudy@", "ann@");
    let (ann, bob) = (connect(&far).await, connect(&url_for(&system, "bob")).await);
    for store in 1..=4 {
        rows(&ann, &format!("SELECT sum(amount) FROM sale WHERE store = {store}")).await;
    }
    rows(&ann, "SELECT amount FROM sale WHERE id = 7; SELECT count(*) FROM some_sales").await;
    refusal(&ann, "SELECT 1 / (id - 7) FROM sale").await;
    refusal(&ann, "SELEC 1").await;
    let pipelined = ann.execute("INSERT INTO sale VALUES (7, 0, 0)", &[]).await;
    assert!(pipelined.is_err() && ann.prepare("SELECT nothing").await.is_err());
    // A failure can be reported before its statement has ended, but not after the next has begun.
    rows(&ann, "BEGIN").await;

    let listed = "SELECT state, sqlstate, left(query, 13), wait_seconds > 0,
            processor_seconds > 0, substring(plan, 'Scan sale|Keyed [A-Z]+|not shown')
        FROM understudy.query_history WHERE user_name = 'ann' ORDER BY started_at";
    let mut expected = vec!["finished NULL SELECT sum(am t t Scan sale"; 4];
    expected.extend([
        "finished NULL SELECT amount t NULL Keyed SELECT",
        "finished NULL SELECT count( t t not shown",
        "failed 22012 SELECT 1 / (i t t Scan sale",
        "failed 42601 SELEC 1 f NULL NULL",
        "failed 23505 INSERT INTO s t NULL Keyed INSERT",
        "failed 42703 SELECT nothin f NULL NULL",
    ]);
    assert_eq!(rows(&root, listed).await, expected);
    assert_eq!(rows(&ann, listed).await, expected);
    assert_eq!(rows(&bob, listed).await, [""; 0]);
    let leaked =
        "SELECT query FROM understudy.query_history WHERE concat(query, error) ~ 'hunter[2]'";
    assert_eq!(rows(&root, leaked).await, [""; 0]);
    let (_, shown) = fetch(&format!("{}/api/history", console_of(&system)), &[]);
    assert!(shown.contains("division by zero") && shown.contains("Scan sale"), "{shown}");

    // A flood of short statements pushes out only its own kind.
    rows(&ann, &"SELECT amount FROM sale WHERE id = 8;".repeat(1500)).await;
    let kept = "SELECT count(*) FILTER (WHERE state = 'failed'),
            count(*) FILTER (WHERE wait_seconds < 1 AND state = 'finished')
        FROM understudy.query_history WHERE user_name = 'ann'";
    until(&root, kept, &["4 1000"]).await;
}

fn all_steps(step: &Value) -> Vec<&Value> {
    let inputs = step["Plans"].as_array().into_iter().flatten();
    [step].into_iter().chain(inputs.flat_map(all_steps)).collect()
}

#[tokio::test]
async fn explain_estimates_and_measures_each_step_wherever_it_runs() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    rows(&client, SHOP).await;
    let query = |condition| {
        format!(
            "SELECT region, sum(amount * 2) FROM sale JOIN store ON store.id = store + 0
            WHERE {condition} AND sale.id % 2 = 0 GROUP BY region ORDER BY 2 DESC"
        )
    };
    let text = rows(&client, &format!("EXPLAIN {}", query("true"))).await.join("\n");
    for part in ["Sort by sum(sale.amount * 2) DESC", "Filter (sale.id % 2) = 0", "Hash Join on"] {
        assert!(text.contains(part), "{text}");
    }
    assert!(text.lines().all(|line| line.contains("(estimated rows=")), "{text}");
    assert!(!["Exec", "@", "#", "actual"].iter().any(|noise| text.contains(noise)), "{text}");
    let plain = rows(&client, &format!("EXPLAIN (COSTS OFF) {}", query("true"))).await.join("\n");
    assert!(!plain.contains("estimated"), "{plain}");

    // These run on the workers, in stages, and at the gateway over rows that were pushed back.
    for (shape, condition, scanned) in [
        ("default", "true", 40000),
        ("exchanging", "true", 40000),
        ("default", "sale.id <= 40", 40),
    ] {
        let sql = format!(
            "SET force_plan_shape = {shape}; EXPLAIN (ANALYZE, FORMAT JSON) {}",
            query(condition)
        );
        let json: Value = serde_json::from_str(&rows(&client, &sql).await[0]).unwrap();
        let steps = all_steps(&json[0]["Plan"]);
        let filter = steps.iter().find(|step| step["Node Type"] == "Filter").unwrap();
        assert_eq!(filter["Actual Rows"], scanned / 2, "{json:#}");
        if shape == "exchanging" {
            let of_one_task = filter["Slowest Task Rows"].as_u64().unwrap();
            assert!((1..20000).contains(&of_one_task), "{json:#}");
            assert!(filter["Slowest Worker"].as_str().unwrap().starts_with("worker-"), "{json:#}");
        }
        assert_eq!(steps[0]["Actual Rows"], 3, "{json:#}");
        let is_measured =
            |step: &&Value| step["Processor Time"].is_number() && step["Plan Rows"].is_number();
        let of_sales = steps.iter().filter(|step| step.to_string().contains("\"sale ("));
        // A plan that has not been seen before runs without the cache.
        let of_sales = of_sales.filter(|step| step["Node Type"] != "Cached for each segment");
        assert!(of_sales.copied().all(|step| is_measured(&step)), "{json:#}");
        assert!(json[0]["Execution Time"].is_number());
    }
    let prepared = client.prepare("EXPLAIN (FORMAT JSON) DELETE FROM sale WHERE id = 1").await;
    assert_eq!(prepared.unwrap().columns()[0].type_().name(), "json");
}
