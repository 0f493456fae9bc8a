//! Searching staged rows for a [swap](understudy_compiler::key_swaps) of unique values.
//!
//! Each row *moves* from its old entry to its new one, and a swap is a cycle of moves. The
//! gateway can follow only so many. If there are more, the workers first shorten the paths, in
//! rounds that keep every cycle and make no new one (randomized list contraction).

use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, LogicalPlanBuilder, ident, when};
use futures::TryStreamExt;
use understudy_binder::{RelationColumn, RowTable};
use understudy_compiler::bulk::{UpdatedKey, name_at, project};
use understudy_compiler::expression::Compiler;
use understudy_compiler::key_swaps::{Moves, swap_refused};
use understudy_parser::ast;
use understudy_rows::value_at;
use understudy_syntax::build;
use understudy_values::{Result, SqlError, SqlType};

use super::{Staged, Staging};
use crate::context::StatementContext;
use crate::results::Batches;

/// The gateway keeps this many moves in memory.
const MAX_FOLLOWED_MOVES: u64 = 1 << 16;

pub(super) async fn refuse_swaps(
    context: &mut StatementContext<'_>,
    key: &UpdatedKey,
    staged: &Staged,
) -> Result<()> {
    match search(context, key, staged).await {
        // The search for duplicates reports an entry that cannot be computed, and knows how much of
        // the error this user may see.
        Err(error) if error.state.code().starts_with("22") => Ok(()),
        searched => searched,
    }
}

async fn search(
    context: &mut StatementContext<'_>,
    key: &UpdatedKey,
    staged: &Staged,
) -> Result<()> {
    let [from, to] = [0, 1].map(|at| ident(name_at(at)));
    let entries = LogicalPlanBuilder::new(project(staged.scan.clone(), key.entries.to_vec())?);
    let (mut moves, mut count) =
        (entries.filter(from.clone().not_eq(to.clone()))?.build()?, staged.count);
    if count > MAX_FOLLOWED_MOVES && moves_one_way(context, key, staged).await? {
        return Ok(());
    }
    while count > MAX_FOLLOWED_MOVES {
        let shortened = context.optimize(shortened(context, moves)?).await?;
        let staged = Staging::new(context, shortened).await?.fill(context).await?;
        moves = project(staged.scan, vec![from.clone(), to.clone()])?;
        if exists(context, &moves, from.clone().eq(to.clone())).await? {
            return Err(swap_refused(&key.name));
        } else if staged.count >= count {
            // Only a row that is changed twice can make the paths branch, and that is an error too.
            return Ok(());
        }
        count = staged.count;
    }
    let (mut batches, mut followed) = (rows_of(context, moves).await?, Moves::default());
    while let Some(batch) = batches.try_next().await? {
        for row in 0..batch.num_rows() {
            followed.add(&value_at(batch.column(0), row)?, &value_at(batch.column(1), row)?);
        }
    }
    followed.refuse_cycles(&key.name)
}

/// Whether no column both rises and falls, as with `SET k = k + 1`. There is then no cycle.
async fn moves_one_way(
    context: &mut StatementContext<'_>,
    key: &UpdatedKey,
    staged: &Staged,
) -> Result<bool> {
    let Some(columns) = &key.columns else { return Ok(false) };
    for [old, new] in columns {
        if exists(context, &staged.scan, old.clone().lt(new.clone())).await?
            && exists(context, &staged.scan, old.clone().gt(new.clone())).await?
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// One round, which leaves about three quarters of the moves or fewer.
///
/// A move from a low entry to a high one is merged into the move before it. No two such moves
/// follow each other. A move that no other follows is in no cycle, and is dropped. The entries are
/// then replaced by their hashes, so that others are low in the next round.
fn shortened(context: &StatementContext<'_>, moves: LogicalPlan) -> Result<LogicalPlan> {
    let (scope, sides) = (context.scope(), ["this", "next"]);
    let columns = [0, 1].map(|at| RelationColumn {
        name: name_at(at),
        sql_type: SqlType::Text,
        hidden: false,
        precision: None,
    });
    let tables = sides.map(|side| RowTable::aliased(side, &columns));
    let mut compiler = Compiler::new(&scope, &[]);
    let mut bind = |expr| compiler.binder.expression(&expr, &tables, None).map(|it| it.expr);
    let hash = |side, at| build::call("md5", [build::column(side, &name_at(at))]);
    let is_low = |side, at| {
        let middle = ast::Expr::value(ast::Value::SingleQuotedString("8".to_owned()));
        build::binary(hash(side, at), ast::BinaryOperator::Lt, middle)
    };
    let mut is_merged =
        |side| Ok::<_, SqlError>(bind(is_low(side, 0))?.and(!bind(is_low(side, 1))?));
    let (this_is_merged, next_is_merged) = (is_merged("this")?, is_merged("next")?);
    let to = when(next_is_merged, bind(hash("next", 1))?).otherwise(bind(hash("this", 1))?)?;
    let [this, next] = sides.map(|side| LogicalPlanBuilder::new(moves.clone()).alias(side));
    let follows =
        bind(build::column("this", &name_at(1)))?.eq(bind(build::column("next", &name_at(0)))?);
    let pairs = this?.join_on(next?.build()?, JoinType::Inner, [follows])?;
    project(pairs.filter(!this_is_merged)?.build()?, vec![bind(hash("this", 0))?, to])
}

async fn exists(
    context: &mut StatementContext<'_>,
    rows: &LogicalPlan,
    test: Expr,
) -> Result<bool> {
    let first = LogicalPlanBuilder::new(rows.clone()).filter(test)?.limit(0, Some(1))?.build()?;
    let batches: Vec<_> = rows_of(context, first).await?.try_collect().await?;
    Ok(batches.iter().any(|batch| batch.num_rows() > 0))
}

async fn rows_of(context: &mut StatementContext<'_>, plan: LogicalPlan) -> Result<Batches> {
    let query = context.optimize(plan).await?;
    context.next_statement().await?;
    context.stream(&query).await
}
