//! PostgreSQL's types, and the one Arrow type that holds each.
//!
//! The Arrow type does not determine the SQL type (`varchar(3)` and `text` are both `Utf8View`;
//! unconstrained `numeric` and `bytea` are both `BinaryView`), so an [`SqlType`] travels beside
//! every column. Two representations are not the obvious ones:
//!
//! - `character(n)` is held without its trailing spaces, which are added on output. Comparing,
//!   hashing and casting to text are then those of plain strings. Without a length it keeps its
//!   spaces, and is trimmed to be compared.
//! - Unconstrained `numeric` has a scale for each value and any number of digits, so it is held as
//!   the bytes of [`Numeric`](crate::Numeric). `numeric(p, s)` is a `Decimal128`.

mod spelling;

use arrow::datatypes::{DataType, Field};
use datafusion_common::ScalarValue;
use serde::{Deserialize, Serialize};
use understudy_rows::ColumnType;

use crate::{Result, SqlError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SqlType {
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    /// `numeric(precision, scale)`, with `0 <= scale <= precision <= 38`.
    Decimal {
        precision: u8,
        scale: i8,
    },
    /// Unconstrained `numeric`.
    Numeric,
    Text,
    Varchar(Option<u32>),
    Char(Option<u32>),
    Bytea,
    Date,
    Time,
    Timestamp,
    TimestampTz,
    Interval,
    /// For the system catalogs; held as `Int64`.
    Oid,
    /// For the system catalogs; held as text.
    Name,
    /// `"char"`, for the system catalogs; held as text.
    Letter,
    /// For the system catalogs: an array of `smallint` whose subscripts start at zero.
    Int2Vector,
    /// The aliases of `oid`, which are written as the names of what they identify.
    RegClass,
    RegType,
    RegNamespace,
    RegRole,
    /// Held as text, as is `Jsonb`.
    Json,
    /// One-dimensional; made by [`SqlType::array`]. Stored only once it is packed.
    Array(Element),
    /// A string literal, null or parameter that its context has not yet given a type. Never a
    /// result.
    Unknown,
    Uuid,
    Jsonb,
    /// The result of a function that has none; held as an empty text.
    Void,
    /// The alias of `oid` for a function.
    RegProc,
    /// As `Int2Vector`, of oids.
    OidVector,
}

/// The type of an array's elements, which carries no length or precision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Element(u8);

const _: () = assert!(matches!(
    (CATALOG[0].0, CATALOG[7].0, CATALOG[16].0),
    (SqlType::Bool, SqlType::Text, SqlType::Oid)
));

pub const MAX_PRECISION: u8 = 38;

/// Each type without modifiers: its oid, its array's oid, its name in `pg_type` and its name in
/// messages.
const CATALOG: [(SqlType, u32, u32, &str, &str); 31] = [
    (SqlType::Bool, 16, 1000, "bool", "boolean"),
    (SqlType::Int2, 21, 1005, "int2", "smallint"),
    (SqlType::Int4, 23, 1007, "int4", "integer"),
    (SqlType::Int8, 20, 1016, "int8", "bigint"),
    (SqlType::Float4, 700, 1021, "float4", "real"),
    (SqlType::Float8, 701, 1022, "float8", "double precision"),
    (SqlType::Numeric, 1700, 1231, "numeric", "numeric"),
    (SqlType::Text, 25, 1009, "text", "text"),
    (SqlType::Varchar(None), 1043, 1015, "varchar", "character varying"),
    (SqlType::Char(None), 1042, 1014, "bpchar", "character"),
    (SqlType::Bytea, 17, 1001, "bytea", "bytea"),
    (SqlType::Date, 1082, 1182, "date", "date"),
    (SqlType::Time, 1083, 1183, "time", "time without time zone"),
    (SqlType::Timestamp, 1114, 1115, "timestamp", "timestamp without time zone"),
    (SqlType::TimestampTz, 1184, 1185, "timestamptz", "timestamp with time zone"),
    (SqlType::Interval, 1186, 1187, "interval", "interval"),
    (SqlType::Oid, 26, 1028, "oid", "oid"),
    (SqlType::Name, 19, 1003, "name", "name"),
    (SqlType::Letter, 18, 1002, "char", "\"char\""),
    (SqlType::Int2Vector, 22, 1006, "int2vector", "int2vector"),
    (SqlType::RegClass, 2205, 2210, "regclass", "regclass"),
    (SqlType::RegType, 2206, 2211, "regtype", "regtype"),
    (SqlType::RegNamespace, 4089, 4090, "regnamespace", "regnamespace"),
    (SqlType::RegRole, 4096, 4097, "regrole", "regrole"),
    (SqlType::Json, 114, 199, "json", "json"),
    (SqlType::Uuid, 2950, 2951, "uuid", "uuid"),
    (SqlType::Jsonb, 3802, 3807, "jsonb", "jsonb"),
    (SqlType::Unknown, 705, 1009, "unknown", "unknown"),
    (SqlType::Void, 2278, 1009, "void", "void"),
    (SqlType::RegProc, 24, 1008, "regproc", "regproc"),
    (SqlType::OidVector, 30, 1013, "oidvector", "oidvector"),
];

impl SqlType {
    /// How many spaces may be added to a value when it is written out. They are not held before
    /// then.
    pub fn max_padding(self) -> usize {
        if let SqlType::Char(Some(width)) = self { width as usize } else { 0 }
    }

    pub const BOOL_ARRAY: SqlType = SqlType::Array(Element(0));
    pub const OID_ARRAY: SqlType = SqlType::Array(Element(16));
    pub const TEXT_ARRAY: SqlType = SqlType::Array(Element(7));

    /// `None` for a type that is not supported, and for 0 and `unknown`, by which a client says
    /// "infer it".
    pub fn from_oid(oid: u32) -> Option<SqlType> {
        SqlType::all().find(|known| known.oid() == oid)
    }

    /// Every type without modifiers, each followed by the type of its arrays.
    pub fn all() -> impl Iterator<Item = SqlType> {
        let plain = CATALOG
            .iter()
            .map(|entry| entry.0)
            .filter(|known| !matches!(known, SqlType::Unknown | SqlType::Void));
        plain
            .flat_map(|known| [Some(known), known.element().is_none().then(|| known.array())])
            .flatten()
    }

    /// The nearest type for a column that did not come from the binder. See the
    /// module's essay for what this cannot tell apart.
    pub fn from_field(field: &Field) -> Result<SqlType> {
        SqlType::from_arrow(field.data_type())
    }

    pub fn from_arrow(data_type: &DataType) -> Result<SqlType> {
        use DataType as Arrow;
        Ok(match data_type {
            Arrow::Boolean => SqlType::Bool,
            Arrow::Int8 | Arrow::UInt8 | Arrow::Int16 => SqlType::Int2,
            Arrow::UInt16 | Arrow::Int32 => SqlType::Int4,
            Arrow::UInt32 => SqlType::Oid,
            Arrow::Int64 | Arrow::UInt64 => SqlType::Int8,
            Arrow::Float32 => SqlType::Float4,
            Arrow::Float64 => SqlType::Float8,
            &Arrow::Decimal128(precision, scale) => SqlType::Decimal { precision, scale },
            Arrow::Null | Arrow::Utf8 | Arrow::LargeUtf8 | Arrow::Utf8View => SqlType::Text,
            Arrow::Binary | Arrow::LargeBinary | Arrow::BinaryView => SqlType::Bytea,
            Arrow::Date32 | Arrow::Date64 => SqlType::Date,
            Arrow::Time32(_) | Arrow::Time64(_) => SqlType::Time,
            Arrow::Timestamp(_, None) => SqlType::Timestamp,
            Arrow::Timestamp(_, Some(_)) => SqlType::TimestampTz,
            Arrow::Interval(_) | Arrow::Duration(_) => SqlType::Interval,
            Arrow::Dictionary(_, values) => SqlType::from_arrow(values)?,
            Arrow::List(element) | Arrow::LargeList(element) => {
                SqlType::from_field(element)?.array()
            }
            other => return Err(SqlError::unsupported(format!("a value of type {other}"))),
        })
    }

    /// The type of arrays of this type.
    pub fn array(self) -> SqlType {
        match self {
            SqlType::Array(_) | SqlType::Int2Vector | SqlType::OidVector => self,
            SqlType::Unknown => SqlType::Text.array(),
            _ => SqlType::Array(Element(self.catalog_position() as u8)),
        }
    }

    pub fn element(self) -> Option<SqlType> {
        match self {
            SqlType::Array(_) => Some(CATALOG[self.catalog_position()].0),
            SqlType::Int2Vector => Some(SqlType::Int2),
            SqlType::OidVector => Some(SqlType::Oid),
            _ => None,
        }
    }

    /// Without its length or precision.
    pub fn unconstrained(self) -> SqlType {
        match self {
            SqlType::Decimal { .. } => SqlType::Numeric,
            SqlType::Varchar(_) => SqlType::Varchar(None),
            SqlType::Char(_) => SqlType::Char(None),
            other => other,
        }
    }

    fn catalog_position(self) -> usize {
        match self.unconstrained() {
            SqlType::Array(Element(position)) => position.into(),
            plain => {
                CATALOG.iter().position(|entry| entry.0 == plain).expect("every type is listed")
            }
        }
    }

    pub fn oid(self) -> u32 {
        let (_, own, array, ..) = CATALOG[self.catalog_position()];
        if matches!(self, SqlType::Array(_)) { array } else { own }
    }

    /// `atttypmod`: -1 where there is none.
    pub fn typmod(self) -> i32 {
        match self {
            SqlType::Decimal { precision, scale } => {
                (i32::from(precision) << 16 | i32::from(scale)) + 4
            }
            SqlType::Varchar(Some(length)) | SqlType::Char(Some(length)) => length as i32 + 4,
            _ => -1,
        }
    }

    /// The inverse of [`SqlType::typmod`].
    pub fn with_typmod(self, typmod: i32) -> SqlType {
        match (self.unconstrained(), typmod - 4) {
            (plain, ..0) => plain,
            (SqlType::Numeric, bits) => {
                SqlType::Decimal { precision: (bits >> 16) as u8, scale: bits as i8 }
            }
            (SqlType::Varchar(_), length) => SqlType::Varchar(Some(length as u32)),
            (SqlType::Char(_), length) => SqlType::Char(Some(length as u32)),
            (plain, _) => plain,
        }
    }

    /// `typlen`: the size of the binary form, or -1 where it varies.
    pub fn size(self) -> i16 {
        match self {
            SqlType::Bool | SqlType::Letter => 1,
            SqlType::Int2 => 2,
            SqlType::Int4 | SqlType::Float4 | SqlType::Date | SqlType::Oid | SqlType::Void => 4,
            SqlType::Int8
            | SqlType::Float8
            | SqlType::Time
            | SqlType::Timestamp
            | SqlType::TimestampTz => 8,
            SqlType::Interval | SqlType::Uuid => 16,
            SqlType::Name => 64,
            _ if self.is_alias() => 4,
            _ => -1,
        }
    }

    /// `typname`, such as `int4`; for an array, its element's. `Display` gives what `format_type`
    /// does.
    pub fn name(self) -> &'static str {
        CATALOG[self.catalog_position()].3
    }

    pub fn arrow(self) -> DataType {
        match (self.element(), self.column_type()) {
            (Some(element), _) => DataType::new_list(element.arrow(), true),
            _ if self.is_alias() => DataType::Int64,
            (None, Ok(column_type)) => column_type.arrow(),
            (None, Err(_)) => DataType::Utf8View,
        }
    }

    pub fn null(self) -> ScalarValue {
        ScalarValue::try_from(self.arrow()).expect("every type has a null")
    }

    /// How a table stores the type; `0A000` for arrays.
    pub fn column_type(self) -> Result<ColumnType> {
        Ok(match self {
            SqlType::Bool => ColumnType::Boolean,
            SqlType::Int2 => ColumnType::Int16,
            SqlType::Int4 => ColumnType::Int32,
            SqlType::Int8 | SqlType::Oid => ColumnType::Int64,
            SqlType::Float4 => ColumnType::Float32,
            SqlType::Float8 => ColumnType::Float64,
            SqlType::Decimal { precision, scale } => ColumnType::Numeric { precision, scale },
            SqlType::Text
            | SqlType::Varchar(_)
            | SqlType::Char(_)
            | SqlType::Name
            | SqlType::Letter
            | SqlType::Json
            | SqlType::Jsonb => ColumnType::Text,
            SqlType::Numeric | SqlType::Bytea | SqlType::Uuid => ColumnType::Bytes,
            SqlType::Date => ColumnType::Date,
            SqlType::Time => ColumnType::Time,
            SqlType::Timestamp => ColumnType::Timestamp,
            SqlType::TimestampTz => ColumnType::TimestampTz,
            SqlType::Interval => ColumnType::Interval,
            _ => {
                return Err(SqlError::unsupported(format!("a column of type {self}")));
            }
        })
    }

    /// The type that a table's column of this type is stored as.
    pub fn packed(self) -> SqlType {
        if matches!(self, SqlType::Array(_)) { SqlType::Text } else { self }
    }

    /// Whether values that are equal in SQL are equal as stored, as keys, distribution columns and
    /// storage's filters require. Not so for `1.0` and `1.00`, or `1 day` and `24 hours`.
    pub fn can_be_key(self) -> bool {
        !matches!(
            self,
            SqlType::Numeric
                | SqlType::Interval
                | SqlType::Char(None)
                | SqlType::Json
                | SqlType::Jsonb
                | SqlType::Array(_)
                | SqlType::Unknown
        )
    }

    /// Whether values are also in the same order in SQL as they are when stored.
    pub fn sorts_as_stored(self) -> bool {
        self.can_be_key() && self != SqlType::Letter
    }

    pub fn is_integer(self) -> bool {
        matches!(self, SqlType::Int2 | SqlType::Int4 | SqlType::Int8)
    }

    pub fn is_float(self) -> bool {
        matches!(self, SqlType::Float4 | SqlType::Float8)
    }

    pub fn is_number(self) -> bool {
        self.is_integer() || self.is_float() || self.unconstrained() == SqlType::Numeric
    }

    pub fn is_text(self) -> bool {
        matches!(
            self,
            SqlType::Text
                | SqlType::Varchar(_)
                | SqlType::Char(_)
                | SqlType::Name
                | SqlType::Letter
        )
    }

    /// Whether it is an alias of `oid`.
    pub fn is_alias(self) -> bool {
        matches!(
            self,
            SqlType::RegClass
                | SqlType::RegType
                | SqlType::RegNamespace
                | SqlType::RegRole
                | SqlType::RegProc
        )
    }

    /// Whether it is one of the catalogs' arrays whose subscripts start at zero.
    pub fn is_vector(self) -> bool {
        matches!(self, SqlType::Int2Vector | SqlType::OidVector)
    }

    /// Whether, in PostgreSQL, a session's settings decide how its values are written.
    pub fn has_text_by_session(self) -> bool {
        matches!(
            self,
            SqlType::Date | SqlType::Timestamp | SqlType::TimestampTz | SqlType::Interval
        )
    }

    fn is_temporal(self) -> bool {
        matches!(
            self,
            SqlType::Time | SqlType::Timestamp | SqlType::TimestampTz | SqlType::Interval
        )
    }
}
