//! Walks of syntax trees.
//!
//! `sqlparser` compiles its whole walk, over a thousand functions, again for each type of visitor
//! and for each closure. Here it is compiled once for reading and once for changing, and calls the
//! visitor through a reference. `clippy.toml` forbids the library's own entry points elsewhere.

#![expect(clippy::disallowed_methods)]

use std::ops::ControlFlow;

use sqlparser::ast::{
    self, DataType, Expr, FunctionArguments, JoinOperator, ObjectName, Query, Select, SelectItem,
    Statement, TableFactor, TableWithJoins, ValueWithSpan, Visitor, VisitorMut,
};

/// A piece of syntax that can be walked. Use it through [`visit`] and its kin.
pub trait Tree {
    #[doc(hidden)]
    fn walk(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()>;
    #[doc(hidden)]
    fn walk_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()>;
}

/// Shows the visitor every part of the tree, until it breaks.
pub fn visit<V: Visitor>(tree: &impl Tree, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut relay = Relay { visitor, outcome: ControlFlow::Continue(()) };
    let _ = tree.walk(&mut relay);
    relay.outcome
}

/// Like [`visit`], for a visitor that changes the tree.
pub fn visit_mut<V: VisitorMut>(tree: &mut impl Tree, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut relay = Relay { visitor, outcome: ControlFlow::Continue(()) };
    let _ = tree.walk_mut(&mut relay);
    relay.outcome
}

/// Calls `each` with every expression, before those within it.
pub fn visit_expressions<B>(
    tree: &impl Tree,
    each: impl FnMut(&Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit(tree, &mut Expressions(each))
}

/// Calls `each` with every expression, after those within it.
pub fn visit_expressions_mut<B>(
    tree: &mut impl Tree,
    each: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit_mut(tree, &mut Expressions(each))
}

/// Calls `each` with the name of every relation.
pub fn visit_relations<B>(
    tree: &impl Tree,
    each: impl FnMut(&ObjectName) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit(tree, &mut Relations(each))
}

struct Expressions<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

struct Relations<F>(F);

impl<B, F: FnMut(&ObjectName) -> ControlFlow<B>> Visitor for Relations<F> {
    type Break = B;

    fn pre_visit_relation(&mut self, relation: &ObjectName) -> ControlFlow<B> {
        self.0(relation)
    }
}

/// Passes every call on to a visitor, and keeps the value with which that breaks.
struct Relay<'a, V: ?Sized, B> {
    visitor: &'a mut V,
    outcome: ControlFlow<B>,
}

macro_rules! relay {
    ($($before:ident, $after:ident: $part:ty;)+) => {
        impl<V: Visitor + ?Sized> Visitor for Relay<'_, V, V::Break> {
            type Break = ();
            $(relay!($before, &$part); relay!($after, &$part);)+
        }

        impl<V: VisitorMut + ?Sized> VisitorMut for Relay<'_, V, V::Break> {
            type Break = ();
            $(relay!($before, &mut $part); relay!($after, &mut $part);)+
        }
    };
    ($method:ident, $part:ty) => {
        fn $method(&mut self, part: $part) -> ControlFlow<()> {
            self.visitor.$method(part).map_break(|value| self.outcome = ControlFlow::Break(value))
        }
    };
}

relay! {
    pre_visit_expr, post_visit_expr: Expr;
    pre_visit_query, post_visit_query: Query;
    pre_visit_relation, post_visit_relation: ObjectName;
    pre_visit_select, post_visit_select: Select;
    pre_visit_statement, post_visit_statement: Statement;
    pre_visit_table_factor, post_visit_table_factor: TableFactor;
    pre_visit_value, post_visit_value: ValueWithSpan;
}

macro_rules! trees {
    ($($root:ty),+) => {
        $(impl Tree for $root {
            #[inline(never)]
            fn walk(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()> {
                ast::Visit::visit(self, &mut Relay { visitor, outcome: ControlFlow::Continue(()) })
            }

            #[inline(never)]
            fn walk_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()> {
                let mut relay = Relay { visitor, outcome: ControlFlow::Continue(()) };
                ast::VisitMut::visit(self, &mut relay)
            }
        })+
    };
}

trees!(
    DataType,
    Expr,
    FunctionArguments,
    JoinOperator,
    Query,
    ast::Select,
    SelectItem,
    TableWithJoins,
    ObjectName
);

impl<T: Tree> Tree for Box<T> {
    fn walk(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()> {
        T::walk(self, visitor)
    }

    fn walk_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()> {
        T::walk_mut(self, visitor)
    }
}

macro_rules! collections {
    ($($collection:ident),+) => {
        $(impl<T: Tree> Tree for $collection<T> {
            fn walk(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()> {
                self.iter().try_for_each(|tree| tree.walk(visitor))
            }

            fn walk_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()> {
                self.iter_mut().try_for_each(|tree| tree.walk_mut(visitor))
            }
        })+
    };
}

collections!(Option, Vec);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parse_query;

    const QUERY: &str = "WITH w AS (SELECT a + 1 FROM t) SELECT -b FROM w JOIN (SELECT 2) s ON c";

    #[test]
    fn parts_are_met_in_the_order_of_the_librarys_own_walk() {
        let query = parse_query(QUERY).unwrap();
        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        let note = |met: &mut Vec<String>, expr: &Expr| {
            met.push(expr.to_string());
            ControlFlow::<()>::Continue(())
        };
        let _ = visit_expressions(&query, |expr| note(&mut ours, expr));
        let _ = ast::visit_expressions(&query, |expr| note(&mut theirs, expr));
        assert_eq!(ours, ["a + 1", "a", "1", "-b", "b", "2", "c"]);
        assert_eq!(ours, theirs);
    }

    #[test]
    fn a_break_ends_the_walk_and_gives_its_value() {
        let mut query = parse_query(QUERY).unwrap();
        let mut met = 0;
        let first_sum = visit_expressions_mut(&mut query, |expr| {
            met += 1;
            match expr {
                Expr::BinaryOp { .. } => ControlFlow::Break(expr.to_string()),
                _ => ControlFlow::Continue(()),
            }
        });
        assert_eq!((first_sum, met), (ControlFlow::Break("a + 1".to_owned()), 3));
    }
}
