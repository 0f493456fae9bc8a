//! Every object that one statement can see, numbered and named as PostgreSQL's clients expect.
//!
//! Nothing is looked up until it is needed, and then only once. So a query about one table costs
//! the same however many others there are. A lookup that fails gives nothing, and leaves its error
//! for [`Inventory::check`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::Mutex;
use understudy_values::{Result, SqlError, SqlType, quote_identifier};

use crate::directory::{Directory, Heading, Part, Sort, TableName, hashed_oid};
use crate::{
    Access, Column, Contents, Described, Function, Index, Kind, ObjectAccess, Oid, Relation, Schema,
};

/// The schemas that hold system tables.
pub const SYSTEM_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "understudy"];

pub(crate) const CATALOG_SCHEMA: Oid = 11;
const BUILT_IN_SCHEMAS: [(Oid, &str); 4] = [
    (CATALOG_SCHEMA, "pg_catalog"),
    (2200, "public"),
    (13000, "information_schema"),
    (13001, "understudy"),
];

/// They describe themselves too.
pub(crate) trait SystemTables: Send + Sync {
    fn names(&self) -> Vec<TableName>;

    fn columns(&self, name: (&str, &str)) -> Option<Vec<Column>>;
}

/// The objects from which one statement's system tables and catalog functions are computed.
pub struct Inventory {
    found: Arc<Found>,
    /// If present, the only relations that are listed. Any other can still be looked up.
    selected: Option<BTreeSet<Oid>>,
}

/// What the statement has looked up so far.
struct Found {
    contents: Contents,
    system_tables: Arc<dyn SystemTables>,
    directory: OnceLock<Directory>,
    access: OnceLock<Access>,
    schemas: OnceLock<BTreeMap<String, Schema>>,
    sizes: OnceLock<Option<BTreeMap<Oid, u64>>>,
    /// Each relation, and after it its indexes.
    classes: Mutex<HashMap<Oid, Arc<[Arc<Class>]>>>,
    functions: Mutex<HashMap<Oid, Arc<Function>>>,
    failure: OnceLock<SqlError>,
}

impl Deref for Inventory {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        &self.found.contents
    }
}

/// A row of `pg_class`: a relation, with the oids of its schema, its constraints and its defaults.
pub(crate) struct Class {
    relation: Relation,
    pub namespace: Oid,
    /// The oid of the owner, and its name.
    pub owner: (Oid, String),
    /// That of the access method which stands for its layout, unless that is the default.
    pub layout_oid: Option<Oid>,
    pub policy_oids: Vec<Oid>,
    /// Whether a foreign key refers to it.
    pub is_referenced: bool,
    pub constraint_oids: Vec<Oid>,
    /// The oid of each column's default, or zero where it has none.
    pub default_oids: Vec<Oid>,
}

impl Deref for Class {
    type Target = Relation;

    fn deref(&self) -> &Relation {
        &self.relation
    }
}

impl Inventory {
    pub(crate) fn new(contents: Contents, system_tables: Arc<dyn SystemTables>) -> Inventory {
        let found = Found {
            contents,
            system_tables,
            directory: OnceLock::new(),
            access: OnceLock::new(),
            schemas: OnceLock::new(),
            sizes: OnceLock::new(),
            classes: Mutex::default(),
            functions: Mutex::default(),
            failure: OnceLock::new(),
        };
        Inventory { found: Arc::new(found), selected: None }
    }

    pub(crate) fn selecting(&self, relations: BTreeSet<Oid>) -> Inventory {
        Inventory { found: self.found.clone(), selected: Some(relations) }
    }

    /// Fails if anything that it has given may be incomplete.
    pub(crate) fn check(&self) -> Result<()> {
        self.found.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub(crate) fn unless_failed<T>(&self, outcome: Result<T>) -> Option<T> {
        outcome.map_err(|error| self.found.failure.set(error)).ok()
    }

    pub(crate) fn directory(&self) -> &Directory {
        self.found.directory.get_or_init(|| {
            let first = || Directory::of_system(self.found.system_tables.names().into_iter());
            self.unless_failed(self.describer.directory(&first)).unwrap_or_default()
        })
    }

    pub(crate) fn access(&self) -> &Access {
        let access = || self.unless_failed(self.describer.access()).unwrap_or_default();
        self.found.access.get_or_init(access)
    }

    pub(crate) fn schemas(&self) -> &BTreeMap<String, Schema> {
        self.found.schemas.get_or_init(|| {
            let built_in = BUILT_IN_SCHEMAS.map(|(oid, name)| Schema {
                oid,
                name: name.to_owned(),
                comment: (name == "public").then(|| "standard public schema".to_owned()),
            });
            let name = self.temporary_schema.clone();
            let temporary = (self.describer.has_temporary_relations()).then(|| Schema {
                oid: hashed_oid(&name),
                name,
                comment: None,
            });
            let created = self.unless_failed(self.describer.schemas()).unwrap_or_default();
            let all = built_in.into_iter().chain(temporary).chain(created);
            all.map(|schema| (schema.name.clone(), schema)).collect()
        })
    }

    pub(crate) fn schema(&self, oid: Oid) -> Option<&Schema> {
        self.schemas().values().find(|schema| schema.oid == oid)
    }

    pub(crate) fn schema_oid(&self, name: &str) -> Oid {
        self.schemas().get(name).map_or(0, |schema| schema.oid)
    }

    /// The bytes that each table holds, unless the workers cannot be asked.
    pub(crate) fn sizes(&self) -> Option<&BTreeMap<Oid, u64>> {
        let sizes = || {
            let mut sizes = self.describer.sizes()?;
            sizes.retain(|&oid, _| self.heading(oid).is_some());
            Some(sizes)
        };
        self.found.sizes.get_or_init(sizes).as_ref()
    }

    /// Other sessions' temporary relations are not shown. A transaction that changes only those is
    /// ordered at its snapshot, so whoever could watch its changes would see them out of order.
    fn is_shown(&self, heading: &Heading) -> bool {
        !Schema::is_temporary(&heading.schema) || *heading.schema == *self.temporary_schema
    }

    /// That of the relation with this oid, or of which it is a part.
    fn heading(&self, oid: Oid) -> Option<&Heading> {
        self.directory().holder(oid).filter(|heading| self.is_shown(heading))
    }

    /// Those of the selected relations and functions, in the order of their oids.
    pub(crate) fn headings(&self) -> Box<dyn Iterator<Item = &Heading> + '_> {
        match &self.selected {
            Some(oids) => Box::new(oids.iter().filter_map(|&oid| self.heading(oid))),
            None => Box::new(self.directory().headings().filter(|it| self.is_shown(it))),
        }
    }

    /// The selected relations that are `wanted`, and their indexes, in the order of their oids.
    pub(crate) fn classes_of(&self, wanted: impl Fn(&Heading) -> bool) -> Vec<Arc<Class>> {
        let mut classes = Vec::new();
        for heading in self.headings().filter(|it| it.sort != Sort::Function && wanted(it)) {
            let Some(found) = self.with_indexes(heading) else { break };
            classes.extend_from_slice(&found);
        }
        classes.sort_by_key(|class| class.oid);
        classes
    }

    /// The selected relations of these sorts, without their indexes.
    pub(crate) fn relations(&self, sorts: &[Sort]) -> Vec<Arc<Class>> {
        let mut classes = self.classes_of(|heading| sorts.contains(&heading.sort));
        classes.retain(|class| !class.is_index());
        classes
    }

    pub(crate) fn functions(&self) -> Vec<Arc<Function>> {
        let headings = self.headings().filter(|heading| heading.sort == Sort::Function);
        headings.map_while(|heading| self.function(heading.oid)).collect()
    }

    pub(crate) fn sort_of(&self, oid: Oid) -> Option<Sort> {
        self.heading(oid).filter(|heading| heading.oid == oid).map(|heading| heading.sort)
    }

    pub(crate) fn function(&self, oid: Oid) -> Option<Arc<Function>> {
        self.sort_of(oid).filter(|&sort| sort == Sort::Function)?;
        if let Some(known) = self.found.functions.lock().get(&oid) {
            return Some(known.clone());
        }
        let Described::Function(function) = self.describe(oid)? else { return None };
        Some(self.found.functions.lock().entry(oid).or_insert(Arc::from(function)).clone())
    }

    pub(crate) fn class(&self, oid: Oid) -> Option<Arc<Class>> {
        let classes = self.with_indexes(self.heading(oid)?)?;
        classes.iter().find(|class| class.oid == oid).cloned()
    }

    /// The relation of which this oid is a part.
    pub(crate) fn holder_of(&self, part: Oid) -> Option<Arc<Class>> {
        self.class(self.heading(part)?.oid)
    }

    pub(crate) fn indexes_of(&self, table: Oid) -> Vec<Arc<Class>> {
        let classes = self.heading(table).and_then(|heading| self.with_indexes(heading));
        classes.map_or_else(Vec::new, |classes| classes[1..].to_vec())
    }

    fn describe(&self, oid: Oid) -> Option<Described> {
        let described = understudy_values::checkpoint().and_then(|()| self.describer.describe(oid));
        self.unless_failed(described)
    }

    fn with_indexes(&self, heading: &Heading) -> Option<Arc<[Arc<Class>]>> {
        if let Some(known) = self.found.classes.lock().get(&heading.oid) {
            return Some(known.clone());
        }
        let relation = match heading.sort {
            Sort::SystemTable => self.system_table(heading)?,
            _ => match self.describe(heading.oid)? {
                Described::Relation(relation) => *relation,
                Described::Function(_) => return None,
            },
        };
        let indexes = Vec::from_iter(relation.indexes.iter().map(|each| {
            let is_its_own = |(part, name): &&(Part, Arc<str>)| {
                **name == *each.name && *part == Part::Constraint { has_index: true }
            };
            let part = heading.parts.iter().find(is_its_own).map_or(Part::Index, |it| it.0);
            index(&relation, each, self.directory().oid_of(relation.oid, part, &each.name))
        }));
        let owner = self.owner(Some(&relation.access));
        let numbered = |relation| Arc::new(self.numbered(relation, owner.clone()));
        let classes = [relation].into_iter().chain(indexes).map(numbered).collect();
        Some(self.found.classes.lock().entry(heading.oid).or_insert(classes).clone())
    }

    fn system_table(&self, heading: &Heading) -> Option<Relation> {
        let name = (&*heading.schema, &*heading.name);
        let columns = self.found.system_tables.columns(name)?;
        let kind = if name.0 == "pg_catalog" { Kind::Table } else { Kind::SystemView };
        let relation = Relation::new(heading.oid, name, kind, columns);
        Some(Relation { privileges: vec!["SELECT"], ..relation })
    }

    fn numbered(&self, relation: Relation, owner: (Oid, String)) -> Class {
        let directory = self.directory();
        let oid = |part, name: &str| directory.oid_of(relation.oid, part, name);
        let constraint = Part::Constraint { has_index: false };
        let default = |it: &Column| it.default.as_ref().map_or(0, |_| oid(Part::Default, &it.name));
        let policies = relation.row_security.policies.iter();
        let layout = relation.layout.as_ref().filter(|layout| !layout.is_default);
        Class {
            namespace: self.schema_oid(&relation.schema),
            owner,
            layout_oid: layout.map(|layout| oid(Part::Layout, &layout.clauses)),
            policy_oids: policies.map(|it| oid(Part::Policy, &it.name)).collect(),
            is_referenced: directory
                .linked_to(relation.oid)
                .any(|it| it.sort == Sort::Table && self.is_shown(it)),
            constraint_oids: relation
                .constraints
                .iter()
                .map(|it| oid(constraint, &it.name))
                .collect(),
            default_oids: relation.columns.iter().map(default).collect(),
            relation,
        }
    }

    /// The oid of an object's owner, and its name.
    pub(crate) fn owner(&self, object: Option<&ObjectAccess>) -> (Oid, String) {
        let roles = &self.access().roles;
        let owner = object.and_then(|object| roles.iter().find(|role| role.oid == object.owner));
        owner.or(roles.first()).map(|role| (role.oid, role.name.clone())).unwrap_or_default()
    }

    /// The relation that a name means in a query.
    pub(crate) fn find(&self, name: &[String]) -> Option<Oid> {
        let within = |schema: &String, name: &String| {
            self.directory().find(schema, name).filter(|&oid| self.heading(oid).is_some())
        };
        match name {
            [name] => self.search_path.iter().find_map(|schema| within(schema, name)),
            [schema, name] if schema == "pg_temp" => within(&self.temporary_schema, name),
            [schema, name] => within(schema, name),
            [database, schema, name] if *database == self.database => within(schema, name),
            _ => None,
        }
    }

    /// The sequence of a column's identity, or else one that it owns.
    pub(crate) fn sequence_of(&self, table: Oid, column: usize) -> Option<Arc<Class>> {
        let is_owned = |class: &Arc<Class>| {
            class.sequence().is_some_and(|sequence| sequence.owner == Some((table, column)))
        };
        let sequences = self.directory().linked_to(table).filter(|it| it.sort == Sort::Sequence);
        let owned = sequences.filter_map(|it| self.class(it.oid)).filter(is_owned);
        owned.min_by_key(|class| !self.serves_an_identity(class))
    }

    /// An identity's column may own other sequences too, as it does if it was once a `serial`.
    pub(crate) fn serves_an_identity(&self, class: &Class) -> bool {
        let owner = class.sequence().and_then(|sequence| sequence.owner);
        let serves = |(table, number)| {
            let table = self.class(table)?;
            let column = table.column(number).filter(|it| it.is_always_generated.is_some())?;
            Some(column.default_uses.as_ref()?.contains(&class.oid))
        };
        owner.and_then(serves).unwrap_or_default()
    }

    /// The unique index on the columns that a foreign key refers to.
    pub(crate) fn referenced_index(&self, reference: &crate::Reference) -> Option<Arc<Class>> {
        let fits = |index: &Index| {
            index.is_unique
                && index.columns.len() == reference.columns.len()
                && index.columns.iter().all(|it| reference.columns.contains(it))
        };
        let is_it = |it: &Arc<Class>| matches!(&it.kind, Kind::Index { index, .. } if fits(index));
        self.indexes_of(reference.table).into_iter().find(is_it)
    }

    pub(crate) fn is_visible(&self, class: &Class) -> bool {
        self.find(std::slice::from_ref(&class.name)) == Some(class.oid)
    }

    /// The shortest name that means the relation.
    pub(crate) fn short_name(&self, class: &Class) -> String {
        if self.is_visible(class) { quote_identifier(&class.name) } else { class.full_name() }
    }
}

impl Class {
    pub fn full_name(&self) -> String {
        format!("{}.{}", quote_identifier(&self.schema), quote_identifier(&self.name))
    }

    /// The columns with these numbers, as a statement lists them.
    pub fn column_list(&self, numbers: &[usize]) -> String {
        let columns = numbers.iter().filter_map(|&number| self.column(number));
        columns.map(|column| quote_identifier(&column.name)).collect::<Vec<_>>().join(", ")
    }

    /// For an index, the statement that would make it in PostgreSQL.
    pub fn index_definition(&self, table_name: &str) -> String {
        let Kind::Index { index, .. } = &self.kind else { return String::new() };
        let name = quote_identifier(&self.name);
        let keys = index.keys.iter().zip(&index.orders).map(|(key, order)| {
            let order = match (order.descending, order.nulls_first) {
                (false, false) => "",
                (false, true) => " NULLS FIRST",
                (true, false) => " DESC NULLS LAST",
                (true, true) => " DESC",
            };
            format!("{key}{order}")
        });
        let keys = Vec::from_iter(keys).join(", ");
        let unique = if index.is_unique { "UNIQUE " } else { "" };
        let nulls = if index.nulls_are_distinct { "" } else { " NULLS NOT DISTINCT" };
        let predicate = index
            .predicate
            .as_ref()
            .map_or(String::new(), |predicate| format!(" WHERE {predicate}"));
        format!(
            "CREATE {unique}INDEX {name} ON {table_name} USING btree ({keys}){nulls}{predicate}"
        )
    }
}

fn index(table: &Relation, key: &Index, oid: Oid) -> Relation {
    let computed = Column::new("expr", SqlType::Text);
    let columns = key.columns.iter().map(|&number| table.column(number).unwrap_or(&computed));
    let columns = columns.map(|column| Column::new(&column.name, column.sql_type)).collect();
    let kind = Kind::Index { table: table.oid, index: key.clone() };
    Relation::new(oid, (&table.schema, &key.name), kind, columns)
}
