//! What a client can send. Where a target has variants, the first byte of its input chooses among
//! them.

use std::path::Path;
use std::sync::LazyLock;

use bytes::BytesMut;
use postgres_protocol::IsNull;
use postgres_protocol::message::frontend as say;
use understudy_values::{ColumnDecoder, ColumnEncoder, Context, Format, SqlType};

use crate::rig::RIG;

const SAMPLE: &str = "CREATE TABLE sample (k int PRIMARY KEY, flag boolean, small smallint, big \
                      bigint, ratio float4,
        precise float8, price numeric(12,2), free numeric, note varchar(20), code char(3), raw \
        bytea, day date,
        moment time, local timestamp, instant timestamptz, span interval);
    INSERT INTO sample VALUES (1, true, -2, 3, 0.5, 'NaN', 12.34, 1e-30, 'a \"b\", c', 'x', \
    '\\x00ff', '2024-02-29',
        '12:34:56.789', '2024-02-29 01:02:03', '2024-02-29 01:02:03+02', '1 year -2 days 00:00:03');
    INSERT INTO sample (k) VALUES (2);
    CREATE TABLE copied AS SELECT * FROM sample WHERE false;
    CREATE USER ann PASSWORD 'secret'";

const COPY_OPTIONS: [&str; 5] = [
    "FORMAT text",
    "FORMAT binary",
    "FORMAT csv",
    "FORMAT text, DELIMITER '|', NULL ''",
    "FORMAT csv, HEADER, QUOTE '|', ESCAPE '\\', NULL 'none'",
];

/// The statements of each of the SQL tests, whose tables are made in a schema of that file's own.
static SCRIPTS: LazyLock<Vec<Vec<String>>> = LazyLock::new(|| {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/sql");
    let mut files: Vec<_> =
        directory.read_dir().expect("the tests are there").flatten().map(|it| it.path()).collect();
    files.sort();
    let statement = |record: &str| {
        let mut lines = record
            .lines()
            .skip_while(|line| !line.starts_with("statement") && !line.starts_with("query"));
        lines
            .next()
            .map(|_| lines.take_while(|line| *line != "----").collect::<Vec<_>>().join("\n"))
    };
    let texts = files.iter().filter_map(|file| std::fs::read_to_string(file).ok());
    let scripts: Vec<Vec<_>> =
        texts.map(|text| text.split("\n\n").filter_map(statement).collect()).collect();
    for (number, script) in scripts.iter().enumerate() {
        let making = script.iter().filter(|sql| {
            ["CREATE TABLE", "CREATE VIEW", "INSERT"].iter().any(|it| sql.starts_with(it))
        });
        // Thousands of rows would only slow every input down.
        let making = making.filter(|sql| !sql.contains("000)"));
        let schema = format!("CREATE SCHEMA s{number}; SET search_path = s{number}");
        run([&schema].into_iter().chain(making).map(String::as_str));
    }
    scripts
});

static SAMPLE_MADE: LazyLock<()> = LazyLock::new(|| drop(run([SAMPLE])));

fn conversation(user: &str, middle: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) -> Vec<u8> {
    let mut out = BytesMut::new();
    _ = say::startup_message([("user", user), ("database", "understudy")], &mut out);
    let greeting = out.len();
    // It fails on a zero inside a string, and leaves half a message.
    if middle(&mut out).is_err() {
        out.truncate(greeting);
    }
    say::terminate(&mut out);
    out.to_vec()
}

/// Sends each as a simple query, and gives the gateway's answer.
pub fn run<'s>(statements: impl IntoIterator<Item = &'s str>) -> Vec<u8> {
    let said = conversation("understudy", |out| {
        statements.into_iter().try_for_each(|sql| say::query(sql, out))
    });
    RIG.converse(&said, false)
}

/// Sends one statement in a transaction that never commits, so that the tables stay as they are.
fn attempt(sql: &str, schema: &str, then: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) {
    let said = conversation("understudy", |out| {
        say::query(
            &format!("SET search_path = {schema}; SET statement_timeout = '500ms'; BEGIN"),
            out,
        )?;
        say::parse("", sql, [], out)?;
        bind("", &[], 0, out);
        say::execute("", 0, out)?;
        then(out)?;
        say::sync(out);
        Ok(())
    });
    RIG.converse(&said, false);
}

fn bind(statement: &str, values: &[&[u8]], format: i16, out: &mut BytesMut) {
    let put = |value: &&[u8], out: &mut BytesMut| {
        out.extend_from_slice(value);
        Ok(IsNull::No)
    };
    _ = say::bind("", statement, [format], values, put, [format], out);
}

/// The bodies of the messages of one kind.
fn bodies(mut answer: &[u8], wanted: u8) -> Vec<Vec<u8>> {
    let mut bodies = Vec::new();
    while let Some((&[kind, a, b, c, d], rest)) = answer.split_first_chunk() {
        let (body, rest) = rest.split_at(u32::from_be_bytes([a, b, c, d]) as usize - 4);
        bodies.extend((kind == wanted).then(|| body.to_vec()));
        answer = rest;
    }
    bodies
}

pub fn protocol(bytes: &[u8]) {
    LazyLock::force(&SAMPLE_MADE);
    RIG.converse(bytes, true);
}

pub fn conversations() -> Vec<Vec<u8>> {
    let extended = |format, value: &[u8]| {
        conversation("understudy", |out| {
            say::parse("s", "SELECT * FROM sample WHERE k >= $1", [23], out)?;
            say::describe(b'S', "s", out)?;
            bind("s", &[value], format, out);
            say::describe(b'P', "", out)?;
            say::execute("", 1, out)?;
            say::flush(out);
            say::execute("", 0, out)?;
            say::close(b'S', "s", out)?;
            say::sync(out);
            Ok(())
        })
    };
    let copying = conversation("understudy", |out| {
        say::query("BEGIN; COPY copied (k) FROM STDIN; COPY copied FROM STDIN", out)?;
        say::CopyData::new(&b"7\n"[..])?.write(out);
        say::copy_done(out);
        say::copy_fail("enough", out)
    });
    let scram = conversation("ann", |out| {
        say::sasl_initial_response("SCRAM-SHA-256", b"n,,n=,r=nonce", out)?;
        say::sasl_response(b"c=biws,r=nonce,p=AAAA", out)
    });
    let (mut cancel, mut options) = (BytesMut::new(), BytesMut::new());
    say::cancel_request(1, 2, &mut cancel);
    say::ssl_request(&mut options);
    let parameters =
        [("user", "understudy"), ("options", "-c search_path=a --TimeZone=+3"), ("_pq_.x", "y")];
    _ = say::startup_message(parameters, &mut options);
    let simple = conversation("understudy", |out| say::query("SELECT 1; SHOW TimeZone", out));
    vec![
        extended(0, b"1"),
        extended(1, &[0, 0, 0, 1]),
        copying,
        scram,
        cancel.to_vec(),
        options.to_vec(),
        simple,
    ]
}

pub fn sql(bytes: &[u8]) {
    if let Some((&script, Ok(sql))) =
        bytes.split_first().map(|(script, sql)| (script, str::from_utf8(sql)))
    {
        attempt(sql, &format!("s{}", usize::from(script) % SCRIPTS.len()), |_| Ok(()));
    }
}

pub fn statements() -> Vec<Vec<u8>> {
    let scripts = (0..).zip(SCRIPTS.iter());
    scripts
        .flat_map(|(number, script)| {
            script.iter().map(move |sql| [&[number], sql.as_bytes()].concat())
        })
        .collect()
}

/// The second byte is the size of the messages into which the data is cut.
pub fn copy(bytes: &[u8]) {
    LazyLock::force(&SAMPLE_MADE);
    let Some((&[variant, size], data)) = bytes.split_first_chunk() else { return };
    let sql = format!(
        "COPY copied FROM STDIN ({})",
        COPY_OPTIONS[usize::from(variant) % COPY_OPTIONS.len()]
    );
    attempt(&sql, "public", |out| {
        for chunk in data.chunks(usize::from(size) + 1) {
            say::CopyData::new(chunk)?.write(out);
        }
        say::copy_done(out);
        Ok(())
    });
}

pub fn copies() -> Vec<Vec<u8>> {
    LazyLock::force(&SAMPLE_MADE);
    let copy_out = |(variant, options)| {
        let data = bodies(
            &run([&*format!("COPY (SELECT * FROM sample ORDER BY k) TO STDOUT ({options})")]),
            b'd',
        )
        .concat();
        assert!(!data.is_empty(), "nothing was copied with {options}");
        [vec![variant, 99], data].concat()
    };
    (0..).zip(COPY_OPTIONS).map(copy_out).collect()
}

static TYPES: LazyLock<Vec<SqlType>> = LazyLock::new(|| {
    let sized = [
        SqlType::Decimal { precision: 38, scale: 4 },
        SqlType::Varchar(Some(5)),
        SqlType::Char(Some(5)),
    ];
    sized.into_iter().chain((0..5_000).filter_map(SqlType::from_oid)).collect()
});

/// A parameter of any type and format. Whatever is accepted must be fit to send back, in both
/// formats.
pub fn value(bytes: &[u8]) {
    let Some((&variant, bytes)) = bytes.split_first() else { return };
    let (formats, context) = ([Format::Text, Format::Binary], Context::default());
    let sql_type = TYPES[usize::from(variant / 2) % TYPES.len()];
    let mut decoder = ColumnDecoder::new(sql_type, formats[usize::from(variant % 2)], context);
    if decoder.push(Some(bytes)).is_ok() {
        let column = decoder.finish();
        let encoders =
            formats.map(|format| ColumnEncoder::new(&column, sql_type, format, context.time_zone));
        encoders.iter().flatten().for_each(|encoder| encoder.write(0, &mut BytesMut::new()));
    }
}

pub fn samples() -> Vec<Vec<u8>> {
    let texts = "t;-12;1.50e-7;Infinity;\\x00ff;a\\\\b;2024-02-29;Jan 8, 1999 BC;12:34:56.789 \
                 PM;P1Y2M3DT4H5.5S;\
        2024-02-29T01:02:03+02:30;1999-01-08 04:05 Europe/London;1 year -2.5 days 00:00:03 \
        ago;{1,NULL,\"2\"};\
        a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11;{\"a\": [1, 2.5e3, null, \"\\u00e9\"]}";
    let mut seeds = Vec::new();
    for (variant, &sql_type) in (0..).step_by(2).zip(TYPES.iter()) {
        for text in texts.split(';').map(str::as_bytes) {
            let (context, mut binary) = (Context::default(), BytesMut::from(&[variant + 1][..]));
            let mut decoder = ColumnDecoder::new(sql_type, Format::Text, context);
            if decoder.push(Some(text)).is_ok()
                && let Ok(encoder) = ColumnEncoder::new(
                    &decoder.finish(),
                    sql_type,
                    Format::Binary,
                    context.time_zone,
                )
            {
                encoder.write(0, &mut binary);
                seeds.extend([[&[variant], text].concat(), binary.to_vec()]);
            }
        }
    }
    seeds
}
