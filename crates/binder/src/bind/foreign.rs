//! What only the catalog can answer: its functions, and the aliases of `oid` such as `regclass`.
//!
//! An alias is held as its number. It is turned from and into a name by the catalog's functions,
//! `regclassin` and `regclassout` for example, and so it reaches the client as text. Only `regtype`
//! keeps its type: there are no types but ours, so its names need no catalog.

use datafusion::common::ScalarValue;
use understudy_functions::Declared;
use understudy_values::{Result, SqlError, SqlType};

use super::casts::{Coercion, can_cast};
use super::overloads::no_function;
use super::{Binder, ForeignFunction, Typed};

impl Binder<'_> {
    /// `None` if the catalog has no function of this name.
    pub(super) fn foreign_call(
        &mut self,
        name: &str,
        arguments: &[Typed],
    ) -> Result<Option<Typed>> {
        let constants: Option<Vec<ScalarValue>> =
            arguments.iter().map(|argument| argument.expr.as_literal().cloned()).collect();
        if let Some((value, sql_type)) = constants
            .map(|constants| self.catalog.session().session_function(name, &constants))
            .transpose()?
            .flatten()
        {
            self.momentary = true;
            return Ok(Some(Typed::constant(value.cast_to(&sql_type.arrow())?, sql_type)));
        }
        let Some(ForeignFunction { parameters, optional, returns, body, effects }) =
            self.catalog.function(name, arguments.len())?
        else {
            return Ok(None);
        };
        // PostgreSQL's questions about privileges take an object by its name or by its oid.
        let mut arguments = arguments.to_vec();
        for (given, &wanted) in arguments.iter_mut().zip(&parameters) {
            let is_number = given.sql_type == SqlType::Oid || given.sql_type.is_integer();
            let asks = name.ends_with("_privilege") || name == "pg_has_role";
            if asks && wanted == SqlType::Text && is_number {
                *given = self.cast(given.clone(), wanted, Coercion::Explicit)?;
            }
        }
        let arguments = &arguments;
        let pairs = || arguments.iter().zip(&parameters);
        if !(parameters.len() - optional..=parameters.len()).contains(&arguments.len())
            || !pairs().all(|(given, &wanted)| can_cast(given.sql_type, wanted, Coercion::Implicit))
        {
            return Err(no_function(name, arguments));
        }
        self.momentary = true;
        let exprs = pairs().map(|(given, &wanted)| Ok(self.coerce(given.clone(), wanted)?.expr));
        let exprs = exprs.collect::<Result<Vec<_>>>()?;
        let call = match effects {
            Some(effects) => Declared { function: body, effects: effects(&exprs) }.call(exprs),
            None => body.call(exprs),
        };
        // DataFusion takes any call with constant arguments for a constant, and would not sort by
        // it.
        Ok(Some(Typed::new(
            if call.is_volatile_node() { super::nodes::varying(call) } else { call },
            returns,
        )))
    }

    /// A cast that is allowed, from or to an alias of `oid` or an array of them.
    pub(super) fn cast_alias(
        &mut self,
        value: Typed,
        to: SqlType,
        coercion: Coercion,
    ) -> Result<Typed> {
        let from = value.sql_type;
        let is_name = |sql_type: SqlType| sql_type.is_text() || sql_type == SqlType::Unknown;
        let step = match (from.element(), to.element()) {
            (None, None) if is_name(from) => self.convert_name(to.name(), "in", value)?,
            (None, None) if is_name(to) && from == SqlType::RegType => {
                let arguments = [value.expr, super::nodes::text(from.name()), self.zone()];
                Typed::new(understudy_functions::call("text_of", arguments), SqlType::Text)
            }
            (None, None) if is_name(to) => self.convert_name(from.name(), "out", value)?,
            (None, None) if from.is_alias() => Typed::new(value.expr, SqlType::Oid),
            (None, None) => {
                return Ok(Typed::new(self.cast(value, SqlType::Oid, coercion)?.expr, to));
            }
            (Some(SqlType::RegType), Some(name)) if name.is_text() => {
                let arguments = [value.expr, super::nodes::text(from.to_string()), self.zone()];
                Typed::new(understudy_functions::call("text_of", arguments), SqlType::Text)
            }
            _ if from.arrow() == to.arrow() => return Ok(Typed::new(value.expr, to)),
            _ => return Err(SqlError::unsupported(format!("converting {from} to {to}"))),
        };
        if from.is_alias() && to.is_alias() {
            Ok(Typed::new(step.expr, to))
        } else {
            self.cast(step, to, if to.element().is_some() { Coercion::Explicit } else { coercion })
        }
    }

    pub(super) fn convert_name(
        &mut self,
        type_name: &str,
        direction: &str,
        value: Typed,
    ) -> Result<Typed> {
        self.foreign_call(&format!("{type_name}{direction}"), &[value])?
            .ok_or_else(|| SqlError::unsupported(format!("type {type_name} here")))
    }
}
