//! A few tables with nulls, skew, keys that match nothing, and every way of being distributed.

use super::system::System;

/// `line` has `lines` rows, and `receipt` lies with it.
pub async fn stock(system: &mut System, lines: usize) {
    let series =
        |rows: usize| format!("FROM (SELECT value AS n FROM generate_series(0, {}))", rows - 1);
    let line = format!(
        "SELECT (n / 4 % 23)::int AS store, n / 4 AS receipt, (n % 4)::int AS number,
                CASE WHEN n % 17 = 0 THEN NULL WHEN n % 3 = 0 THEN 7 ELSE n * 31 % 520 END::int \
                AS sku,
                (DATE '2026-01-01'::int + n / 97 % 60)::int::date AS day,
                ((n * 7 % 1000)::decimal(10, 0) / 4)::decimal(12, 2) AS amount,
                'a note that is not inline ' || (n % 1000) AS note {}",
        series(lines)
    );
    system.create_as("line", 3, &[0, 1], &line).await;
    let receipt = format!(
        "SELECT (n % 23)::int AS store, n AS receipt, nullif(n % 301, 5) AS customer {} WHERE n % \
         11 <> 0",
        series(lines / 4 + 50)
    );
    system.create_as("receipt", 2, &[0, 1], &receipt).await;
    let product = format!(
        "SELECT n AS sku, 'product ' || n AS name, 'category ' || nullif(n % 9, 0) AS category, n \
         % 50 AS price {} WHERE n % 13 <> 1",
        series(600)
    );
    system.create_as("product", 1, &[0], &product).await;
    system
        .create_as(
            "store",
            1,
            &[0],
            &format!("SELECT n::int AS store, 'region ' || (n % 4) AS region {}", series(21)),
        )
        .await;
    system
        .create_as(
            "tag",
            1,
            &[0],
            &format!("SELECT 'product ' || (n * 2) AS name, n % 2 = 0 AS fresh {}", series(400)),
        )
        .await;
    system
        .create_as(
            "nothing",
            1,
            &[0],
            &format!("SELECT n AS id, n AS other {} WHERE n < 0", series(1)),
        )
        .await;
}
