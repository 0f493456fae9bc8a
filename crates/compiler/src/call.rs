//! Binding a `CALL`: choosing its procedure, and compiling its arguments.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use understudy_binder::{Overload, choose_overload, with_built_ins_qualified};
use understudy_catalog::Relation;
use understudy_catalog::access::RoleId;
use understudy_parser::{Variable, ast};
use understudy_syntax::{Mode, Parameter, Privileges, ProcedureDefinition, build};
use understudy_values::{Context, Result, ResultColumn, SqlError, SqlState, SqlType};

use crate::expression::{Arguments, CompiledExpression, Compiler, Inputs, parameter_index};
use crate::scope::Scope;

type Written = [(Option<String>, ast::Expr)];

pub struct BoundCall {
    /// The procedure's name and its parameters' types.
    pub signature: String,
    pub procedure: ProcedureDefinition,
    pub owner: RoleId,
    /// One for each of the procedure's parameters, unless that is only an output.
    arguments: Vec<Option<CompiledExpression>>,
    /// For each output, the statement's parameter that was given for it, if one was.
    pub outputs: Vec<Option<usize>>,
    /// Those of the statement.
    pub parameter_types: Arc<[SqlType]>,
}

/// For each argument, the position of its parameter. `None` if they do not fit.
fn positions(parameters: &[Parameter], written: &Written) -> Option<Vec<usize>> {
    let position = |(nth, (name, _)): (usize, &(Option<String>, _))| match name {
        Some(name) => parameters.iter().position(|parameter| parameter.name == *name),
        None => (nth < parameters.len()).then_some(nth),
    };
    let positions = written.iter().enumerate().map(position).collect::<Option<Vec<_>>>()?;
    let is_given_once = |(at, parameter): (usize, &Parameter)| {
        let count = positions.iter().filter(|&&it| it == at).count();
        count == 1 || count == 0 && parameter.default.is_some()
    };
    parameters.iter().enumerate().all(is_given_once).then_some(positions)
}

fn parameter_in(argument: &ast::Expr) -> Option<usize> {
    let variable = match build::unnested(argument) {
        ast::Expr::Identifier(name) => Variable::named_by(name),
        ast::Expr::CompoundIdentifier(parts) => Variable::named_by(&parts[0]),
        _ => None,
    };
    variable.map(|variable| variable.parameter).or_else(|| parameter_index(argument))
}

impl BoundCall {
    pub fn new(
        scope: &Scope,
        (name, written): (&[String], &Written),
        declared: &[Option<SqlType>],
    ) -> Result<BoundCall> {
        let mut compiler = Compiler::new(scope, declared);
        let type_of = |(_, expr): &(_, ast::Expr)| compiler.binder.for_trial().type_of(expr);
        let given = written.iter().map(type_of).collect::<Result<Vec<_>>>()?;
        let (relation, positions) = choose(scope, name, written, &given)?;
        // The transaction relies on it from here.
        let relation = scope.relation_of(relation.oid)?;
        scope.may_use(&relation, Privileges::EXECUTE)?;
        let procedure = relation.procedure().expect("one has been chosen").clone();
        let (mut arguments, mut outputs) = (Vec::new(), Vec::new());
        for (at, Parameter { name, sql_type, mode, default }) in
            procedure.parameters.iter().enumerate()
        {
            let argument = match (positions.iter().position(|&it| it == at), default) {
                (None, Some(default)) => &with_built_ins_qualified(default.expression()?),
                (nth, _) => &written[nth.expect("a parameter without a default is given")].1,
            };
            let target = ResultColumn { name: name.clone(), sql_type: *sql_type };
            let compiled = compiler.compile(argument, &[], Some(&target))?;
            arguments.push((*mode != Mode::Out).then_some(compiled));
            outputs.extend((*mode != Mode::In).then(|| parameter_in(argument)));
        }
        if !compiler.binder.pause().is_zero() {
            return Err(SqlError::unsupported("pg_sleep in the arguments of CALL"));
        }
        Ok(BoundCall {
            owner: scope.owner_of(&relation)?,
            signature: relation.name.replace(", ", ","),
            procedure,
            arguments,
            outputs,
            parameter_types: compiler.binder.parameter_types()?.into(),
        })
    }

    /// `None` if the procedure has no outputs.
    pub fn columns(&self) -> Option<Arc<[ResultColumn]>> {
        let column = |(nth, Parameter { name, sql_type, .. }): (usize, &Parameter)| ResultColumn {
            name: if name.is_empty() { format!("column{nth}") } else { name.clone() },
            sql_type: *sql_type,
        };
        (!self.outputs.is_empty())
            .then(|| (1..).zip(self.procedure.outputs()).map(column).collect())
    }

    /// The first value of each of the procedure's parameters.
    pub fn arguments(&self, values: &[ScalarValue], context: Context) -> Result<Vec<ScalarValue>> {
        let value = |(argument, parameter): (&Option<CompiledExpression>, &Parameter)| {
            let Some(argument) = argument else { return Ok(parameter.sql_type.null()) };
            let array = argument.array(Inputs::Arrays(&[], 1), Arguments::new(values, context))?;
            Ok(ScalarValue::try_from_array(&array, 0)?)
        };
        self.arguments.iter().zip(&self.procedure.parameters).map(value).collect()
    }
}

fn choose(
    scope: &Scope,
    name: &[String],
    written: &Written,
    given: &[SqlType],
) -> Result<(Relation, Vec<usize>)> {
    let (routines, name) = (scope.routines_for_call(name)?, name.join("."));
    let mut fitting = Vec::new();
    for routine in &routines {
        let Some(ProcedureDefinition { parameters, .. }) = routine.procedure() else { continue };
        let Some(positions) = positions(parameters, written) else { continue };
        let parameters = positions.iter().map(|&at| parameters[at].sql_type).collect();
        let overload = Overload { schema: &routine.schema, precedes_built_ins: false, parameters };
        fitting.push((overload, (routine, positions)));
    }
    let (overloads, mut fitting): (Vec<_>, Vec<_>) = fitting.into_iter().unzip();
    if let Some(at) = choose_overload(&name, &overloads, given)? {
        let (routine, positions) = fitting.swap_remove(at);
        return Ok((routine.clone(), positions));
    }
    let call =
        format!("{name}({})", Vec::from_iter(given.iter().map(SqlType::to_string)).join(", "));
    let functions = routines.iter().filter_map(Relation::function);
    let is_function = functions.map(|it| it.argument_counts()).any(|it| it.contains(&given.len()));
    Err(match is_function || understudy_binder::is_built_in(&name) {
        true => SqlState::WRONG_OBJECT_TYPE
            .error(format!("{call} is not a procedure"))
            .with_hint("To call a function, use SELECT."),
        false => SqlState::UNDEFINED_FUNCTION.error(format!("procedure {call} does not exist")),
    })
}
