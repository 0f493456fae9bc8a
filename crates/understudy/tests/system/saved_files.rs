//! Files as people and their programs save them. Each gives the rows of a clean file, or an error
//! that names the cause, whether the server reads it or psql does.

use std::fs;
use std::process::Command;

use tempfile::TempDir;
use tokio_postgres::Client;

use crate::files::python;
use crate::support::{System, eventually, refusal, rows, succeed, until};

const GOODS: &str = "SELECT sku || '=' || name FROM goods ORDER BY sku";
const CLEAN: [&str; 2] = ["A1=café", "A2=tea"];

struct Shop {
    system: System,
    client: Client,
    folder: TempDir,
}

impl Shop {
    async fn open() -> Shop {
        let folder = TempDir::new().unwrap();
        let allowed = format!("file_locations={}", folder.path().display());
        let system = System::start(&["--workers", "2", "--set", &allowed]);
        let client = system.connect().await;
        rows(&client, "CREATE TABLE goods (sku text, name text NOT NULL)").await;
        Shop { system, client, folder }
    }

    fn save(&self, data: impl AsRef<[u8]>) {
        fs::write(self.folder.path().join("goods"), data).unwrap();
    }

    /// Runs one command of psql, in which `DIR` is the folder. An error is all that psql says.
    fn psql(&self, command: &str) -> Result<(), String> {
        let command = command.replace("DIR", self.folder.path().to_str().unwrap());
        let mut psql = Command::new("psql");
        psql.args([&self.system.url(), "-X", "-v", "VERBOSITY=verbose", "-c", &command]);
        let output = psql.env("PGCLIENTENCODING", "UTF8").output().unwrap();
        let complaint = || String::from_utf8_lossy(&output.stderr).into_owned();
        output.status.success().then_some(()).ok_or_else(complaint)
    }

    fn refuses(&self, command: &str, causes: &[&str]) {
        let complaint = self.psql(command).expect_err(command);
        assert!(causes.iter().all(|cause| complaint.contains(cause)), "{command}: {complaint}");
    }

    /// What `query` gives after the command has filled the emptied table.
    async fn after(&self, command: &str, query: &str) -> Vec<String> {
        rows(&self.client, "DELETE FROM goods").await;
        self.psql(command).unwrap();
        rows(&self.client, query).await
    }

    async fn both_load(&self, data: impl AsRef<[u8]>, options: &str, expected: &[&str]) {
        self.save(&data);
        for copy in ["COPY", "\\copy"] {
            let loaded =
                self.after(&format!("{copy} goods FROM 'DIR/goods' {options}"), GOODS).await;
            assert_eq!(loaded, expected, "{copy} {}", data.as_ref().escape_ascii());
        }
    }

    fn both_refuse(&self, data: impl AsRef<[u8]>, options: &str, causes: &[&str]) {
        self.save(data);
        for copy in ["COPY", "\\copy"] {
            self.refuses(&format!("{copy} goods FROM 'DIR/goods' {options}"), causes);
        }
    }

    /// Runs Python in the folder, with `save(path, **columns)` to write Parquet.
    fn python(&self, program: &str) {
        let start = "import duckdb, pyarrow as pa, pyarrow.parquet as pq
def save(path, **columns): pq.write_table(pa.table(columns), path)";
        succeed(python().current_dir(&self.folder).args(["-c", &format!("{start}\n{program}")]));
    }
}

fn utf16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[tokio::test]
async fn marks_line_ends_and_empty_lines_make_no_difference() {
    let shop = Shop::open().await;
    for (data, options) in [
        ("\u{feff}A1,café\r\nA2,tea\r\n", "CSV"),
        ("\u{feff}A1\tcafé\nA2\ttea\n", ""),
        ("\u{feff}\"sku\",name\nA1,café\nA2,tea", "(FORMAT csv, HEADER match, ENCODING 'WIN1252')"),
        ("sku,name\rA1,\"café\"\rA2,tea\r", "CSV HEADER"),
        ("A1\tcafé\rA2\ttea\r\\.\r", ""),
        ("sku,name\r\r\nA1,café\r\r\nA2,tea\r\r\n", "CSV HEADER"),
        ("\nsku,name\n\nA1,café\r\n\r\nA2,tea\n\n\n", "CSV HEADER"),
    ] {
        shop.both_load(data, options, &CLEAN).await;
    }
    shop.both_refuse("\nA1,a\n\n\nA2,\n", "CSV", &["23502", "line 5"]);
    shop.both_refuse("A1,a\rA2,b\rA3\r", "CSV", &["22P04", "line 3"]);
    shop.both_refuse("A1,a\rA2,b\nA3,c\n", "CSV", &["22P04", "newline found"]);
    shop.both_refuse("A0,a\nA1,b\rA2,c\n", "CSV", &["22P04", "carriage return"]);
    let lenient = "COPY goods FROM 'DIR/goods' (FORMAT csv, ON_ERROR ignore)";
    assert_eq!(shop.after(lenient, GOODS).await, ["A0=a"]);

    // With one column, an empty line is a row.
    shop.save("a\n\nb\n");
    for copy in ["COPY", "\\copy"] {
        let load = format!("{copy} goods (name) FROM 'DIR/goods'");
        assert_eq!(shop.after(&load, "SELECT count(*) FROM goods").await, ["3"]);
    }
    // A value that begins with the mark keeps it through an export.
    for format in ["", "CSV"] {
        let export = format!("COPY (SELECT '\u{feff}A1', 'a') TO 'DIR/goods' {format}");
        shop.psql(&export).unwrap();
        let data = fs::read(shop.folder.path().join("goods")).unwrap();
        shop.both_load(data, format, &["\u{feff}A1=a"]).await;
    }
}

#[tokio::test]
async fn what_is_not_text_is_not_taken_for_a_header() {
    let shop = Shop::open().await;
    let text = "sku,name\r\nA1,café\r\nA2,tea\r\n";
    let from_client = "\\copy goods FROM 'DIR/goods' CSV HEADER";
    shop.save(utf16(&format!("\u{feff}{text}")));
    assert_eq!(shop.after("COPY goods FROM 'DIR/goods' CSV HEADER", GOODS).await, CLEAN);
    shop.refuses(from_client, &["22021", "UTF-16"]);
    shop.both_refuse(utf16(text), "CSV HEADER", &["UTF-16"]);
    shop.both_refuse(b"sku,n\xe4me\nA1,a\n", "CSV HEADER", &["22021", "ENCODING"]);

    shop.python(
        "import gzip, zipfile
open('goods', 'wb').write(gzip.compress(b'sku,name\\nA1,a\\n', mtime=0))
with zipfile.ZipFile('zipped', 'w') as archive: archive.writestr('a', 'sku,name')
save('columns', sku=['A1'], name=['a'])",
    );
    shop.refuses(from_client, &["22021", "gzip"]);
    for (file, cause) in [("zipped", "zip archive"), ("columns", "FORMAT parquet")] {
        let data = fs::read(shop.folder.path().join(file)).unwrap();
        shop.both_refuse(data, "CSV HEADER", &["22021", cause]);
    }
}

#[tokio::test]
async fn stray_quotes_swallow_nothing() {
    let shop = Shop::open().await;
    for data in [
        "A0,a\nA1,pizza 12\" thin\nA2,milk\nA3,pizza 14\" deep\n",
        "A0,a\nA1,pizza 12\"\nA2,milk\nA3,pizza 14\"\n",
        "A0,a\nA1,\"best milk\nA2,tea\nA3,pizza 14\" deep\n",
        "A0,a\nA1,\"pizza 12\" thin\"\nA2,\"pizza 14\" deep\"\n",
        "A0,a\rA1,pizza 12\" thin\rA2,milk\rA3,pizza 14\" deep\r",
        "A0,a\nA1,pizza 12\" thin\nA2,milk\n",
    ] {
        shop.both_refuse(data, "CSV", &["22P04", "stray quote", "line 2"]);
        let lenient = "COPY goods FROM 'DIR/goods' (FORMAT csv, ON_ERROR ignore)";
        shop.refuses(lenient, &["stray quote"]);
    }
    let data = "A1,tray 12\" x 14\"\nA2, \"two\nlines\" \nA3,\"12\"\" pie\"\n";
    shop.both_load(data, "CSV", &["A1=tray 12\" x 14\"", "A2= two\nlines ", "A3=12\" pie"]).await;
    shop.both_load("A1,12\" pie\n", "CSV QUOTE '`'", &["A1=12\" pie"]).await;
}

#[tokio::test]
async fn a_header_guards_against_swapped_columns() {
    let shop = Shop::open().await;
    let (swapped, matching) = ("Name,SKU\ncafé,A1\ntea,A2\n", "(FORMAT csv, HEADER match)");
    shop.both_refuse(swapped, "CSV HEADER", &["22P04", "has \"Name\" where"]);
    for copy in ["COPY", "\\copy"] {
        let listed = format!("{copy} goods (name, sku) FROM 'DIR/goods' CSV HEADER");
        assert_eq!(shop.after(&listed, GOODS).await, CLEAN);
    }
    for header in ["Item,Description", "name,name", "name,title"] {
        shop.both_load(format!("{header}\nA1,café\nA2,tea\n"), "CSV HEADER", &CLEAN).await;
    }
    for title in ["Goods,\n\nMarch,\n", "sep=,\n"] {
        let data = format!("{title}SKU,Name\nA1,a\n");
        shop.both_refuse(data, "CSV HEADER", &["22P04", "not on the first line"]);
    }
    shop.both_refuse("sku;name\nA1;1,5 l\n", "CSV HEADER", &["22P04", "';'", "DELIMITER"]);
    shop.both_load("sku,name\n", matching, &[]).await;
    shop.both_refuse("sku,Name\nA1,a\n", matching, &["22P04", "mismatch in header line field 2"]);
    shop.both_refuse("sku,name,x\nA1,a\n", matching, &["22P04", "got 3, expected 2"]);
    shop.refuses(&format!("COPY goods TO STDOUT {matching}"), &["0A000"]);
}

#[tokio::test]
async fn other_encodings_are_read_and_written() {
    let shop = Shop::open().await;
    let data = b"sku,name\nA1,caf\xe9 \x80\n";
    for (encoding, expected) in [("LATIN1", "A1=café \u{80}"), ("windows-1252", "A1=café €")] {
        let options = format!("CSV HEADER ENCODING '{encoding}'");
        shop.both_load(data, &options, &[expected]).await;
        for copy in ["COPY", "\\copy"] {
            shop.save("");
            shop.psql(&format!("{copy} goods TO 'DIR/goods' {options}")).unwrap();
            assert_eq!(fs::read(shop.folder.path().join("goods")).unwrap(), data);
        }
    }
    shop.refuses("COPY goods TO STDOUT ENCODING 'LATIN1'", &["22P05", "€", "LATIN1"]);
    shop.both_refuse(data, "CSV HEADER", &["22021", "ENCODING"]);
    shop.both_refuse(data, "CSV ENCODING 'EUC_TW'", &["0A000", "EUC_TW"]);

    // Several readers share this file, which nearly triples when it is decoded.
    shop.save([b"A,", &[0x80; 997][..], b"\r"].concat().repeat(9_000));
    let load = "COPY goods FROM 'DIR/goods' CSV ENCODING 'WIN1252'";
    let whole = "SELECT count(*), bool_and(name = repeat('€', 997)) FROM goods";
    assert_eq!(shop.after(load, whole).await, ["9000 t"]);
}

#[tokio::test]
async fn parquet_columns_are_found_by_name_or_not_at_all() {
    let shop = Shop::open().await;
    shop.python(
        "names, skus = ['café', 'tea'], ['A1', 'A2']
save('sheet.parquet', **{'Description': names, 'Item No': skus})
save('cyrillic.parquet', ЦЕНА=[3], КОД=[1001])
save('twice.parquet', Sku=skus, SKU=names, name=names)
save('pandas.PARQUET', sku=skus, name=names, __index_level_0__=[0, 2])
table = pa.table({'Store': [1, 2, None], 'shelf': ['a/b é', '=', 'c'], 'sku': [5, 6, 7]})
pq.write_to_dataset(table, 'parts', partition_cols=['Store', 'shelf'])",
    );
    shop.refuses("COPY goods FROM 'DIR/sheet.parquet'", &["22P04", "\"Item No\"", "List"]);
    shop.refuses("COPY goods (sku, name) FROM 'DIR/twice.parquet'", &["42702"]);
    for load in ["(name, sku) FROM 'DIR/sheet.parquet'", "FROM 'DIR/pandas.PARQUET'"] {
        assert_eq!(shop.after(&format!("COPY goods {load}"), GOODS).await, CLEAN);
    }
    let load = "CREATE TABLE цены (код int, цена int); COPY цены FROM 'DIR/cyrillic.parquet'";
    assert_eq!(shop.after(load, "TABLE цены").await, ["1001 3"]);
    let load = "CREATE TABLE stock (store int, sku int, shelf text);
        COPY stock FROM 'DIR/parts/' (FORMAT parquet)";
    let stock = shop.after(load, "SELECT * FROM stock ORDER BY sku").await;
    assert_eq!(stock, ["1 5 a/b é", "2 6 =", "NULL 7 c"]);
    let load = "TRUNCATE stock; COPY stock (store) FROM 'DIR/parts/' (FORMAT parquet)";
    assert_eq!(shop.after(load, "SELECT store FROM stock ORDER BY 1").await, ["1", "2", "NULL"]);
    shop.refuses("COPY stock FROM 'DIR/parts/'", &["FORMAT parquet"]);
}

#[tokio::test]
async fn the_habits_of_other_writers_of_parquet_are_understood() {
    let shop = Shop::open().await;
    // The last lines give the first column the offset of zero, in Thrift's compact form.
    shop.python(
        r#"save('span.parquet', span=pa.array([1_000_000_100, -1_999], pa.duration('ns')))
duckdb.sql("""COPY (SELECT '-infinity'::date AS day, '-infinity'::timestamp AS moment,
    ['-infinity'::timestamptz, 'infinity'] AS moments) TO 'endless.parquet'""")
table = pa.table({'sku': [7, 8, 9]})
pq.write_table(table, 'zero.parquet', use_dictionary=False, write_statistics=False)
data = open('zero.parquet', 'rb').read()
start = len(data) - 8 - int.from_bytes(data[-8:-4], 'little')
footer = data[start:-8].replace(b'\x26\x08\x49', b'\x26\x08\x26\x00\x29', 1)
ending = len(footer).to_bytes(4, 'little') + b'PAR1'
open('zero.parquet', 'wb').write(data[:start] + footer + ending)
assert pq.read_metadata('zero.parquet').row_group(0).column(0).dictionary_page_offset == 0"#,
    );
    for (table, columns, expected) in [
        ("span", "span interval", &["-00:00:00.000001", "00:00:01"][..]),
        ("zero", "sku int", &["7", "8", "9"]),
        (
            "endless",
            "day date, moment timestamp, moments timestamptz[]",
            &["-infinity -infinity {-infinity,infinity}"],
        ),
    ] {
        let load =
            format!("CREATE TABLE {table} ({columns}); COPY {table} FROM 'DIR/{table}.parquet'");
        assert_eq!(shop.after(&load, &format!("SELECT * FROM {table} ORDER BY 1")).await, expected);
    }
    shop.psql("COPY endless TO 'DIR/back.parquet'").unwrap();
    shop.python(
        r#"read = "SELECT day::text, moment::text, moments[1]::text FROM 'back.parquet'"
assert duckdb.sql(read).fetchall() == [('-infinity',) * 3]"#,
    );
}

#[tokio::test]
async fn of_exports_that_overlap_in_one_folder_only_the_first_to_end_succeeds() {
    let shop = Shop::open().await;
    let (slow, out) = (shop.system.connect().await, shop.folder.path().join("out"));
    rows(&shop.client, "INSERT INTO goods VALUES ('A1', 'café'), ('A2', 'tea')").await;
    rows(&shop.client, "BEGIN; UPDATE goods SET name = name").await;
    let export = |query| format!("COPY ({query}) TO '{}/'", out.display());
    let waiting = export("UPDATE goods SET name = name RETURNING *");
    let overtake = async {
        let waits = "SELECT count(*) > 0 FROM understudy.lock_waits";
        until(&shop.system.connect().await, waits, &["t"]).await;
        rows(&shop.client, &format!("{}; ROLLBACK", export("TABLE goods"))).await;
    };
    let (refused, ()) = tokio::join!(refusal(&slow, &waiting), overtake);
    assert_eq!(refused.0, "58P02");
    assert_eq!(shop.after("COPY goods FROM 'DIR/out/'", GOODS).await, CLEAN);
    let is_part = |entry: std::io::Result<fs::DirEntry>| {
        entry.unwrap().file_name().to_str().unwrap().starts_with("part-")
    };
    eventually("the loser has left nothing", || fs::read_dir(&out).unwrap().all(is_part));
}

#[tokio::test]
async fn text_that_could_be_misread_is_refused() {
    let shop = Shop::open().await;
    shop.both_refuse("A1,Flat 2\rYork,UK\r\nA2,Leeds\r\n", "CSV", &["22P04", "newline found"]);
    for title in ["Goods,\n".to_owned(), "# a note,\n".repeat(20)] {
        let data = format!("{title}name,sku\ncafé,A1\n");
        shop.both_refuse(data, "CSV HEADER", &["22P04", "not on the first line"]);
    }
    shop.both_refuse("\nA1,café\nA2,tea\n", "CSV HEADER", &["22P04", "first line is empty"]);
    for value in [r#""say \"hi\" now""#, r#""say "hi" now""#, r#""Big" pizza"#] {
        shop.both_refuse(format!("A1,café\nA9,{value}\nA2,tea\n"), "CSV", &["closing quote"]);
        let lenient = "COPY goods FROM 'DIR/goods' (FORMAT csv, ON_ERROR ignore)";
        assert_eq!(shop.after(lenient, GOODS).await, CLEAN);
    }
    shop.python("import tarfile\nwith tarfile.open('a.tgz', 'w:gz') as tar: tar.add('goods')");
    shop.refuses("COPY goods FROM 'DIR/a.tgz' (FORMAT csv, ON_ERROR ignore)", &["tar archive"]);

    // The division makes psql fail, and so show all that it was told.
    shop.save("name,code\ncafé,A1\n");
    let warning = ["WARNING", "has \"name\" where the table has column \"sku\""];
    shop.refuses("COPY goods FROM 'DIR/goods' CSV HEADER; SELECT 1 / 0", &warning);
}

#[tokio::test]
async fn a_byte_or_a_value_that_cannot_be_stored_spoils_only_its_row() {
    let shop = Shop::open().await;
    let options = "FORMAT csv, ENCODING 'WIN1252'";
    let data = b"A1,caf\xe9\nA9,M\x81ller\nA2,tea\n";
    shop.both_refuse(data, &format!("({options})"), &["22021", "WIN1252", "line 2"]);
    let lenient = format!("FROM 'DIR/goods' ({options}, ON_ERROR ignore)");
    assert_eq!(shop.after(&format!("COPY goods {lenient}"), GOODS).await, CLEAN);
    shop.save([utf16("\u{feff}A1,café\nA9,"), vec![0x3d, 0xd8], utf16("\nA2,tea\n")].concat());
    assert_eq!(shop.after(&format!("COPY goods {lenient}"), GOODS).await, CLEAN);

    // This is how pzstd begins a file.
    shop.python(
        r"frame = pa.compress(b'NaN\n2.5\n', 'zstd', asbytes=True)
open('goods', 'wb').write(b'\x50\x2a\x4d\x18\4\0\0\0' + len(frame).to_bytes(4, 'little') + frame)",
    );
    let load = format!("CREATE TABLE price (amount numeric(4, 2)); COPY price {lenient}");
    assert_eq!(shop.after(&load, "TABLE price").await, ["2.50"]);
}

#[tokio::test]
async fn an_export_that_begins_like_another_kind_of_file_loads_back() {
    let shop = Shop::open().await;
    for first in ["ï»¿A", "ÿþA", "BZh91AY&SY"] {
        for options in ["ENCODING 'LATIN1'", "CSV ENCODING 'LATIN1'"] {
            shop.psql(&format!("COPY (SELECT '{first}', 'Ã©') TO 'DIR/goods' {options}")).unwrap();
            let data = fs::read(shop.folder.path().join("goods")).unwrap();
            shop.both_load(data, options, &[&format!("{first}=Ã©")]).await;
        }
    }
}

#[tokio::test]
async fn what_a_parquet_footer_says_of_its_values_is_heeded() {
    let shop = Shop::open().await;
    shop.python(
        r#"import json, os, pandas
def spark(name, values, **notes):
    table = pa.table({'v': values})
    with pq.ParquetWriter(name, table.schema, store_schema=False,
                          use_deprecated_int96_timestamps=True) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({'org.apache.spark.' + it: notes[it] for it in notes})
first_moment = pa.array([-719164 * 86400], pa.timestamp('s', 'UTC'))
spark('legacy', pa.array([-719164, 0], pa.date32()), version='3.5.3', legacyDateTime='')
spark('old', pa.array([[-719164]], pa.list_(pa.date32())), version='2.4.8')
spark('corrected', pa.array([-719162], pa.date32()), version='3.5.3')
spark('int96', first_moment, version='3.5.3', legacyINT96='', timeZone='UTC')
spark('zoned', first_moment, version='3.5.3', legacyINT96='', timeZone='Europe/Paris')
for name, values in ('day', pa.array([93_600_000_000])), ('year', pa.array([14], pa.int32())):
    schema = json.dumps({'fields': [{'name': 'v', 'type': 'interval ' + name}]})
    spark(name, values, **{'sql.parquet.row.metadata': schema})
pandas.DataFrame({'v': pandas.period_range('2024-01', periods=1, freq='M')}).to_parquet('period')
save('nanos', v=pa.array([-1, 2**63 - 1], pa.timestamp('ns')))
duckdb.sql("COPY (SELECT 'infinity'::timestamp_ns AS v) TO 'endless' (FORMAT parquet)")
for folder, writer in ('nulls', b'DuckDB version v1.4.5'), ('texts', b'DuckDB version v1.5.0'):
    os.makedirs(folder + '/v=NULL')
    own = pq.read_metadata('nanos').created_by.encode()
    save('part', w=[1])
    data = open('part', 'rb').read().replace(own, writer.ljust(len(own)))
    open(folder + '/v=NULL/part', 'wb').write(data)"#,
    );
    let load = |file: &str, sql_type: &str| {
        format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (v {sql_type});
             COPY t (v) FROM 'DIR/{file}' (FORMAT parquet)"
        )
    };
    for (file, sql_type, expected) in [
        ("legacy", "date", &["0001-01-01", "1970-01-01"][..]),
        ("old", "date[]", &["{0001-01-01}"]),
        ("corrected", "date", &["0001-01-01"]),
        ("int96", "timestamptz", &["0001-01-01 00:00:00+00"]),
        ("day", "interval", &["26:00:00"]),
        ("year", "text", &["1 year 2 mons"]),
        ("nanos", "date", &["1969-12-31", "2262-04-11"]),
        ("endless", "timestamp", &["infinity"]),
        ("nulls", "text", &["none"]),
        ("texts", "text", &["NULL"]),
    ] {
        let values = "SELECT coalesce(v::text, 'none') FROM t ORDER BY v";
        assert_eq!(shop.after(&load(file, sql_type), values).await, expected, "{file}");
    }
    shop.refuses(&load("zoned", "timestamptz"), &["legacy calendar", "line 1"]);
    shop.refuses(&load("period", "text"), &["0A000", "period of pandas"]);
}
