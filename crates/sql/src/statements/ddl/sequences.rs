//! `CREATE SEQUENCE`, its alterations, and the sequences that `serial` and identity columns bring
//! with them.

use understudy_catalog::access::RoleId;
use understudy_catalog::{
    self as catalog, Body, ColumnDefinition, Oid, Relation, SequenceDefinition, Table, oid_literals,
};
use understudy_compiler::scope::Scope;
use understudy_compiler::scope::next_value_of;
use understudy_parser::SqlText;
use understudy_syntax::{ColumnSpec, Kind, Name, SequenceOptions};
use understudy_transaction::Transaction;
use understudy_values::{Result, SqlError, SqlState, SqlType};

use understudy_rows::ColumnId;

use super::columns::compile_default;
use super::names::invented_name;
use super::{ensure_free, give_to_user, new_oid, store_relation};
use crate::context::StatementContext;

pub(super) async fn create_sequence(
    context: &mut StatementContext<'_>,
    (schema, name): (String, String),
    options: &SequenceOptions,
    owner: Option<(Oid, ColumnId)>,
) -> Result<Oid> {
    if options.name.is_some() {
        return Err(SqlError::syntax("invalid sequence option SEQUENCE NAME"));
    }
    let (oid, increment) = (new_oid(context).await?, options.increment.unwrap_or(1));
    let sql_type = options.sql_type.unwrap_or(SqlType::Int8);
    let limit = greatest_of(sql_type)?;
    let least = options.least.unwrap_or(if increment > 0 { 1 } else { !limit });
    let greatest = options.greatest.unwrap_or(if increment > 0 { limit } else { -1 });
    let start = options.start.unwrap_or(if increment > 0 { least } else { greatest });
    if increment == 0 || least >= greatest || least < !limit || greatest > limit {
        return Err(SqlError::invalid_parameter(
            "a sequence needs an increment, and a range within that of its type",
        ));
    }
    let definition = SequenceDefinition {
        counter: oid,
        sql_type,
        start,
        increment,
        least,
        greatest,
        cycles: options.cycles,
        owner,
    };
    let mut relation = Relation { oid, schema, name, body: Body::Sequence(definition) };
    restart_sequence(context, &mut relation, None).await?;
    give_to_user(context, &relation)?;
    Ok(oid)
}

fn greatest_of(sql_type: SqlType) -> Result<i64> {
    let wrong = "sequence type must be smallint, integer, or bigint";
    match sql_type.is_integer() {
        true => Ok(i64::MAX >> (64 - 8 * sql_type.size())),
        false => Err(SqlError::invalid_parameter(wrong)),
    }
}

/// Gives an identity's sequence its column's new type. A bound that was the old type's follows.
pub(super) fn retype_sequence(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    sql_type: SqlType,
) -> Result<()> {
    let Body::Sequence(sequence) = &mut relation.body else { unreachable!("it is a sequence") };
    let (old, new) = (greatest_of(sequence.sql_type)?, greatest_of(sql_type)?);
    if sequence.greatest == old {
        sequence.greatest = new;
    }
    if sequence.least == !old {
        sequence.least = !new;
    }
    let (least, greatest) = (sequence.least, sequence.greatest);
    if least < !new || greatest > new || !(least..=greatest).contains(&sequence.start) {
        return Err(SqlError::invalid_parameter(format!(
            "the range of sequence {} is outside that of type {sql_type}",
            relation.name
        )));
    }
    sequence.sql_type = sql_type;
    store_relation(context, relation);
    Ok(())
}

/// Gives a sequence a new counter, and stores it.
pub(super) async fn restart_sequence(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    first: Option<i64>,
) -> Result<()> {
    relation.expect_kind(Kind::Sequence)?;
    let Body::Sequence(sequence) = &mut relation.body else { unreachable!("the kind was checked") };
    let first = first.unwrap_or(sequence.start);
    if !(sequence.least..=sequence.greatest).contains(&first) {
        return Err(SqlError::invalid_parameter(format!(
            "the first value ({first}) is outside the sequence's range"
        )));
    }
    let old_counter = std::mem::replace(&mut sequence.counter, new_oid(context).await?);
    context.client.moments.draws.lock().note_restart(relation.oid, old_counter);
    context.services.counters().create(sequence.counter, first);
    context.client.at_commit.counters.push((relation.oid, sequence.counter));
    store_relation(context, relation);
    Ok(())
}

/// The column that `OWNED BY` names, for a sequence that belongs to `role`.
pub(super) fn sequence_owner(
    context: &StatementContext<'_>,
    role: &RoleId,
    name: Option<&Name>,
) -> Result<Option<(Oid, ColumnId)>> {
    let Some((column, table)) = name.and_then(|name| name.split_last()) else { return Ok(None) };
    let relation = context.scope().require(table)?;
    context.scope().must_own_relation(&relation)?;
    if context.scope().owner_of(&relation)?.oid != role.oid {
        let message = "sequence must have same owner as table it is linked to";
        return Err(SqlState::new("55000").error(message));
    }
    let table = Table::new(relation)?;
    Ok(Some((table.oid, table.definition.columns[table.position(column)?].id)))
}

/// The sequences that belong to a table, or to one of its columns.
pub fn sequences_of(
    context: &StatementContext<'_>,
    table: Oid,
    column: Option<ColumnId>,
) -> Result<Vec<Relation>> {
    let is_owner =
        |(oid, id): (Oid, ColumnId)| oid == table && column.is_none_or(|column| column == id);
    let mut relations = catalog::sequences_owned_by(context.transaction.catalog(), table)?;
    relations.retain(|relation| {
        relation.sequence().and_then(|sequence| sequence.owner).is_some_and(is_owner)
    });
    Ok(relations)
}

/// The sequence that an identity's default names. The column may own others too, as it does if it
/// was once a `serial`.
pub(super) fn identity_sequence(
    scope: &Scope,
    column: &ColumnDefinition,
) -> Result<Option<Relation>> {
    let Some(default) = column.default.as_ref().filter(|_| column.identity.is_some()) else {
        return Ok(None);
    };
    oid_literals(default)?.first().map_or(Ok(None), |&(_, oid)| scope.find_oid(oid))
}

pub(super) fn serves_an_identity(scope: &Scope, sequence: &Relation) -> Result<bool> {
    let Some((table, id)) = sequence.sequence().and_then(|it| it.owner) else { return Ok(false) };
    let Some(table) = scope.find_oid(table)? else { return Ok(false) };
    let mut columns = table.table().into_iter().flat_map(|it| &it.columns);
    Ok(columns.any(|it| it.id == id && it.identity.is_some() && draws_from(it, sequence)))
}

fn draws_from(column: &ColumnDefinition, sequence: &Relation) -> bool {
    column.default.iter().flat_map(oid_literals).flatten().any(|(_, oid)| oid == sequence.oid)
}

/// The default that is stored for a column of `table`. It makes the column's sequence, if it is to
/// have one.
pub(super) async fn default_for(
    context: &mut StatementContext<'_>,
    table: &Relation,
    id: ColumnId,
    column: &ColumnSpec,
) -> Result<Option<SqlText>> {
    let Some(options) = &column.sequence else {
        let fixed = |default| {
            Ok(compile_default(&context.scope(), &column.name, column.sql_type, default)?.0)
        };
        return column.default.as_ref().map(fixed).transpose();
    };
    if column.default.is_some() {
        return Err(SqlError::syntax(format!(
            "multiple default values specified for column \"{}\"",
            column.name
        )));
    }
    let name = match options
        .name
        .as_ref()
        .map(|name| {
            context
                .scope()
                .split(name)
                .map(|(schema, name)| (schema.is_none_or(|it| it == table.schema), name.to_owned()))
        })
        .transpose()?
    {
        Some((true, name)) => ensure_free(context, &table.schema, &name).map(|()| name)?,
        Some(_) => return Err(SqlError::unsupported("a column's sequence in another schema")),
        None => invented_name(&table.name, &column.name, "seq", |name| {
            super::is_taken_in(&context.scope(), &table.schema, name)
        })?,
    };
    let options =
        SequenceOptions { sql_type: Some(column.sql_type), name: None, ..options.clone() };
    let sequence =
        create_sequence(context, (table.schema.clone(), name), &options, Some((table.oid, id)))
            .await?;
    // A table that is being created is not in the catalog yet, and will be the user's own.
    let scope = context.scope();
    if scope.find_oid(table.oid)?.is_some() {
        let owner = scope.owner_of(table)?;
        scope.object_of(&scope.relation_of(sequence)?).give_to(
            context.transaction,
            &owner,
            (Kind::Sequence, &table.schema),
        )?;
    }
    Ok(Some(next_value_of(sequence)))
}

/// Deals with the defaults that call a sequence which is being dropped.
pub(super) fn drop_defaults_of(
    transaction: &mut Transaction,
    sequence: &Relation,
    to_drop: &[Relation],
    cascade: bool,
) -> Result<()> {
    for mut relation in catalog::tables_drawing_from(transaction.catalog(), sequence.oid)? {
        if to_drop.iter().any(|other| other.oid == relation.oid) {
            continue;
        } else if !cascade {
            let user = format!("a default of table {}", relation.name);
            return Err(super::drop::needed_by(&format!("sequence {}", sequence.name), &user));
        }
        for column in
            relation.table_mut()?.columns.iter_mut().filter(|column| draws_from(column, sequence))
        {
            (column.default, column.identity) = (None, None);
        }
        catalog::store(transaction, &relation);
    }
    Ok(())
}
