//! The catalogs of things that Understudy does not have. Clients ask, and the true answer is no
//! rows.

use understudy_dialect::SqlType;

use super::Tables;
use crate::Table;

/// Each table's columns, in groups of one type.
const ABSENT: &[(&str, &str)] = &[
    (
        "pg_default_acl",
        "oid: oid defaclrole defaclnamespace; \"char\": defaclobjtype; text[]: defaclacl",
    ),
    ("pg_enum", "oid: oid enumtypid; float4: enumsortorder; name: enumlabel"),
    (
        "pg_event_trigger",
        "oid: oid evtowner evtfoid; name: evtname evtevent; \"char\": evtenabled; text[]: evttags",
    ),
    (
        "pg_extension",
        "oid: oid extowner extnamespace; name: extname; bool: extrelocatable; text: extversion",
    ),
    (
        "pg_foreign_data_wrapper",
        "oid: oid fdwowner fdwhandler fdwvalidator; name: fdwname; text[]: fdwacl fdwoptions",
    ),
    (
        "pg_foreign_server",
        "oid: oid srvowner srvfdw; name: srvname; text: srvtype srvversion; \
         text[]: srvacl srvoptions",
    ),
    ("pg_foreign_table", "oid: ftrelid ftserver; text[]: ftoptions"),
    ("pg_inherits", "oid: inhrelid inhparent; int4: inhseqno; bool: inhdetachpending"),
    ("pg_language", "oid: oid lanowner; name: lanname; bool: lanispl lanpltrusted; text[]: lanacl"),
    (
        "pg_opclass",
        "oid: oid opcmethod opcnamespace opcowner opcfamily opcintype; name: opcname; \
         bool: opcdefault",
    ),
    (
        "pg_partitioned_table",
        "oid: partrelid partdefid; \"char\": partstrat; int2: partnatts; int2[]: partattrs",
    ),
    (
        "pg_policy",
        "oid: oid polrelid; name: polname; \"char\": polcmd; bool: polpermissive; oid[]: polroles; \
         text: polqual polwithcheck",
    ),
    (
        "pg_proc",
        "oid: oid pronamespace proowner prolang provariadic prorettype; name: proname; \
         float4: procost prorows; \"char\": prokind provolatile proparallel; \
         bool: prosecdef proleakproof proisstrict proretset; int2: pronargs pronargdefaults; \
         oid[]: proargtypes proallargtypes; \"char\"[]: proargmodes; \
         text[]: proargnames proconfig proacl; text: proargdefaults prosrc probin prosqlbody",
    ),
    (
        "pg_publication",
        "oid: oid pubowner; name: pubname; \
         bool: puballtables pubinsert pubupdate pubdelete pubtruncate pubviaroot",
    ),
    ("pg_publication_namespace", "oid: oid pnpubid pnnspid"),
    ("pg_publication_rel", "oid: oid prpubid prrelid; text: prqual; int2[]: prattrs"),
    ("pg_range", "oid: rngtypid rngsubtype rngmultitypid rngcollation rngsubopc"),
    ("pg_shdescription", "oid: objoid classoid; text: description"),
    (
        "pg_statistic_ext",
        "oid: oid stxrelid stxnamespace stxowner; name: stxname; int4: stxstattarget; \
         int2[]: stxkeys; \"char\"[]: stxkind; text: stxexprs",
    ),
    (
        "pg_trigger",
        "oid: oid tgrelid tgparentid tgfoid tgconstrrelid tgconstrindid tgconstraint; \
         name: tgname; int2: tgtype; \"char\": tgenabled; \
         bool: tgisinternal tgdeferrable tginitdeferred",
    ),
    (
        "information_schema.routines",
        "name: specific_catalog specific_schema specific_name \
         routine_catalog routine_schema routine_name; \
         text: routine_type data_type routine_body routine_definition external_language",
    ),
    (
        "information_schema.triggers",
        "name: trigger_catalog trigger_schema trigger_name \
         event_object_catalog event_object_schema event_object_table; \
         text: event_manipulation action_statement action_orientation action_timing",
    ),
];

pub fn tables() -> Tables {
    let with_group = |table: Table<()>, group: &str| {
        let (type_name, names) = group.split_once(':').expect("a group starts with its type");
        table
            .null(names, SqlType::from_name(type_name.trim()).expect("only known types are listed"))
    };
    let empty = |&(name, columns): &(_, &str)| {
        columns.split(';').fold(Table::new(name, |_| Vec::new()), with_group).finish()
    };
    ABSENT.iter().map(empty).collect()
}
