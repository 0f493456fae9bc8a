//! `information_schema`. As in PostgreSQL it leaves out indexes, other sessions' temporary
//! relations, and those on which the user has no privilege.

use std::collections::BTreeSet;
use std::sync::Arc;

use understudy_values::SqlType::{self, Int4, Name, Text};

use super::types::catalog_name;
use super::{Attribute, TableConstraint, Tables};
use crate::inventory::Class;
use crate::{Grant, Inventory, Key, Kind, Privilege, Sort, Subject, SystemTable, Table};

pub fn tables() -> Tables {
    vec![
        schemata(),
        relations(),
        views(),
        columns(),
        table_constraints(),
        key_columns(),
        constraint_columns(),
        checks(),
        references(),
        sequences(),
        grants(listing("information_schema.table_privileges", |all| granted(all, false, true)))
            .column("with_hierarchy", Text, has_hierarchy)
            .finish(),
        grants(listing("information_schema.role_table_grants", |all| granted(all, false, false)))
            .column("with_hierarchy", Text, has_hierarchy)
            .finish(),
        grants(listing("information_schema.column_privileges", |all| granted(all, true, true)))
            .column("column_name", Name, |(_, it)| it.grant.column.clone())
            .finish(),
    ]
}

const TABLES_AND_VIEWS: &[Sort] = &[Sort::Table, Sort::View, Sort::SystemTable];

fn permitted(inventory: &Inventory, sorts: &[Sort]) -> Vec<Arc<Class>> {
    inventory.relations(sorts).into_iter().filter(|class| !class.privileges.is_empty()).collect()
}

fn shown(inventory: &Inventory) -> Vec<Arc<Class>> {
    permitted(inventory, TABLES_AND_VIEWS)
}

/// Starts a table whose rows each carry the database's name, as all of these must.
pub(super) fn listing<T: Send + 'static>(
    name: &'static str,
    list: fn(&Inventory) -> Vec<T>,
) -> Table<(String, T)> {
    Table::new(name, move |all| {
        list(all).into_iter().map(|row| (all.database.clone(), row)).collect()
    })
}

impl<T: Send + 'static> Table<(String, T)> {
    pub(super) fn database(self, column: &str) -> Self {
        self.column(column, Name, |(database, _)| database.clone())
    }

    fn table_name(self, class: fn(&T) -> &Class) -> Self {
        self.database("table_catalog")
            .column("table_schema", Name, move |(_, row)| class(row).schema.clone())
            .key(Key::Schema)
            .column("table_name", Name, move |(_, row)| class(row).name.clone())
            .key(Key::Name)
    }

    fn constraint_name(self, of: fn(&T) -> &TableConstraint) -> Self {
        self.database("constraint_catalog")
            .column("constraint_schema", Name, move |(_, row)| of(row).class.schema.clone())
            .key(Key::Schema)
            .column("constraint_name", Name, move |(_, row)| of(row).constraint().name.clone())
            .key(Key::Name)
    }
}

pub(super) fn yes_or_no(answer: bool) -> &'static str {
    if answer { "YES" } else { "NO" }
}

/// One privilege of one grant.
struct Granted {
    class: Arc<Class>,
    grant: Grant,
    privilege: Privilege,
}

/// Whether the user is this role, or has its privileges.
pub(super) fn has_role(all: &Inventory, role: crate::Oid) -> bool {
    let held = all.describer.privileges(Some(&all.user), Subject::Role(role));
    held.is_ok_and(|held| !held.is_empty())
}

/// What has been granted by or to one of the user's roles, and perhaps what `PUBLIC` has. A grant
/// on a table counts for each of its columns.
fn granted(all: &Inventory, by_column: bool, with_public: bool) -> Vec<Granted> {
    let own = all.access().roles.iter().filter(|it| has_role(all, it.oid)).map(|role| &*role.name);
    let own = BTreeSet::from_iter(own.chain(with_public.then_some("")));
    let mut rows = Vec::new();
    for class in all.relations(TABLES_AND_VIEWS) {
        for grant in class
            .access
            .grants
            .iter()
            .filter(|it| own.contains(&*it.grantee) || own.contains(&*it.grantor))
        {
            let columns = match (by_column, &grant.column) {
                (true, None) => class.columns.iter().map(|it| Some(it.name.clone())).collect(),
                (false, Some(_)) => Vec::new(),
                (_, column) => vec![column.clone()],
            };
            for &privilege in &grant.privileges {
                if !by_column || !matches!(privilege.0, "DELETE" | "TRUNCATE" | "TRIGGER") {
                    let grants =
                        columns.iter().map(|it| Grant { column: it.clone(), ..grant.clone() });
                    rows.extend(grants.map(|grant| Granted {
                        class: class.clone(),
                        grant,
                        privilege,
                    }));
                }
            }
        }
    }
    rows
}

fn grants(table: Table<(String, Granted)>) -> Table<(String, Granted)> {
    table
        .column("grantor", Name, |(_, it)| it.grant.grantor.clone())
        .column("grantee", Name, |(_, it)| match &*it.grant.grantee {
            "" => "PUBLIC".to_owned(),
            name => name.to_owned(),
        })
        .table_name(|it| &it.class)
        .column("privilege_type", Text, |(_, it)| it.privilege.0)
        .column("is_grantable", Text, |(_, it)| {
            yes_or_no(it.privilege.1 || it.grant.grantee == it.class.owner.1)
        })
}

fn has_hierarchy((_, granted): &(String, Granted)) -> &'static str {
    yes_or_no(granted.privilege.0 == "SELECT")
}

fn schemata() -> Arc<dyn SystemTable> {
    listing("information_schema.schemata", |all| {
        all.schemas()
            .keys()
            .map(|name| (name.clone(), all.owner(all.access().schemas.get(name)).1))
            .collect()
    })
    .database("catalog_name")
    .column("schema_name", Name, |(_, (name, _))| name.clone())
    .column("schema_owner", Name, |(_, (_, owner))| owner.clone())
    .null(
        "default_character_set_catalog default_character_set_schema default_character_set_name",
        Name,
    )
    .null("sql_path", Text)
    .finish()
}

fn relations() -> Arc<dyn SystemTable> {
    listing("information_schema.tables", shown)
        .table_name(|class| class)
        .column("table_type", Text, |(_, class)| match class.kind {
            _ if class.is_temporary() => "LOCAL TEMPORARY",
            Kind::Table => "BASE TABLE",
            _ => "VIEW",
        })
        .null("self_referencing_column_name reference_generation", Name)
        .null("user_defined_type_catalog user_defined_type_schema user_defined_type_name", Name)
        .column("is_insertable_into", Text, |(_, class)| {
            yes_or_no(class.is_table() && class.privileges.contains(&"INSERT"))
        })
        .fixed("is_typed", Text, "NO")
        .null("commit_action", Text)
        .finish()
}

fn views() -> Arc<dyn SystemTable> {
    listing("information_schema.views", |all| {
        let views = permitted(all, &[Sort::View, Sort::SystemTable]);
        views.into_iter().filter(|class| !class.is_table()).collect()
    })
    .table_name(|view| view)
    .column("view_definition", Text, |(_, view)| view.definition())
    .fixed("check_option", Text, "NONE")
    .fixed("is_updatable is_insertable_into", Text, "NO")
    .fixed("is_trigger_updatable is_trigger_deletable is_trigger_insertable_into", Text, "NO")
    .finish()
}

fn columns() -> Arc<dyn SystemTable> {
    let of_type = |read: fn(SqlType) -> Option<u32>| {
        move |(_, it): &(String, Attribute)| read(it.column().sql_type)
    };
    listing("information_schema.columns", |all| {
        let mut columns = Attribute::all(shown(all));
        columns.retain(|it| !it.class.access.unusable_columns.contains(&it.column().name));
        columns
    })
    .table_name(|it| &it.class)
    .column("column_name", Name, |(_, it)| it.column().name.clone())
    .column("ordinal_position", Int4, |(_, it)| it.number)
    .column("column_default", Text, |(_, it)| it.column().default.clone())
    .column("is_nullable", Text, |(_, it)| yes_or_no(!it.column().not_null))
    .column("data_type", Text, |(_, it)| data_type(it.column().sql_type))
    .column("character_maximum_length", Int4, of_type(length))
    .column("character_octet_length", Int4, of_type(octets))
    .column("numeric_precision", Int4, of_type(precision))
    .column("numeric_precision_radix", Int4, of_type(radix))
    .column("numeric_scale", Int4, of_type(scale))
    .column("datetime_precision", Int4, |(_, it)| {
        it.column().precision.map(u32::from).or(digits_of_second(it.column().sql_type))
    })
    .null("interval_type", Text)
    .null("interval_precision", Int4)
    .null("character_set_catalog character_set_schema character_set_name", Name)
    .null(
        "collation_catalog collation_schema collation_name domain_catalog domain_schema \
             domain_name",
        Name,
    )
    .database("udt_catalog")
    .fixed("udt_schema", Name, "pg_catalog")
    .column("udt_name", Name, |(_, it)| catalog_name(it.column().sql_type))
    .null("scope_catalog scope_schema scope_name", Name)
    .null("maximum_cardinality", Int4)
    .column("dtd_identifier", Name, |(_, it)| it.number)
    .fixed("is_self_referencing", Text, "NO")
    .column("is_identity", Text, |(_, it)| yes_or_no(it.column().is_always_generated.is_some()))
    .column("identity_generation", Text, |(_, it)| {
        it.column().is_always_generated.map(|always| if always { "ALWAYS" } else { "BY DEFAULT" })
    })
    .null("identity_start identity_increment identity_maximum identity_minimum", Text)
    .fixed("identity_cycle", Text, "NO")
    .fixed("is_generated", Text, "NEVER")
    .null("generation_expression", Text)
    .column("is_updatable", Text, |(_, it)| yes_or_no(it.class.is_table()))
    .finish()
}

pub(super) fn data_type(sql_type: SqlType) -> String {
    match sql_type.element() {
        Some(_) => "ARRAY".to_owned(),
        None => sql_type.unconstrained().to_string(),
    }
}

fn length(sql_type: SqlType) -> Option<u32> {
    match sql_type {
        SqlType::Varchar(length) | SqlType::Char(length) => length,
        _ => None,
    }
}

fn octets(sql_type: SqlType) -> Option<u32> {
    matches!(sql_type, Text | SqlType::Varchar(_) | SqlType::Char(_))
        .then(|| length(sql_type).map_or(1 << 30, |characters| characters * 4))
}

fn precision(sql_type: SqlType) -> Option<u32> {
    match sql_type {
        SqlType::Decimal { precision, .. } => Some(precision.into()),
        SqlType::Float4 => Some(f32::MANTISSA_DIGITS),
        SqlType::Float8 => Some(f64::MANTISSA_DIGITS),
        _ => sql_type.is_integer().then(|| sql_type.size() as u32 * 8),
    }
}

fn radix(sql_type: SqlType) -> Option<u32> {
    sql_type.is_number().then_some(if sql_type.unconstrained() == SqlType::Numeric {
        10
    } else {
        2
    })
}

fn scale(sql_type: SqlType) -> Option<u32> {
    match sql_type {
        SqlType::Decimal { scale, .. } => Some(scale as u32),
        _ => sql_type.is_integer().then_some(0),
    }
}

fn digits_of_second(sql_type: SqlType) -> Option<u32> {
    match sql_type {
        SqlType::Date => Some(0),
        SqlType::Time | SqlType::Timestamp | SqlType::TimestampTz | SqlType::Interval => Some(6),
        _ => None,
    }
}

fn table_constraints() -> Arc<dyn SystemTable> {
    let list = |all: &Inventory| {
        let may_do_more_than_read = |it: &Arc<Class>| it.privileges != ["SELECT"];
        TableConstraint::all(shown(all).into_iter().filter(may_do_more_than_read).collect())
    };
    listing("information_schema.table_constraints", list)
        .constraint_name(|it| it)
        .table_name(|it| &it.class)
        .column("constraint_type", Text, |(_, it)| it.kind().1)
        .column("is_deferrable", Text, |(_, it)| yes_or_no(it.is_deferred()))
        .column("initially_deferred", Text, |(_, it)| yes_or_no(it.is_deferred()))
        .fixed("enforced", Text, "YES")
        .null("nulls_distinct", Text)
        .finish()
}

/// A constraint, and the position of one column among those that it uses.
struct Usage(TableConstraint, usize);

impl Usage {
    fn all(inventory: &Inventory) -> Vec<Usage> {
        let of = |it: TableConstraint| {
            (0..it.constraint().columns.len()).map(move |position| Usage(it.clone(), position))
        };
        TableConstraint::all(shown(inventory)).into_iter().flat_map(of).collect()
    }

    fn column_name(&self) -> Option<String> {
        Some(self.0.class.column(self.0.constraint().columns[self.1])?.name.clone())
    }
}

fn key_columns() -> Arc<dyn SystemTable> {
    let of_keys = |all: &Inventory| {
        Usage::all(all).into_iter().filter(|usage| usage.0.condition().is_none()).collect()
    };
    listing::<Usage>("information_schema.key_column_usage", of_keys)
        .constraint_name(|usage| &usage.0)
        .table_name(|usage| &usage.0.class)
        .column("column_name", Name, |(_, usage)| usage.column_name())
        .column("ordinal_position", Int4, |(_, usage)| usage.1 + 1)
        .column("position_in_unique_constraint", Int4, |(_, usage)| {
            usage.0.reference().map(|_| usage.1 + 1)
        })
        .finish()
}

/// For a foreign key these are the columns that it refers to.
fn constraint_columns() -> Arc<dyn SystemTable> {
    let list = |all: &Inventory| {
        let used = |Usage(it, position)| match it.reference() {
            Some(reference) => {
                Some((all.class(reference.table)?, reference.columns[position], it.clone()))
            }
            None => Some((it.class.clone(), it.constraint().columns[position], it)),
        };
        Usage::all(all).into_iter().filter_map(used).collect()
    };
    listing::<(Arc<Class>, usize, TableConstraint)>(
        "information_schema.constraint_column_usage",
        list,
    )
    // These are no keys, since the row comes from the table that has the constraint.
    .database("table_catalog")
    .column("table_schema", Name, |(_, (table, ..))| table.schema.clone())
    .column("table_name", Name, |(_, (table, ..))| table.name.clone())
    .column("column_name", Name, |(_, (table, number, _))| {
        table.column(*number).map(|column| column.name.clone())
    })
    .constraint_name(|(.., it)| it)
    .finish()
}

fn references() -> Arc<dyn SystemTable> {
    let list = |all: &Inventory| {
        let with_index = |it: TableConstraint| {
            all.referenced_index(it.reference()?)
                .map(|index| (it.clone(), index.schema.clone(), index.name.clone()))
        };
        TableConstraint::all(shown(all)).into_iter().filter_map(with_index).collect()
    };
    listing::<(TableConstraint, String, String)>("information_schema.referential_constraints", list)
        .constraint_name(|(it, ..)| it)
        .database("unique_constraint_catalog")
        .column("unique_constraint_schema", Name, |(_, (_, schema, _))| schema.clone())
        .column("unique_constraint_name", Name, |(_, (.., name))| name.clone())
        .fixed("match_option", Text, "NONE")
        .column("update_rule", Text, |(_, (it, ..))| {
            it.reference().map(|reference| reference.on_update)
        })
        .column("delete_rule", Text, |(_, (it, ..))| {
            it.reference().map(|reference| reference.on_delete)
        })
        .finish()
}

fn sequences() -> Arc<dyn SystemTable> {
    let list = |all: &Inventory| {
        permitted(all, &[Sort::Sequence])
            .into_iter()
            .filter_map(|class| Some((class.sequence()?, class)))
            .collect()
    };
    listing::<(crate::Sequence, Arc<Class>)>("information_schema.sequences", list)
        .database("sequence_catalog")
        .column("sequence_schema", Name, |(_, (_, class))| class.schema.clone())
        .key(Key::Schema)
        .column("sequence_name", Name, |(_, (_, class))| class.name.clone())
        .key(Key::Name)
        .column("data_type", Text, |(_, (it, _))| it.sql_type.to_string())
        .column("start_value", Text, |(_, (it, _))| it.start)
        .column("minimum_value", Text, |(_, (it, _))| it.least)
        .column("maximum_value", Text, |(_, (it, _))| it.greatest)
        .column("increment", Text, |(_, (it, _))| it.increment)
        .column("cycle_option", Text, |(_, (it, _))| yes_or_no(it.cycles))
        .finish()
}

fn checks() -> Arc<dyn SystemTable> {
    let list = |all: &Inventory| {
        TableConstraint::all(shown(all)).into_iter().filter(|it| it.condition().is_some()).collect()
    };
    listing::<TableConstraint>("information_schema.check_constraints", list)
        .constraint_name(|it| it)
        .column("check_clause", Text, |(_, it)| {
            it.condition().map(|condition| format!("(({condition}))"))
        })
        .finish()
}
