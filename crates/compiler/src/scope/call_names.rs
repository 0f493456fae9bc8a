//! The names of functions in stored SQL.
//!
//! A bare name may mean a built-in function in one call and a user's in the next, and something
//! else again once another function has been made. Wherever that could mislead, it gets its schema.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan};
use foldhash::{HashMap, HashSet};
use understudy_binder::is_built_in;
use understudy_catalog::{self as catalog, Binding, ViewDefinition};
use understudy_parser::{SqlText, ast, name_parts, walk};
use understudy_syntax::Name;
use understudy_values::{Result, identifier};

use super::Scope;

const BUILT_IN: &str = "pg_catalog";

type Edits = Vec<(Span, SqlText)>;

impl Scope {
    /// For a view that is being defined, and has just been bound in this scope: qualifies the calls
    /// of each name that has meant functions of several schemas. Its bindings go by names, and
    /// could not tell those calls apart. `noted` is what the binder said of the calls of users'
    /// functions.
    pub(super) fn contested_calls(
        &self,
        query: &SqlText,
        noted: &[(Span, String)],
    ) -> Result<Edits> {
        let bindings = self.notes.lock().bindings.clone();
        let bound = self.bound_schemas(&bindings)?;
        if bound.is_empty() {
            return Ok(Vec::new());
        }
        let noted = HashMap::from_iter(noted.iter().map(|(span, schema)| (span, &**schema)));
        let schema_at = |span: &Span| noted.get(span).copied().unwrap_or(BUILT_IN);
        let calls = bare_calls(&*query.query()?);
        let is_contested = |(span, name): &(&Span, &String)| {
            bound.get(*name).is_some_and(|schemas| schemas.iter().any(|it| it != schema_at(span)))
        };
        let contested = HashSet::from_iter(calls.iter().filter(is_contested).map(|(_, name)| name));
        let edited = calls.iter().filter(|(_, name)| contested.contains(name));
        Ok(edited.map(|(span, name)| qualified(*span, schema_at(span), name)).collect())
    }

    /// Qualifies each call in a view that this session might give to another function.
    pub(super) fn qualified_calls(&self, view: &ViewDefinition) -> Result<Edits> {
        let bound = self.bound_schemas(&view.bindings)?;
        self.misleading_calls(&view.query, &bound, || Ok(bare_calls(&*view.query.query()?)))
    }

    /// The same for a default, a check or a part of an index that is to be defined again.
    pub fn with_calls_qualified(&self, text: &SqlText) -> Result<SqlText> {
        let calls = || Ok(bare_calls(&text.expression()?));
        text.replace(self.misleading_calls(text, &HashMap::default(), calls)?)
    }

    /// Few texts have any, so `calls` is asked to parse one only if its tokens suggest it.
    fn misleading_calls(
        &self,
        text: &SqlText,
        bound: &HashMap<String, Vec<String>>,
        calls: impl FnOnce() -> Result<HashMap<Span, String>>,
    ) -> Result<Edits> {
        let called = |pair: &[TokenWithSpan]| match (&pair[0].token, &pair[1].token) {
            (Token::Word(name), Token::LParen) => Some(identifier(&name.to_ident(pair[0].span))),
            _ => None,
        };
        let mut schemas = HashMap::default();
        for name in HashSet::from_iter(text.tokens()?.windows(2).filter_map(called)) {
            let has_one = |schema: &&str| catalog::has_functions(&self.catalog, schema, &name);
            let found = Vec::from_iter(self.search_path().filter(has_one));
            match bound.get(&name).map(|schemas| &*schemas[0]) {
                Some(own) if found != [own] || is_built_in(&name) => schemas.insert(name, own),
                None if !found.is_empty() && is_built_in(&name) => schemas.insert(name, BUILT_IN),
                _ => None,
            };
        }
        if schemas.is_empty() {
            return Ok(Vec::new());
        }
        let edit = |(span, name): (Span, String)| Some(qualified(span, schemas.get(&name)?, &name));
        Ok(calls()?.into_iter().filter_map(edit).collect())
    }

    /// For each bare name that was called, the schemas of the users' functions that it meant.
    fn bound_schemas(&self, bindings: &[Binding]) -> Result<HashMap<String, Vec<String>>> {
        let (mut schemas, mut seen) = (HashMap::<_, Vec<_>>::default(), HashSet::default());
        for binding in bindings {
            if let Some([name]) = binding.called_name()
                && seen.insert(binding.oid)
                && let Some(function) = self.peek_relation(binding.oid)?
            {
                schemas.entry(name.clone()).or_default().push(function.schema);
            }
        }
        Ok(schemas)
    }
}

fn qualified(span: Span, schema: &str, name: &str) -> (Span, SqlText) {
    (span, SqlText::default().name(schema).syntax(".").name(name))
}

/// The names of the calls that have no schema, by where they are.
fn bare_calls(tree: &impl walk::Tree) -> HashMap<Span, String> {
    struct Calls(HashMap<Span, String>);
    impl Calls {
        fn note(&mut self, name: &ast::ObjectName) {
            if let [ast::ObjectNamePart::Identifier(bare)] = &name.0[..] {
                self.0.insert(bare.span, identifier(bare));
            }
        }
    }
    impl ast::Visitor for Calls {
        type Break = ();

        fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
            if let ast::Expr::Function(call) = expr
                && matches!(call.args, ast::FunctionArguments::List(_))
            {
                self.note(&call.name);
            }
            ControlFlow::Continue(())
        }

        fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
            if let ast::TableFactor::Table { name, args: Some(_), .. }
            | ast::TableFactor::Function { name, .. } = factor
            {
                self.note(name);
            }
            ControlFlow::Continue(())
        }
    }
    let mut calls = Calls(HashMap::default());
    let _ = walk::visit(tree, &mut calls);
    calls.0
}

/// Gives each call the schema and the name that `meant` has for [it](Binding::written_call). Any
/// other is of a built-in function.
pub(super) fn qualify_calls(query: &mut ast::Query, meant: &HashMap<Name, [String; 2]>) {
    struct Qualifier<'m>(&'m HashMap<Name, [String; 2]>);
    impl Qualifier<'_> {
        fn qualify(&self, name: &mut ast::ObjectName, arguments: usize) {
            let parts = name_parts(name);
            if let Some(meant) = self.0.get(&Binding::written_call(&parts, arguments)) {
                *name = Vec::from(meant.clone().map(|it| ast::Ident::with_quote('"', it))).into();
            } else if matches!(&parts[..], [bare] if is_built_in(bare)) {
                name.0.insert(0, ast::ObjectNamePart::Identifier(BUILT_IN.into()));
            }
        }
    }
    impl ast::VisitorMut for Qualifier<'_> {
        type Break = ();

        fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
            if let ast::Expr::Function(call) = expr
                && let ast::FunctionArguments::List(list) = &call.args
            {
                self.qualify(&mut call.name, list.args.len());
            }
            ControlFlow::Continue(())
        }

        fn pre_visit_table_factor(&mut self, factor: &mut ast::TableFactor) -> ControlFlow<()> {
            use ast::TableFactor::{Function, Table};
            if let Table { name, args: Some(ast::TableFunctionArgs { args, .. }), .. }
            | Function { name, args, .. } = factor
            {
                self.qualify(name, args.len());
            }
            ControlFlow::Continue(())
        }
    }
    let _ = walk::visit_mut(query, &mut Qualifier(meant));
}
