//! The functions that look things up in the catalog. As in PostgreSQL, an oid that names nothing
//! gives null.
//!
//! The planner turns a cast between text and `regclass` into a call of `regclassin` or
//! `regclassout`, and likewise for the other aliases of `oid`.

use std::sync::Arc;

use datafusion::logical_expr::Volatility;
use understudy_binder::ForeignFunction;
use understudy_parser::parse_name;
use understudy_values::SqlType::{
    self, Bool, Int4, Int8, Name, RegClass, RegNamespace, RegProc, RegRole, RegType, Text,
};
use understudy_values::{Result, SqlError, SqlState, quote_identifier};

use crate::inventory::Class;
use crate::privileges::default_acl;
use crate::{Arguments, Cell, Inventory, Kind, Oid, Rule, SystemCatalog, function, tables};

const OID: SqlType = SqlType::Oid;

type Run = fn(&Inventory, &Arguments) -> Result<Option<String>>;

/// A function's names (separated by spaces), its parameters, how many of those are optional, its
/// result type and its body.
struct Definition(&'static str, &'static [SqlType], usize, SqlType, Run);

const DEFINITIONS: &[Definition] = &[
    Definition("regclassin", &[Text], 0, RegClass, |all, it| {
        required(it, "relation", all.relation_named(it.text(0))?)
    }),
    Definition("regtypein", &[Text], 0, RegType, |_, it| {
        required(it, "type", type_named(it.text(0)))
    }),
    Definition("regnamespacein", &[Text], 0, RegNamespace, |all, it| {
        required(it, "schema", all.schema_named(it.text(0))?)
    }),
    Definition("regrolein", &[Text], 0, RegRole, |all, it| {
        required(it, "role", all.role_named(it.text(0))?)
    }),
    Definition("regprocin", &[Text], 0, RegProc, |_, it| {
        let found = tables::built_in_named(it.text(0).trim_start_matches("pg_catalog."));
        // A client may compare with a function that we lack, and then no row should match.
        answer(it.text(0).parse().ok().or(found).unwrap_or(if it.text(0) == "-" { 0 } else { 1 }))
    }),
    Definition("regprocout", &[RegProc], 0, Text, |all, it| {
        let own = || all.function(it.oid(0)).map(|it| quote_identifier(&it.name));
        or_number(it, tables::built_in_name(it.oid(0)).map(str::to_owned).or_else(own))
    }),
    // The binder makes `aclexplode` of these, one for each of its columns.
    Definition("acl_grantors", &[SqlType::TEXT_ARRAY], 0, SqlType::OID_ARRAY, |all, it| {
        answer(Vec::from_iter(all.exploded(it).into_iter().map(|(grantor, ..)| grantor)))
    }),
    Definition("acl_grantees", &[SqlType::TEXT_ARRAY], 0, SqlType::OID_ARRAY, |all, it| {
        answer(Vec::from_iter(all.exploded(it).into_iter().map(|(_, grantee, _)| grantee)))
    }),
    Definition("acl_privileges", &[SqlType::TEXT_ARRAY], 0, SqlType::TEXT_ARRAY, |all, it| {
        answer(Vec::from_iter(all.exploded(it).into_iter().map(|(.., (name, _))| name)))
    }),
    Definition("acl_grantables", &[SqlType::TEXT_ARRAY], 0, SqlType::BOOL_ARRAY, |all, it| {
        answer(Vec::from_iter(all.exploded(it).into_iter().map(|(.., (_, is_so))| is_so)))
    }),
    Definition("acldefault", &[SqlType::Letter, OID], 0, SqlType::TEXT_ARRAY, |all, it| {
        let owner = all.access().roles.iter().find(|role| role.oid == it.oid(1));
        answer(owner.map(|owner| default_acl(it.text(0), &owner.name)))
    }),
    Definition("to_regclass", &[Text], 0, RegClass, |all, it| {
        answer(all.relation_named(it.text(0))?)
    }),
    Definition("to_regtype", &[Text], 0, RegType, |_, it| answer(type_named(it.text(0)))),
    Definition("to_regnamespace", &[Text], 0, RegNamespace, |all, it| {
        answer(all.schema_named(it.text(0))?)
    }),
    Definition("to_regrole", &[Text], 0, RegRole, |all, it| answer(all.role_named(it.text(0))?)),
    Definition("regclassout", &[RegClass], 0, Text, |all, it| {
        or_number(it, all.class(it.oid(0)).map(|class| all.short_name(&class)))
    }),
    Definition("regtypeout", &[RegType], 0, Text, |_, it| {
        or_number(it, type_of(it).map(|found| found.to_string()))
    }),
    Definition("regnamespaceout", &[RegNamespace], 0, Text, |all, it| {
        or_number(it, all.schema(it.oid(0)).map(|schema| quote_identifier(&schema.name)))
    }),
    Definition("regroleout", &[RegRole], 0, Text, |all, it| {
        or_number(it, all.role_name(it).map(quote_identifier))
    }),
    Definition("format_type", &[OID, Int4], 0, Text, |_, it| answer(format_type(it))),
    Definition("pg_get_expr", &[Text, OID, Bool], 1, Text, |_, it| answer(it.text(0))),
    Definition("pg_get_viewdef", &[RegClass, Bool], 1, Text, |all, it| {
        answer(all.class(it.oid(0)).and_then(|view| view.definition()))
    }),
    Definition("pg_get_ruledef", &[OID, Bool], 1, Text, |all, it| answer(rule_definition(all, it))),
    Definition("pg_get_indexdef", &[OID, Int4, Bool], 2, Text, |all, it| {
        answer(index_definition(all, it))
    }),
    Definition("pg_get_constraintdef", &[OID, Bool], 1, Text, |all, it| {
        answer(constraint_definition(all, it))
    }),
    Definition("pg_get_function_result", &[OID], 0, Text, |all, it| {
        answer(all.function(it.oid(0)).filter(|it| it.procedure.is_none()).map(|it| it.result()))
    }),
    Definition("pg_get_function_arguments", &[OID], 0, Text, |all, it| {
        answer(all.function(it.oid(0)).map(|it| it.arguments(true)))
    }),
    Definition("pg_get_function_identity_arguments", &[OID], 0, Text, |all, it| {
        answer(all.function(it.oid(0)).map(|it| it.arguments(false)))
    }),
    Definition("pg_get_functiondef", &[OID], 0, Text, |all, it| {
        answer(all.function(it.oid(0)).map(|it| it.definition()))
    }),
    Definition("pg_get_function_sqlbody", &[OID], 0, Text, |all, it| {
        answer(all.function(it.oid(0)).and_then(|it| it.return_clause()))
    }),
    Definition("pg_function_is_visible", &[OID], 0, Bool, |all, it| {
        let own = all.function(it.oid(0)).map(|it| all.search_path.contains(&it.schema));
        answer(own.or(tables::built_in_name(it.oid(0)).map(|_| true)))
    }),
    Definition("pg_get_serial_sequence", &[Text, Text], 0, Text, serial_sequence),
    Definition("pg_get_userbyid", &[OID], 0, Name, |all, it| {
        answer(
            all.role_name(it).map_or_else(|| format!("unknown (OID={})", it.oid(0)), str::to_owned),
        )
    }),
    Definition("pg_encoding_to_char", &[Int4], 0, Name, |_, it| {
        // PostgreSQL answers so for a number that is none of its encodings.
        answer(if it.integer(0) == Some(tables::UTF8) { "UTF8" } else { "" })
    }),
    Definition("pg_char_to_encoding", &[Name], 0, Int4, |_, it| match it.text(0) {
        name if name.eq_ignore_ascii_case("UTF8") => answer(tables::UTF8),
        name => Err(SqlError::unsupported(format!("the encoding \"{name}\""))),
    }),
    Definition("getdatabaseencoding", &[], 0, Name, |_, _| answer("UTF8")),
    Definition("pg_client_encoding", &[], 0, Name, |all, _| {
        answer(all.settings.iter().find(|it| it.0 == "client_encoding").map(|it| it.1.clone()))
    }),
    Definition("pg_tablespace_location", &[OID], 0, Text, |_, _| answer("")),
    Definition("obj_description", &[OID, Name], 1, Text, |all, it| answer(object_comment(all, it))),
    Definition("col_description", &[OID, Int4], 0, Text, |all, it| {
        answer(
            all.class(it.oid(0))
                .and_then(|class| class.column(it.oid(1) as usize)?.comment.clone()),
        )
    }),
    Definition("pg_table_is_visible", &[OID], 0, Bool, |all, it| {
        answer(all.class(it.oid(0)).map(|class| all.is_visible(&class)))
    }),
    Definition("pg_type_is_visible", &[OID], 0, Bool, |_, it| answer(type_of(it).map(|_| true))),
    Definition("pg_collation_is_visible", &[OID], 0, Bool, |_, it| {
        answer(
            tables::COLLATIONS
                .iter()
                .any(|collation| it.oid(0) == Oid::from(collation.0))
                .then_some(true),
        )
    }),
    Definition("pg_relation_is_publishable", &[RegClass], 0, Bool, |all, it| {
        answer(all.class(it.oid(0)).map(|_| false))
    }),
    Definition("pg_my_temp_schema", &[], 0, OID, |all, _| {
        answer(all.schemas().get(&all.temporary_schema).map_or(0, |own| own.oid))
    }),
    // No other session's is shown.
    Definition("row_security_active", &[RegClass], 0, Bool, |all, it| {
        answer(all.class(it.oid(0)).is_some_and(|table| table.row_security.binds_user))
    }),
    Definition("pg_is_other_temp_schema", &[OID], 0, Bool, |_, _| answer(false)),
    Definition(
        "has_table_privilege has_sequence_privilege",
        &[RegClass, Text],
        0,
        Bool,
        |all, it| all.may_use_table(it, 0),
    ),
    Definition(
        "has_table_privilege has_sequence_privilege",
        &[Text, RegClass, Text],
        0,
        Bool,
        |all, it| all.may_use_table(it, 1),
    ),
    Definition("has_any_column_privilege", &[RegClass, Text], 0, Bool, |all, it| {
        all.may_use_any_column(it, 0)
    }),
    Definition("has_any_column_privilege", &[Text, RegClass, Text], 0, Bool, |all, it| {
        all.may_use_any_column(it, 1)
    }),
    Definition("has_column_privilege", &[RegClass, Text, Text], 0, Bool, |all, it| {
        all.may_use_column(it, 0)
    }),
    Definition("has_column_privilege", &[Text, RegClass, Text, Text], 0, Bool, |all, it| {
        all.may_use_column(it, 1)
    }),
    Definition("pg_has_role", &[Text, Text], 0, Bool, |all, it| all.has_role(it, 0)),
    Definition("pg_has_role", &[Text, Text, Text], 0, Bool, |all, it| all.has_role(it, 1)),
    Definition("has_schema_privilege", &[Text, Text], 0, Bool, |all, it| all.may_use_schema(it, 0)),
    Definition("has_schema_privilege", &[Text, Text, Text], 0, Bool, |all, it| {
        all.may_use_schema(it, 1)
    }),
    Definition("has_database_privilege", &[Text, Text], 0, Bool, |all, it| {
        all.may_use_database(it, 0)
    }),
    Definition("has_database_privilege", &[Text, Text, Text], 0, Bool, |all, it| {
        all.may_use_database(it, 1)
    }),
    Definition("pg_is_in_recovery", &[], 0, Bool, |_, _| answer(false)),
    Definition("pg_size_pretty", &[Int8], 0, Text, |_, it| answer(it.integer(0).map(pretty_size))),
    Definition(
        "pg_table_size pg_relation_size pg_total_relation_size",
        &[RegClass],
        0,
        Int8,
        |all, it| {
            let size = |class: Arc<Class>| Some(all.sizes()?.get(&class.oid).copied().unwrap_or(0));
            answer(all.class(it.oid(0)).and_then(size))
        },
    ),
    // An index is not kept apart from its table.
    Definition("pg_indexes_size", &[RegClass], 0, Int8, |all, it| {
        answer(all.class(it.oid(0)).map(|_| 0))
    }),
    Definition("pg_database_size", &[Name], 0, Int8, |all, it| {
        all.require_database(it.text(0))?;
        answer(all.sizes().map(|sizes| sizes.values().sum::<u64>()))
    }),
    // Nothing counts what is done to each table or index.
    Definition(
        "pg_stat_get_numscans pg_stat_get_tuples_returned pg_stat_get_tuples_fetched \
         pg_stat_get_tuples_inserted pg_stat_get_tuples_updated pg_stat_get_tuples_deleted \
         pg_stat_get_live_tuples pg_stat_get_dead_tuples pg_tablespace_size",
        &[OID],
        0,
        Int8,
        nothing,
    ),
    // No object of these kinds exists.
    Definition(
        "pg_statistics_obj_is_visible pg_conversion_is_visible pg_operator_is_visible \
         pg_opclass_is_visible pg_opfamily_is_visible pg_ts_config_is_visible \
         pg_ts_dict_is_visible pg_ts_parser_is_visible pg_ts_template_is_visible",
        &[OID],
        0,
        Bool,
        nothing,
    ),
    Definition("pg_partition_ancestors", &[RegClass], 0, RegClass, nothing),
    Definition("shobj_description", &[OID, Name], 0, Text, nothing),
    Definition(
        "pg_get_triggerdef pg_get_partkeydef pg_get_statisticsobjdef_columns",
        &[OID, Bool],
        1,
        Text,
        nothing,
    ),
];

/// The catalog function with this name that best fits the number of arguments. `catalog` notes a
/// listing, so it is called only if there is such a function.
pub fn catalog_function(
    name: &str,
    arguments: usize,
    catalog: impl FnOnce() -> Result<Arc<SystemCatalog>>,
) -> Result<Option<ForeignFunction>> {
    let found =
        DEFINITIONS.iter().filter(|definition| definition.0.split(' ').any(|known| known == name));
    let found = found.min_by_key(|definition| definition.1.len().abs_diff(arguments));
    let Some(&Definition(_, parameters, optional, returns, run)) = found else { return Ok(None) };
    let inventory = catalog()?.inventory.clone();
    Ok(Some(function(
        name,
        (parameters, optional),
        returns,
        Volatility::Stable,
        move |arguments| {
            let answer = run(&inventory, arguments);
            inventory.check().and(answer)
        },
    )))
}

fn answer(cell: impl Cell) -> Result<Option<String>> {
    Ok(cell.text())
}

fn nothing(_: &Inventory, _: &Arguments) -> Result<Option<String>> {
    Ok(None)
}

/// The result of a cast from text to an alias of `oid`. Text that is a number means that oid, even
/// if an object has the same digits as its name.
fn required(name: &Arguments, kind: &str, found: Option<Oid>) -> Result<Option<String>> {
    let state = match kind {
        "relation" => SqlState::UNDEFINED_TABLE,
        "schema" => SqlState::INVALID_SCHEMA_NAME,
        _ => SqlState::UNDEFINED_OBJECT,
    };
    let missing = || state.error(format!("{kind} \"{}\" does not exist", name.text(0)));
    answer(name.text(0).parse().ok().or(found).ok_or_else(missing)?)
}

fn or_number(oid: &Arguments, name: Option<String>) -> Result<Option<String>> {
    answer(
        name.unwrap_or_else(
            || if oid.oid(0) == 0 { "-".to_owned() } else { oid.oid(0).to_string() },
        ),
    )
}

impl Inventory {
    fn role_name(&self, oid: &Arguments) -> Option<&str> {
        self.access()
            .roles
            .iter()
            .find(|role| role.oid == oid.oid(0))
            .map(|role| role.name.as_str())
    }

    fn relation_named(&self, text: &str) -> Result<Option<Oid>> {
        Ok(self.find(&parse_name(text)?))
    }

    fn schema_named(&self, text: &str) -> Result<Option<Oid>> {
        Ok(self.schemas().get(&parse_name(text)?.join(".")).map(|schema| schema.oid))
    }

    fn role_named(&self, text: &str) -> Result<Option<Oid>> {
        let name = parse_name(text)?.join(".");
        Ok(self.access().roles.iter().find(|role| role.name == name).map(|role| role.oid))
    }
}

fn type_named(text: &str) -> Option<Oid> {
    let spelling =
        text.strip_prefix('_').map_or_else(|| text.to_owned(), |element| format!("{element}[]"));
    // No value has one of these types, but clients ask whether a function returns it.
    let pseudo = [("record", 2249), ("trigger", 2279), ("internal", 2281), ("event_trigger", 3838)];
    let pseudo = pseudo.iter().find(|(name, _)| *name == text.trim_start_matches("pg_catalog."));
    SqlType::from_name(&spelling).ok().map(|found| found.oid().into()).or(pseudo.map(|it| it.1))
}

fn type_of(oid: &Arguments) -> Option<SqlType> {
    SqlType::all().find(|known| oid.oid(0) == Oid::from(known.oid()))
}

fn format_type(arguments: &Arguments) -> String {
    match (type_of(arguments), arguments.integer(1)) {
        (
            Some(time @ (SqlType::Time | SqlType::Timestamp | SqlType::TimestampTz)),
            Some(precision @ 0..),
        ) => time.to_string().replacen(' ', &format!("({precision}) "), 1),
        (Some(SqlType::Char(_)), Some(-1)) => "bpchar".to_owned(),
        (Some(array), Some(-1)) if matches!(array.element(), Some(SqlType::Char(_))) => {
            "bpchar[]".to_owned()
        }
        (Some(found), modifier) => {
            found.with_typmod(modifier.map_or(-1, |modifier| modifier.max(-1) as i32)).to_string()
        }
        (None, _) => if arguments.oid(0) == 0 { "-" } else { "???" }.to_owned(),
    }
}

fn rule_definition(inventory: &Inventory, arguments: &Arguments) -> Option<String> {
    let view = inventory.class(arguments.oid(0))?;
    Some(format!(
        "CREATE RULE \"_RETURN\" AS ON SELECT TO {} DO INSTEAD{}",
        view.full_name(),
        view.definition()?
    ))
}

/// `pg_get_indexdef`: the definition of the whole index, or of one of its columns. The last
/// argument asks for the table's short name.
fn index_definition(inventory: &Inventory, arguments: &Arguments) -> Option<String> {
    let index = inventory.class(arguments.oid(0))?;
    let Kind::Index { table, index: crate::Index { keys, .. } } = &index.kind else { return None };
    let table = &inventory.class(*table)?;
    Some(match arguments.oid(1) {
        0 if arguments.is_true(2) => index.index_definition(&inventory.short_name(table)),
        0 => index.index_definition(&table.full_name()),
        number => keys.get(number as usize - 1).map(ToString::to_string).unwrap_or_default(),
    })
}

fn constraint_definition(inventory: &Inventory, arguments: &Arguments) -> Option<String> {
    let table = &inventory.holder_of(arguments.oid(0))?;
    let constraint = &table.constraints
        [table.constraint_oids.iter().position(|&oid| oid == arguments.oid(0))?];
    constraint_text(inventory, table, constraint, arguments.is_true(1))
}

/// What follows a constraint's name in `CREATE TABLE`. A pretty one has fewer parentheses.
pub(crate) fn constraint_text(
    inventory: &Inventory,
    table: &Class,
    constraint: &crate::Constraint,
    is_pretty: bool,
) -> Option<String> {
    Some(match &constraint.rule {
        Rule::PrimaryKey => format!("PRIMARY KEY ({})", table.column_list(&constraint.columns)),
        Rule::Unique { nulls_are_distinct } => {
            format!(
                "UNIQUE {}({})",
                if *nulls_are_distinct { "" } else { "NULLS NOT DISTINCT " },
                table.column_list(&constraint.columns)
            )
        }
        Rule::ForeignKey(reference) => {
            let parent = inventory.class(reference.table)?;
            let (ours, theirs) =
                (table.column_list(&constraint.columns), parent.column_list(&reference.columns));
            let mut text = format!(
                "FOREIGN KEY ({ours}) REFERENCES {}({theirs})",
                inventory.short_name(&parent)
            );
            for (event, reaction) in
                [("UPDATE", reference.on_update), ("DELETE", reference.on_delete)]
            {
                text.extend((reaction != "NO ACTION").then(|| format!(" ON {event} {reaction}")));
            }
            text + if reference.is_deferred { " DEFERRABLE INITIALLY DEFERRED" } else { "" }
        }
        Rule::Check(condition) if is_pretty || is_enclosed(condition) => {
            format!("CHECK ({condition})")
        }
        Rule::Check(condition) => format!("CHECK (({condition}))"),
    })
}

/// Otherwise a check would gain a pair of parentheses with each dump and restore.
fn is_enclosed(condition: &str) -> bool {
    let parsed = understudy_parser::parse_expression(condition);
    matches!(parsed, Ok(understudy_parser::ast::Expr::Nested(_)))
}

fn serial_sequence(inventory: &Inventory, names: &Arguments) -> Result<Option<String>> {
    let Some(table) = inventory.relation_named(names.text(0))? else {
        return required(names, "relation", None);
    };
    let is_named = |column: &crate::Column| column.name == names.text(1);
    let position = inventory.class(table).and_then(|it| it.columns.iter().position(is_named));
    let missing =
        || SqlState::UNDEFINED_COLUMN.error(format!("column \"{}\" does not exist", names.text(1)));
    answer(inventory.sequence_of(table, position.ok_or_else(missing)? + 1).map(|it| it.full_name()))
}

fn object_comment(inventory: &Inventory, arguments: &Arguments) -> Option<String> {
    let of_relation = || inventory.class(arguments.oid(0))?.comment.clone();
    let of_schema = || inventory.schema(arguments.oid(0))?.comment.clone();
    match arguments.text(1) {
        "pg_class" => of_relation(),
        "pg_namespace" => of_schema(),
        "pg_proc" => inventory.function(arguments.oid(0))?.comment.clone(),
        "" => of_relation().or_else(of_schema),
        _ => None,
    }
}

/// `pg_size_pretty`: the size, rounded, in the smallest unit of which there are fewer than 10,240.
fn pretty_size(bytes: i64) -> String {
    let in_unit = |power: u32| (bytes as f64 / 1024f64.powi(power as i32)).round();
    let mut units = (0..).zip(["bytes", "kB", "MB", "GB", "TB"]);
    let (power, unit) =
        units.find(|&(power, _)| in_unit(power).abs() < 10240.0).unwrap_or((5, "PB"));
    format!("{} {unit}", in_unit(power))
}
