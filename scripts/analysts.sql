-- The queries of compare_analysts.py. Each gives few rows, in a fixed order, so that answers can be
-- compared. A peer that needs other words for a query has them under its name.

-- name: numbers: margin
SELECT store, sum(quantity * (price - cost)) FROM sale GROUP BY 1 ORDER BY 1;
-- name: numbers: ratio of each row
SELECT avg(cost / price), max(price / quantity) FROM sale;
-- name: numbers: rounding
SELECT round(cost, 0), count(*), sum(floor(price)) FROM sale GROUP BY 1 ORDER BY 1;
-- name: numbers: comparison
SELECT count(*) FROM sale WHERE cost > price * 0.8 AND abs(price - cost) < 3;
-- name: numbers: floating point
SELECT sum(sqrt(weight)), sum(ln(1 + weight)), avg(power(weight, 2)) FROM sale;
-- name: numbers: casts
SELECT sum(price::float8 * weight), max(length(receipt::text)), sum(cost::float8) FROM sale;
-- name: numbers: buckets
SELECT load_ms - load_ms % 250, count(*) FROM visit GROUP BY 1 ORDER BY 1;

-- name: conditions: bands
SELECT CASE WHEN price < 2 THEN 'low' WHEN price < 10 THEN 'middle' ELSE 'high' END, count(*)
FROM sale GROUP BY 1 ORDER BY 1;
-- name: conditions: pivot
SELECT store, sum(CASE WHEN payment = 'card' THEN price ELSE 0 END),
    sum(CASE WHEN payment = 'cash' THEN price ELSE 0 END),
    sum(CASE WHEN is_promoted THEN quantity END), count(CASE WHEN customer IS NULL THEN 1 END)
FROM sale GROUP BY 1 ORDER BY 1;
-- name: conditions: filters
SELECT payment, count(*) FILTER (WHERE is_promoted), sum(price) FILTER (WHERE quantity > 2)
FROM sale GROUP BY 1 ORDER BY 1;
-- name: conditions: nulls
SELECT sum(coalesce(customer, 0)), count(nullif(quantity, 1)), sum(greatest(quantity, line))
FROM sale;
-- name: conditions: lists
SELECT count(*) FROM sale
WHERE (store IN (3, 9, 27, 81, 243) OR sku BETWEEN 100 AND 300) AND NOT is_promoted;

-- name: text: case
SELECT upper(country), count(*) FROM visit WHERE lower(agent) LIKE '%mobile%' GROUP BY 1 ORDER BY 1;
-- name: text: parts
SELECT split_part(url, '/', 4), count(*) FROM visit GROUP BY 1 ORDER BY 1;
-- ClickHouse
SELECT splitByChar('/', url)[4], count(*) FROM visit GROUP BY 1 ORDER BY 1;
-- name: text: substrings
SELECT substring(visitor, 3, 2), max(right(url, 9)), min(left(agent, 4))
FROM visit GROUP BY 1 ORDER BY 1;
-- name: text: building
SELECT max(country || ':' || lpad(load_ms::text, 6, '0') || ':' || visitor) FROM visit;
-- name: text: replacing
SELECT sum(length(replace(url, 'https://', ''))), sum(position('?' IN url)),
    min(reverse(trim(visitor))) FROM visit;
-- name: text: hashing
SELECT min(md5(url || visitor)) FROM visit;
-- ClickHouse
SELECT min(lower(hex(MD5(url || visitor)))) FROM visit;
-- name: patterns: like
SELECT count(*) FROM visit WHERE url LIKE '%/offers/1%from=3' OR agent ILIKE '%bot%';
-- name: patterns: match
SELECT count(*) FROM visit WHERE url ~ '/(item|basket)/[0-9]{3}\?';
-- DuckDB
SELECT count(*) FROM visit WHERE regexp_matches(url, '/(item|basket)/[0-9]{3}\?');
-- ClickHouse
SELECT count(*) FROM visit WHERE match(url, '/(item|basket)/[0-9]{3}\\?');
-- name: patterns: replace
SELECT regexp_replace(url, '^https://[^/]+/([a-z]+)/.*$', '\1'), avg(load_ms)
FROM visit GROUP BY 1 ORDER BY 1;

-- name: dates: months
SELECT date_trunc('month', sold_at)::date, sum(price) FROM sale GROUP BY 1 ORDER BY 1;
-- name: dates: fields
SELECT extract(year FROM sold_on), extract(hour FROM sold_at), count(*)
FROM sale GROUP BY 1, 2 ORDER BY 1, 2;
-- name: dates: template
SELECT to_char(sold_at, 'YYYY-MM'), count(*) FROM sale GROUP BY 1 ORDER BY 1;
-- DuckDB
SELECT strftime(sold_at, '%Y-%m'), count(*) FROM sale GROUP BY 1 ORDER BY 1;
-- ClickHouse
SELECT formatDateTime(sold_at, '%Y-%m'), count(*) FROM sale GROUP BY 1 ORDER BY 1;
-- name: dates: arithmetic
SELECT count(*), sum(date '2027-01-01' - sold_on) FROM sale
WHERE sold_at + interval '1 month' > timestamp '2026-03-01 00:00:00';
-- name: dates: parsing
SELECT max((sold_on::text)::date) FROM sale;
-- name: dates: zones
SELECT extract(hour FROM seen_at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/London'), count(*)
FROM visit GROUP BY 1 ORDER BY 1;
-- ClickHouse
SELECT toHour(seen_at, 'Europe/London'), count(*) FROM visit GROUP BY 1 ORDER BY 1;

-- name: json: field
SELECT details ->> 'screen', count(*) FROM visit GROUP BY 1 ORDER BY 1;
-- ClickHouse
SELECT JSONExtractString(details, 'screen'), count(*) FROM visit GROUP BY 1 ORDER BY 1;
-- name: json: path
SELECT sum((details -> 'app' ->> 'build')::int) FROM visit WHERE country = 'GB';
-- ClickHouse
SELECT sum(JSONExtractInt(details, 'app', 'build')) FROM visit WHERE country = 'GB';
-- name: json: elements
SELECT tag::int, count(*) FROM visit, jsonb_array_elements_text(details -> 'tags') AS tag
GROUP BY 1 ORDER BY 1;
-- DuckDB
SELECT tag::int, count(*) FROM (SELECT unnest(details ->> '$.tags[*]') AS tag FROM visit)
GROUP BY 1 ORDER BY 1;
-- ClickHouse
SELECT arrayJoin(JSONExtract(details, 'tags', 'Array(Int32)')), count(*) FROM visit
GROUP BY 1 ORDER BY 1;
-- name: json: containment
SELECT count(*) FROM visit WHERE details @> '{"screen": "s3"}';
-- DuckDB
SELECT count(*) FROM visit WHERE json_contains(details, '{"screen": "s3"}');
-- name: arrays: subscript
SELECT (string_to_array(url, '/'))[4], count(*) FROM visit GROUP BY 1 ORDER BY 1;
-- name: arrays: words
SELECT word, count(*) FROM (SELECT unnest(string_to_array(agent, ' ')) AS word FROM visit) w
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- name: arrays: baskets
SELECT count(*) FROM (SELECT array_agg(sku) AS skus FROM sale GROUP BY receipt) b
WHERE skus @> ARRAY[0, 1];
-- ClickHouse
SELECT count(*) FROM (SELECT groupArray(sku) AS skus FROM sale GROUP BY receipt)
WHERE hasAll(skus, [0, 1]);

-- name: aggregates: statistics
SELECT payment, stddev_samp(weight), corr(weight, quantity), var_pop(quantity)
FROM sale GROUP BY 1 ORDER BY 1;
-- name: aggregates: deviation of money
SELECT store, avg(price), stddev_samp(price) FROM sale GROUP BY 1 ORDER BY 1;
-- name: aggregates: percentiles
SELECT country, percentile_cont(0.5) WITHIN GROUP (ORDER BY load_ms),
    percentile_disc(0.99) WITHIN GROUP (ORDER BY load_ms) FROM visit GROUP BY 1 ORDER BY 1;
-- name: aggregates: mode
SELECT payment, mode() WITHIN GROUP (ORDER BY sku) FROM sale GROUP BY 1 ORDER BY 1;
-- name: aggregates: ordered list
SELECT max(skus) FROM (
    SELECT string_agg(sku::text, ',' ORDER BY line) AS skus FROM sale GROUP BY receipt) b;
-- name: aggregates: flags of each receipt
SELECT count(*) FROM (SELECT receipt FROM sale GROUP BY 1
    HAVING bool_or(is_promoted) AND max(price) > 20) b;
-- name: aggregates: least and greatest text
SELECT agent, min(url), max(visitor) FROM visit GROUP BY 1 ORDER BY 1 LIMIT 50;

-- name: groups: customers
SELECT customer, sum(price * quantity), count(*), max(sold_on) FROM sale
WHERE customer IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- name: groups: nearly unique
SELECT store, sku, sold_on, sum(quantity) FROM sale GROUP BY 1, 2, 3
ORDER BY 4 DESC, 1, 2, 3 LIMIT 10;
-- name: groups: long texts
SELECT url, count(*), avg(load_ms) FROM visit GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- name: groups: of groups
SELECT pages, count(*) FROM (SELECT count(*) AS pages FROM visit GROUP BY visitor) v
GROUP BY 1 ORDER BY 1;
-- name: groups: rollup
SELECT aisle, category, sum(price) FROM sale JOIN product USING (sku)
GROUP BY ROLLUP (aisle, category) ORDER BY 1, 2;
-- name: groups: cube
SELECT store, payment, quantity, count(*) FROM sale GROUP BY CUBE (store, payment, quantity)
ORDER BY 4 DESC, 1, 2, 3 LIMIT 50;

-- name: distinct: one
SELECT count(DISTINCT customer) FROM sale;
-- name: distinct: two texts
SELECT count(DISTINCT visitor), count(DISTINCT url) FROM visit;
-- name: distinct: beside others
SELECT store, count(DISTINCT receipt), count(DISTINCT customer), sum(price)
FROM sale GROUP BY 1 ORDER BY 1;
-- name: distinct: each day
SELECT seen_at::date, count(DISTINCT visitor) FROM visit GROUP BY 1 ORDER BY 1;
-- name: distinct: rows
SELECT count(*) FROM (SELECT DISTINCT store, sku FROM sale) s;
-- name: distinct: latest of each
SELECT sum(sku) FROM (SELECT DISTINCT ON (customer) customer, sku FROM sale
    WHERE customer IS NOT NULL ORDER BY customer, receipt DESC, line) s;
-- name: sets: except
SELECT count(*) FROM (SELECT store, sku FROM sale WHERE sold_on < date '2026-01-01'
    EXCEPT SELECT store, sku FROM sale WHERE sold_on >= date '2026-01-01') s;
-- name: sets: union
SELECT count(*) FROM (SELECT customer FROM sale UNION SELECT customer FROM visit) s;

-- name: windows: top of each
SELECT sum(sku) FROM (SELECT sku, row_number() OVER (
    PARTITION BY store ORDER BY price DESC, receipt, line) AS nth FROM sale) s WHERE nth <= 3;
-- name: windows: share
SELECT count(*) FROM (SELECT price, sum(price) OVER (PARTITION BY receipt) AS total FROM sale) s
WHERE price * 2 > total;
-- name: windows: above the mean
SELECT count(*) FROM (SELECT weight, avg(weight) OVER (PARTITION BY store) AS mean FROM sale) s
WHERE weight > mean;
-- name: windows: running sum
SELECT max(total) FROM (SELECT sum(price) OVER (PARTITION BY sku ORDER BY receipt, line) AS total
    FROM sale) s;
-- name: windows: moving mean
SELECT max(mean) FROM (SELECT avg(load_ms) OVER (
    PARTITION BY country ORDER BY id ROWS 99 PRECEDING) AS mean FROM visit) v;
-- name: windows: gaps
SELECT count(*) FROM (SELECT seen_at, lag(seen_at) OVER (PARTITION BY visitor ORDER BY id) AS last
    FROM visit) v WHERE seen_at > last + interval '5 minutes';
-- name: windows: whole table
SELECT tile, max(load_ms) FROM (SELECT load_ms, ntile(10) OVER (ORDER BY load_ms, id) AS tile
    FROM visit) v GROUP BY 1 ORDER BY 1;
-- name: windows: ranks of groups
SELECT sum(sku) FROM (SELECT sku, rank() OVER (PARTITION BY store ORDER BY sum(price) DESC) AS nth
    FROM sale GROUP BY store, sku) s WHERE nth <= 10;

-- name: order: top rows
SELECT id, url, agent FROM visit ORDER BY load_ms DESC, id LIMIT 20;
-- name: order: by an expression
SELECT receipt, line FROM sale ORDER BY price * quantity DESC, receipt, line LIMIT 20;
-- name: order: deep page
SELECT id FROM visit ORDER BY visitor, id LIMIT 10 OFFSET 400000;

-- name: joins: star
SELECT region, aisle, sum(price * quantity) FROM sale
JOIN store ON store.store = sale.store JOIN product ON product.sku = sale.sku
GROUP BY 1, 2 ORDER BY 1, 2;
-- name: joins: selective star
SELECT town, count(*) FROM sale
JOIN store ON store.store = sale.store JOIN product ON product.sku = sale.sku
WHERE brand = 'Brand 17' AND region = 'Region 3' GROUP BY 1 ORDER BY 1;
-- name: joins: mostly null key
SELECT tier, count(*), sum(price) FROM sale LEFT JOIN customer USING (customer)
GROUP BY 1 ORDER BY 1;
-- name: joins: pairs in a basket
SELECT a.sku, b.sku, count(*) FROM sale a JOIN sale b ON a.receipt = b.receipt AND a.sku < b.sku
WHERE a.sku < 300 AND b.sku < 300 GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
-- name: joins: two large tables
SELECT country, count(*), sum(price) FROM sale
JOIN visit ON visit.customer = sale.customer AND seen_at::date = sold_on GROUP BY 1 ORDER BY 1;
-- name: joins: text key
SELECT count(*) FROM visit a JOIN visit b ON a.visitor = b.visitor AND a.id < b.id
WHERE a.url LIKE '%/offers/%' AND b.url LIKE '%/basket/%';
-- name: joins: full
SELECT count(*), count(bought), count(seen)
FROM (SELECT customer, count(*) AS bought FROM sale GROUP BY 1) s
FULL JOIN (SELECT customer, count(*) AS seen FROM visit GROUP BY 1) v ON s.customer = v.customer;
-- name: joins: key and period
SELECT count(*), sum(price) FROM sale
JOIN campaign ON campaign.sku = sale.sku AND sold_on BETWEEN first_day AND last_day;
-- name: joins: period alone
SELECT campaign, sum(quantity) FROM sale JOIN campaign ON sold_on BETWEEN first_day AND last_day
WHERE campaign < 50 GROUP BY 1 ORDER BY 1;
-- name: joins: either key
SELECT count(*) FROM visit JOIN store ON store = load_ms OR store = customer;
-- name: joins: lateral
SELECT store.store, receipt FROM store, LATERAL (SELECT receipt FROM sale
    WHERE sale.store = store.store ORDER BY receipt DESC LIMIT 1) latest ORDER BY 1;

-- name: subqueries: exists
SELECT tier, count(*) FROM customer c
WHERE EXISTS (SELECT 1 FROM visit v WHERE v.customer = c.customer)
    AND NOT EXISTS (SELECT 1 FROM sale s WHERE s.customer = c.customer AND is_promoted)
GROUP BY 1 ORDER BY 1;
-- name: subqueries: in
SELECT sum(price) FROM sale WHERE receipt IN (SELECT receipt FROM sale WHERE sku = 7);
-- name: subqueries: not in
SELECT count(*) FROM sale WHERE (sku, sold_on) NOT IN (SELECT sku, first_day FROM campaign);
-- name: subqueries: correlated
SELECT count(*) FROM sale s WHERE quantity > (SELECT 2 * avg(quantity) FROM sale WHERE sku = s.sku);
-- name: with: twice
WITH monthly AS (SELECT sku, extract(month FROM sold_on) AS nth, sum(price) AS total FROM sale
    WHERE sold_on >= date '2026-01-01' GROUP BY 1, 2)
SELECT count(*) FROM monthly a JOIN monthly b ON a.sku = b.sku AND a.nth + 1 = b.nth
WHERE b.total > 2 * a.total;
-- name: with: cohorts
WITH firsts AS (SELECT customer, date_trunc('quarter', min(sold_on))::date AS cohort FROM sale
    GROUP BY 1)
SELECT cohort, date_trunc('quarter', sold_on)::date, count(DISTINCT customer)
FROM sale JOIN firsts USING (customer) GROUP BY 1, 2 ORDER BY 1, 2;
-- name: with: recursion
WITH RECURSIVE tree AS (SELECT 1 AS depth, sku FROM product WHERE sku = 1
    UNION ALL SELECT depth + 1, product.sku FROM tree JOIN product ON product.sku / 3 = tree.sku)
SELECT depth, count(*) FROM tree GROUP BY 1 ORDER BY 1;
