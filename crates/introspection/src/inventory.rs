//! Every object that one statement can see, numbered and named as PostgreSQL's clients expect.
//!
//! Tables, views and schemas have oids in the stored catalog. Indexes, constraints, temporary
//! schemas and system tables do not, so each of those gets one from a hash of what identifies it.
//! Such an oid is the same from one statement to the next, and on every gateway, unless a new
//! object happens to collide with it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use understudy_binder::RelationColumn;
use understudy_values::{SqlType, quote_identifier};

use crate::{
    Access, Column, Contents, Deferred, Function, Index, Kind, ObjectAccess, Oid, Relation, Role,
    RowSecurity, Schema,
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

pub(crate) const PG_PROC: Oid = 1255;
pub(crate) const PG_CLASS: Oid = 1259;
pub(crate) const PG_ATTRDEF: Oid = 2604;
pub(crate) const PG_CONSTRAINT: Oid = 2606;
pub(crate) const PG_NAMESPACE: Oid = 2615;
pub(crate) const PG_REWRITE: Oid = 2618;
pub(crate) const PG_EXTENSION: Oid = 3079;

/// These keep PostgreSQL's own oids, because some clients write them as numbers.
const WELL_KNOWN_TABLES: [(Oid, &str); 9] = [
    (1247, "pg_type"),
    (1249, "pg_attribute"),
    (PG_PROC, "pg_proc"),
    (PG_CLASS, "pg_class"),
    (PG_ATTRDEF, "pg_attrdef"),
    (PG_CONSTRAINT, "pg_constraint"),
    (PG_NAMESPACE, "pg_namespace"),
    (PG_REWRITE, "pg_rewrite"),
    (PG_EXTENSION, "pg_extension"),
];

/// Hashed oids lie between this number and its double. That is above the oids of stored objects,
/// and within the range of a Java `int`, in which some clients keep them.
const FIRST_HASHED: Oid = 1 << 30;

/// The name of a system table's schema, and its own.
pub(crate) type TableName = (&'static str, &'static str);

/// The objects from which one statement's system tables and catalog functions are computed.
pub struct Inventory {
    pub database: String,
    pub user: String,
    pub(crate) access: Access,
    pub(crate) schemas: BTreeMap<String, Schema>,
    pub(crate) search_path: Vec<String>,
    pub(crate) temporary_schema: String,
    pub(crate) settings: Vec<(String, String)>,
    pub(crate) sizes: Deferred<Option<BTreeMap<Oid, u64>>>,
    pub(crate) classes: BTreeMap<Oid, Arc<Class>>,
    pub(crate) functions: BTreeMap<Oid, Function>,
    /// The table of each constraint.
    pub(crate) constrained: BTreeMap<Oid, Oid>,
    /// One for each of the access's `defaults`.
    pub(crate) default_acl_oids: Vec<Oid>,
    by_name: BTreeMap<(String, String), Oid>,
    hashed: BTreeSet<Oid>,
    referenced: BTreeSet<Oid>,
}

/// A row of `pg_class`: a relation, with the oids of its schema, its constraints and its defaults.
pub(crate) struct Class {
    relation: Relation,
    pub namespace: Oid,
    pub owner: Role,
    pub access: ObjectAccess,
    pub row_security: RowSecurity,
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
    /// `system_tables` gives the schema, name and columns of each, since they are listed too.
    pub(crate) fn new<'t>(
        contents: Contents,
        system_tables: impl Iterator<Item = (TableName, &'t [RelationColumn])>,
    ) -> Inventory {
        let built_in = BUILT_IN_SCHEMAS.map(|(oid, name)| Schema {
            oid,
            name: name.to_owned(),
            comment: (name == "public").then(|| "standard public schema".to_owned()),
        });
        let schemas = built_in.into_iter().chain(contents.schemas);
        let mut inventory = Inventory {
            database: contents.database,
            user: contents.user,
            access: contents.access,
            schemas: schemas.map(|schema| (schema.name.clone(), schema)).collect(),
            search_path: contents.search_path,
            temporary_schema: contents.temporary_schema,
            settings: contents.settings,
            sizes: contents.sizes,
            classes: BTreeMap::new(),
            functions: contents.functions.into_iter().map(|it| (it.oid, it)).collect(),
            constrained: BTreeMap::new(),
            default_acl_oids: Vec::new(),
            by_name: BTreeMap::new(),
            hashed: BTreeSet::new(),
            referenced: contents
                .relations
                .iter()
                .flat_map(Relation::references)
                .map(|it| it.table)
                .collect(),
        };
        for (name, columns) in system_tables {
            inventory.add_system_table(name, columns);
        }
        contents.relations.into_iter().for_each(|relation| inventory.add(relation));
        for it in inventory.access.defaults.clone() {
            let oid =
                inventory.hashed_oid(&format!("{} defaults {} {}", it.role, it.kind, it.schema));
            inventory.default_acl_oids.push(oid);
        }
        inventory
    }

    fn add_system_table(&mut self, (schema, name): TableName, columns: &[RelationColumn]) {
        let known = WELL_KNOWN_TABLES.iter().find(|known| known.1 == name);
        let oid =
            known.map_or_else(|| self.hashed_oid(&format!("{schema}.{name}")), |known| known.0);
        self.add(Relation {
            rows: None,
            layout: None,
            oid,
            schema: schema.to_owned(),
            name: name.to_owned(),
            kind: if schema == "pg_catalog" { Kind::Table } else { Kind::SystemView },
            columns: columns
                .iter()
                .map(|column| Column::new(&column.name, column.sql_type))
                .collect(),
            constraints: Vec::new(),
            indexes: Vec::new(),
            comment: None,
            privileges: vec!["SELECT"],
        });
    }

    fn add(&mut self, relation: Relation) {
        if !self.schemas.contains_key(&relation.schema) {
            let (oid, name) = (self.hashed_oid(&relation.schema), relation.schema.clone());
            self.schemas.insert(name.clone(), Schema { oid, name, comment: None });
        }
        let row_security = self.access.row_security.remove(&relation.oid).unwrap_or_default();
        let mut part =
            |kind: &str, name: &str| self.hashed_oid(&format!("{} {kind} {name}", relation.oid));
        let constraint_oids: Vec<_> =
            relation.constraints.iter().map(|each| part("constraint", &each.name)).collect();
        let policy_oids = row_security.policies.iter().map(|it| part("policy", &it.name)).collect();
        let default =
            |column: &Column| column.default.as_ref().map_or(0, |_| part("default", &column.name));
        let default_oids = relation.columns.iter().map(default).collect();
        self.constrained.extend(constraint_oids.iter().map(|&oid| (oid, relation.oid)));
        for each in &relation.indexes {
            // A constraint's index shares its name and its oid.
            let shared =
                relation.constraints.iter().position(|constraint| constraint.name == each.name);
            let oid = shared.map_or_else(
                || self.hashed_oid(&format!("{} index {}", relation.oid, each.name)),
                |at| constraint_oids[at],
            );
            self.add(index(&relation, each, oid));
        }
        // An index's name is not reserved, and must not hide a table's.
        let name = (relation.schema.clone(), relation.name.clone());
        if !relation.is_index() || !self.by_name.contains_key(&name) {
            self.by_name.insert(name, relation.oid);
        }
        let owned =
            if let Kind::Index { table, .. } = relation.kind { table } else { relation.oid };
        let (namespace, owner) = (
            self.schemas[&relation.schema].oid,
            self.owner(self.access.relations.get(&owned)).clone(),
        );
        self.classes.insert(
            relation.oid,
            Arc::new(Class {
                access: self.access.relations.get(&relation.oid).cloned().unwrap_or_default(),
                row_security,
                policy_oids,
                is_referenced: self.referenced.contains(&relation.oid),
                relation,
                namespace,
                owner,
                constraint_oids,
                default_oids,
            }),
        );
    }

    fn hashed_oid(&mut self, identity: &str) -> Oid {
        let mut offset = xxhash_rust::xxh3::xxh3_64(identity.as_bytes()) % FIRST_HASHED;
        while !self.hashed.insert(offset) {
            offset = (offset + 1) % FIRST_HASHED;
        }
        FIRST_HASHED + offset
    }

    pub(crate) fn owner(&self, object: Option<&ObjectAccess>) -> &Role {
        let roles = &self.access.roles;
        object
            .and_then(|object| roles.iter().find(|role| role.oid == object.owner))
            .unwrap_or(&roles[0])
    }

    pub(crate) fn classes_where(&self, wanted: impl Fn(&Class) -> bool) -> Vec<Arc<Class>> {
        self.classes.values().filter(|class| wanted(class)).cloned().collect()
    }

    pub(crate) fn schema(&self, oid: Oid) -> Option<&Schema> {
        self.schemas.values().find(|schema| schema.oid == oid)
    }

    /// The relation that a name means in a query.
    pub(crate) fn find(&self, name: &[String]) -> Option<Oid> {
        let within = |schema: &String, name: &String| {
            self.by_name.get(&(schema.clone(), name.clone())).copied()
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
    pub(crate) fn sequence_of(&self, table: Oid, column: usize) -> Option<&Class> {
        let is_owned = |class: &&Class| {
            class.sequence().is_some_and(|sequence| sequence.owner == Some((table, column)))
        };
        let owned = self.classes.values().map(|class| &**class).filter(is_owned);
        owned.min_by_key(|class| !self.serves_an_identity(class))
    }

    /// An identity's column may own other sequences too, as it does if it was once a `serial`.
    pub(crate) fn serves_an_identity(&self, class: &Class) -> bool {
        let owner = class.sequence().and_then(|sequence| sequence.owner);
        let column = owner.and_then(|(table, number)| self.classes.get(&table)?.column(number));
        let uses = column
            .filter(|it| it.is_always_generated.is_some())
            .and_then(|it| it.default_uses.as_ref());
        uses.is_some_and(|uses| uses.contains(&class.oid))
    }

    /// The unique index on the columns that a foreign key refers to.
    pub(crate) fn referenced_index(&self, reference: &crate::Reference) -> Option<&Class> {
        let fits = |index: &Index| {
            index.is_unique
                && index.columns.len() == reference.columns.len()
                && index.columns.iter().all(|it| reference.columns.contains(it))
        };
        let is_it = |class: &&Class| match &class.kind {
            Kind::Index { table, index } => *table == reference.table && fits(index),
            _ => false,
        };
        self.classes.values().map(|class| &**class).find(is_it)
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
    Relation {
        rows: None,
        layout: None,
        oid,
        schema: table.schema.clone(),
        name: key.name.clone(),
        kind: Kind::Index { table: table.oid, index: key.clone() },
        columns: columns.map(|column| Column::new(&column.name, column.sql_type)).collect(),
        constraints: Vec::new(),
        indexes: Vec::new(),
        comment: None,
        privileges: Vec::new(),
    }
}
