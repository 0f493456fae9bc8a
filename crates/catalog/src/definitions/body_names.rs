//! Which of a view's bindings are its own, and which are those of its functions' bodies.
//!
//! A view, like a policy's condition, depends only on what its own text names. A body's names are
//! looked up at each call, so their bindings serve only to say in which schemas to look.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::tokenizer::Token;
use foldhash::HashSet;
use understudy_parser::{SqlText, ast, name_parts, walk};
use understudy_syntax::Name;
use understudy_values::Result;

use super::{Binding, Oid, Relation, ViewDefinition};

impl Binding {
    /// How a binding records a call. No name of a table has an empty part.
    pub fn written_call(name: &[String], arguments: usize) -> Name {
        [name, &[String::new(), arguments.to_string()]].concat()
    }

    /// The name, if it is that of a call.
    pub fn called_name(&self) -> Option<&[String]> {
        match &self.written[..] {
            [name @ .., empty, _] if empty.is_empty() => Some(name),
            _ => None,
        }
    }

    /// A schema, and a bare name in a body that was found there, if it records only that.
    pub fn place(&self) -> Option<(&String, &String)> {
        match &self.written[..] {
            [empty, schema, name] if empty.is_empty() => Some((schema, name)),
            _ => None,
        }
    }
}

impl ViewDefinition {
    pub fn own_bindings(&self) -> Result<Vec<&Binding>> {
        let mut bindings = Vec::from_iter(&self.bindings);
        if bindings.iter().any(|binding| binding.called_name().is_some()) {
            let mut names = WrittenNames::default();
            let _ = walk::visit(&*self.query.query()?, &mut names);
            bindings.retain(|it| it.written.is_empty() || names.0.contains(&it.written));
        }
        Ok(bindings)
    }

    /// The relations whose rows its own text reads.
    pub fn own_reads(&self) -> Result<Vec<Oid>> {
        Ok(self.own_bindings()?.into_iter().filter(|it| it.is_read()).map(|it| it.oid).collect())
    }

    pub fn depends_on(&self, oid: Oid) -> Result<bool> {
        Ok(self.own_bindings()?.iter().any(|binding| binding.oid == oid))
    }

    /// The schemas in which a bare name in a body was found.
    pub fn places_of<'b>(bindings: &'b [Binding], bare: &str) -> impl Iterator<Item = &'b String> {
        bindings.iter().filter_map(Binding::place).filter(move |it| it.1 == bare).map(|it| it.0)
    }

    /// Lets go of a relation or a function that is being dropped, where only a body names it.
    /// The name is then still sought in its schema, for the sake of whatever takes its place.
    pub fn let_go_of(&mut self, dropped: &Relation) -> Result<()> {
        let own = Vec::from_iter(self.own_bindings()?.into_iter().cloned());
        let is_of_body = |it: &mut Binding| it.oid == dropped.oid && !own.contains(it);
        let place = |binding: Binding| match binding.called_name().unwrap_or(&binding.written) {
            [bare] => Some((dropped.schema.clone(), bare.clone())),
            _ => None,
        };
        let places = Vec::from_iter(self.bindings.extract_if(.., is_of_body).filter_map(place));
        self.add_places(places)
    }

    /// Records the schema of each of these bare names, unless it has one already.
    pub fn add_places(&mut self, places: impl IntoIterator<Item = (String, String)>) -> Result<()> {
        // Every binding has an oid, which must be that of something that outlasts the view.
        let call = self.own_bindings()?.into_iter().find(|it| it.called_name().is_some());
        if let Some(&Binding { oid, .. }) = call {
            let binding = |(schema, bare)| Binding {
                written: vec![String::new(), schema, bare],
                oid,
                columns: Vec::new(),
            };
            let has_no_place = |(_, bare): &(String, String)| {
                ViewDefinition::places_of(&self.bindings, bare).next().is_none()
            };
            let new = Vec::from_iter(places.into_iter().filter(has_no_place).map(binding));
            self.bindings.extend(new);
        }
        Ok(())
    }
}

/// Begins the comment by which a dump says where the bare names in a view's functions are.
const PLACES: &str = "/* its functions use ";

/// Puts that comment within the text, since one at either end would not be kept.
#[expect(clippy::disallowed_methods, reason = "`replace` checks that no token changes")]
pub fn with_places(text: SqlText, places: BTreeSet<(String, String)>) -> Result<SqlText> {
    if places.is_empty() {
        return Ok(text);
    }
    let name =
        |(schema, bare): &(String, String)| SqlText::default().name(schema).syntax(".").name(bare);
    // No name may end the comment, or begin another.
    let names = SqlText::default().list(places.iter().map(name)).to_string().replace('*', " * ");
    let comment = SqlText::as_written(&format!("{PLACES}{names} */)"))?;
    let closing = text.tokens()?.into_iter().rfind(|it| it.token == Token::RParen);
    text.replace(Vec::from_iter(closing.map(|it| (it.span, comment))))
}

/// The text without [that comment](PLACES), and the schemas and names that were in it.
#[expect(clippy::disallowed_methods, reason = "these are parts of a client's statement")]
pub fn without_places(text: &SqlText) -> (SqlText, Vec<(String, String)>) {
    let whole = text.to_string();
    let tokens =
        |it: &SqlText| Some(Vec::from_iter(it.tokens().ok()?.into_iter().map(|it| it.token)));
    let parted = || {
        let (before, rest) = whole.rsplit_once(PLACES)?;
        let (names, after) = rest.split_once(" */")?;
        let plain = SqlText::as_written(&[before, after].concat()).ok()?;
        let words = tokens(&SqlText::as_written(&names.replace(" * ", "*")).ok()?)?;
        let place = |name: &[Token]| match name {
            [Token::Word(schema), Token::Period, Token::Word(bare)] if !schema.value.is_empty() => {
                Some((schema.value.clone(), bare.value.clone()))
            }
            _ => None,
        };
        let places = words.split(|it| *it == Token::Comma).map(place).collect::<Option<_>>()?;
        // Otherwise it was a part of a string.
        (tokens(&plain)? == tokens(text)?).then_some((plain, places))
    };
    parted().unwrap_or_else(|| (text.clone(), Vec::new()))
}

/// The names of tables and the calls in a text, as bindings have them.
#[derive(Default)]
struct WrittenNames(HashSet<Name>);

impl ast::Visitor for WrittenNames {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        if let ast::Expr::Function(call) = expr
            && let ast::FunctionArguments::List(list) = &call.args
        {
            self.0.insert(Binding::written_call(&name_parts(&call.name), list.args.len()));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
        use ast::TableFactor::{Function, Table};
        self.0.extend(match factor {
            Table { name, args: None, .. } => Some(name_parts(name)),
            Table { name, args: Some(ast::TableFunctionArgs { args, .. }), .. }
            | Function { name, args, .. } => {
                Some(Binding::written_call(&name_parts(name), args.len()))
            }
            _ => None,
        });
        ControlFlow::Continue(())
    }
}
