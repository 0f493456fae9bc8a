//! The eight tables: how they are declared, generated and loaded.
//!
//! A large table is generated in independent pieces, so that several `COPY` statements can load it
//! at once and nothing larger than a piece is ever held in memory.

use std::fmt::{Display, Write};
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{SinkExt, StreamExt, TryStreamExt, stream};
use tpchgen::{csv, generators};

use crate::connection::{Connection, Server};
use crate::engine::Engine;
use crate::error::{BenchError, Failure};
use crate::parallel;

/// The bench's own, so that it never drops anybody else's `orders`.
const SCHEMA: &str = "bench_tpch";
const MESSAGE_BYTES: usize = 256 << 10;

pub struct Table {
    pub name: &'static str,
    columns: &'static str,
    key: &'static str,
    /// Orders lie with their lines and parts with their suppliers' offers, so those joins move no
    /// rows.
    layout: &'static str,
    /// At scale factor 1; each is about 25 MB of text. Zero for a table that does not grow.
    pieces: u8,
    generate: fn(f64, i32, i32) -> String,
}

macro_rules! generate {
    ($generator:ident, $row:ident) => {
        |scale, piece, pieces| {
            lines(generators::$generator::new(scale, piece, pieces).iter().map(csv::$row::new))
        }
    };
}

fn lines(rows: impl Iterator<Item = impl Display>) -> String {
    let mut text = String::new();
    for row in rows {
        writeln!(text, "{row}").expect("writing to memory cannot fail");
    }
    text
}

pub static TABLES: [Table; 8] = [
    Table {
        name: "lineitem",
        columns: "l_orderkey bigint, l_partkey int, l_suppkey int, l_linenumber int, \
                  l_quantity numeric(15,2), l_extendedprice numeric(15,2), \
                  l_discount numeric(15,2), l_tax numeric(15,2), l_returnflag text, \
                  l_linestatus text, l_shipdate date, l_commitdate date, l_receiptdate date, \
                  l_shipinstruct text, l_shipmode text, l_comment text",
        key: "l_orderkey, l_linenumber",
        layout: "DISTRIBUTED BY (l_orderkey) ORDER BY (l_shipdate)",
        pieces: 30,
        generate: generate!(LineItemGenerator, LineItemCsv),
    },
    Table {
        name: "orders",
        columns: "o_orderkey bigint, o_custkey int, o_orderstatus text, \
                  o_totalprice numeric(15,2), o_orderdate date, o_orderpriority text, \
                  o_clerk text, o_shippriority int, o_comment text",
        key: "o_orderkey",
        layout: "DISTRIBUTED BY (o_orderkey) ORDER BY (o_orderdate)",
        pieces: 7,
        generate: generate!(OrderGenerator, OrderCsv),
    },
    Table {
        name: "partsupp",
        columns: "ps_partkey int, ps_suppkey int, ps_availqty int, ps_supplycost numeric(15,2), \
                  ps_comment text",
        key: "ps_partkey, ps_suppkey",
        layout: "DISTRIBUTED BY (ps_partkey)",
        pieces: 5,
        generate: generate!(PartSuppGenerator, PartSuppCsv),
    },
    Table {
        name: "part",
        columns: "p_partkey int, p_name text, p_mfgr text, p_brand text, p_type text, p_size int, \
            p_container text, p_retailprice numeric(15,2), p_comment text",
        key: "p_partkey",
        layout: "",
        pieces: 1,
        generate: generate!(PartGenerator, PartCsv),
    },
    Table {
        name: "customer",
        columns: "c_custkey int, c_name text, c_address text, c_nationkey int, c_phone text, \
            c_acctbal numeric(15,2), c_mktsegment text, c_comment text",
        key: "c_custkey",
        layout: "",
        pieces: 1,
        generate: generate!(CustomerGenerator, CustomerCsv),
    },
    Table {
        name: "supplier",
        columns: "s_suppkey int, s_name text, s_address text, s_nationkey int, s_phone text, \
            s_acctbal numeric(15,2), s_comment text",
        key: "s_suppkey",
        layout: "",
        pieces: 1,
        generate: generate!(SupplierGenerator, SupplierCsv),
    },
    Table {
        name: "nation",
        columns: "n_nationkey int, n_name text, n_regionkey int, n_comment text",
        key: "n_nationkey",
        layout: "",
        pieces: 0,
        generate: generate!(NationGenerator, NationCsv),
    },
    Table {
        name: "region",
        columns: "r_regionkey int, r_name text, r_comment text",
        key: "r_regionkey",
        layout: "",
        pieces: 0,
        generate: generate!(RegionGenerator, RegionCsv),
    },
];

impl Table {
    /// The declaration of the columns, none of which is ever null.
    pub fn required_columns(&self) -> String {
        let declare = |column: &str| format!("{column} NOT NULL");
        self.columns.split(", ").map(declare).collect::<Vec<_>>().join(", ")
    }
}

#[derive(Clone, Copy)]
pub struct Piece {
    pub table: &'static Table,
    /// Counted from 1.
    pub number: i32,
    count: i32,
    scale: f64,
}

impl Piece {
    pub fn all(scale: f64) -> Vec<Self> {
        let of_table = |table: &'static Table| {
            let count = ((f64::from(table.pieces) * scale).ceil() as i32).max(1);
            (1..=count).map(move |number| Self { table, number, count, scale })
        };
        TABLES.iter().flat_map(of_table).collect()
    }

    pub fn csv(self) -> String {
        (self.table.generate)(self.scale, self.number, self.count)
    }

    async fn copy(self, connection: &mut Connection) -> Result<u64, Failure> {
        let mut text = Bytes::from(parallel::blocking(move || self.csv()).await);
        let statement = format!("COPY {SCHEMA}.{} FROM STDIN WITH (FORMAT csv)", self.table.name);
        let mut sink = pin!(connection.client().await?.copy_in::<_, Bytes>(&statement).await?);
        while !text.is_empty() {
            sink.send(text.split_to(text.len().min(MESSAGE_BYTES))).await?;
        }
        Ok(sink.finish().await?)
    }
}

/// A connection on which the tables go by their plain names.
pub async fn connect(server: &Arc<Server>) -> Result<Connection, BenchError> {
    let mut connection = server.connect().await?;
    connection.set_up(&format!("SET search_path = {SCHEMA}")).await?;
    Ok(connection)
}

/// Replaces whatever an earlier run loaded, and returns the number of rows.
pub async fn load(server: &Arc<Server>, scale: f64, streams: usize) -> Result<u64, BenchError> {
    let mut connection = connect(server).await?;
    connection.set_up(&format!("DROP SCHEMA IF EXISTS {SCHEMA} CASCADE")).await?;
    connection.set_up(&format!("CREATE SCHEMA {SCHEMA}")).await?;
    for table in &TABLES {
        let Table { name, key, layout, .. } = table;
        let layout = if server.engine == Engine::Understudy { layout } else { "" };
        let columns = table.required_columns();
        connection
            .set_up(&format!("CREATE TABLE {name} ({columns}, PRIMARY KEY ({key})) {layout}"))
            .await?;
    }
    let copy = |piece: Piece| async move {
        let copied = piece.copy(&mut server.connect_later()).await;
        copied.map_err(BenchError::sql(format!("load {}", piece.table.name)))
    };
    let counts: Vec<u64> =
        stream::iter(Piece::all(scale)).map(copy).buffer_unordered(streams).try_collect().await?;
    if server.engine == Engine::Postgres {
        // Without it, the correlated subqueries of Q17 and Q20 scan the table once for each outer
        // row.
        connection.set_up("CREATE INDEX ON lineitem (l_partkey, l_suppkey)").await?;
    }
    for table in &TABLES {
        connection.set_up(&format!("ANALYZE {}", table.name)).await?;
    }
    Ok(counts.iter().sum())
}
