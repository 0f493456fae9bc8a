//! The 22 queries of TPC-H, with the specification's parameters for validation.

use datafusion::arrow::array::RecordBatch;
use tpchgen::generators::*;
use tpchgen::q_and_a::queries::query;
use tpchgen_arrow::*;

use super::system::{System, exchanging};

const PARAMETERS: [&str; 22] = [
    "90",
    "15|BRASS|EUROPE",
    "BUILDING|1995-03-15",
    "1993-07-01",
    "ASIA|1994-01-01",
    "1994-01-01|0.06|24",
    "FRANCE|GERMANY",
    "BRAZIL|AMERICA|ECONOMY ANODIZED STEEL",
    "green",
    "1993-10-01",
    "GERMANY|0.0001",
    "MAIL|SHIP|1994-01-01",
    "special|requests",
    "1995-09-01",
    "1996-01-01",
    "Brand#45|MEDIUM POLISHED|49|14|23|45|19|3|36|9",
    "Brand#23|MED BOX",
    "300",
    "Brand#12|Brand#23|Brand#34|1|10|20",
    "forest|1994-01-01|CANADA",
    "SAUDI ARABIA",
    "13|31|23|29|30|18|17",
];

pub fn text(number: usize) -> String {
    let mut sql = query(number as i32).unwrap().replace(" day (3)", " day").replace(":s", "");
    let parameters: Vec<_> = PARAMETERS[number - 1].split('|').collect();
    for (index, parameter) in parameters.iter().enumerate().rev() {
        sql = sql.replace(&format!(":{}", index + 1), parameter);
    }
    match sql.trim().strip_prefix("create view").map(|rest| rest.split(';').collect::<Vec<_>>()) {
        Some(statements) => {
            format!("with {}) {}", statements[0].replacen(" as", " as (", 1), statements[1])
        }
        None => sql,
    }
}

pub async fn load(system: &mut System, scale: f64) {
    fn all<E: std::fmt::Debug>(
        batches: impl Iterator<Item = Result<RecordBatch, E>>,
    ) -> Vec<RecordBatch> {
        batches.map(Result::unwrap).collect()
    }
    system
        .create("region", &[0], &[0], all(RegionArrow::new(RegionGenerator::new(scale, 1, 1))))
        .await;
    system
        .create("nation", &[0], &[0], all(NationArrow::new(NationGenerator::new(scale, 1, 1))))
        .await;
    system
        .create(
            "supplier",
            &[0],
            &[0],
            all(SupplierArrow::new(SupplierGenerator::new(scale, 1, 1))),
        )
        .await;
    system
        .create(
            "customer",
            &[0],
            &[0],
            all(CustomerArrow::new(CustomerGenerator::new(scale, 1, 1))),
        )
        .await;
    system.create("part", &[0], &[0], all(PartArrow::new(PartGenerator::new(scale, 1, 1)))).await;
    system
        .create(
            "partsupp",
            &[0, 1],
            &[0],
            all(PartSuppArrow::new(PartSuppGenerator::new(scale, 1, 1))),
        )
        .await;
    system
        .create("orders", &[0], &[0], all(OrderArrow::new(OrderGenerator::new(scale, 1, 1))))
        .await;
    system
        .create(
            "lineitem",
            &[0, 3],
            &[0],
            all(LineItemArrow::new(LineItemGenerator::new(scale, 1, 1))),
        )
        .await;
}

#[tokio::test]
async fn all_queries_are_right_with_and_without_a_worker() {
    let mut system = System::start(6, 3).await;
    load(&mut system, 0.02).await;
    for lost in [None, Some(understudy_placement::WorkerId(1))] {
        lost.inspect(|&worker| system.kill(worker));
        for engine in [system.engine.clone(), system.engine.tuned(exchanging())] {
            for number in 1..=22 {
                system.check(&engine, &text(number)).await;
            }
        }
    }
}
