//! The grammar of `COPY`, old and new.

use sqlparser::tokenizer::Token;
use understudy_files::text::{CopyFormat, CopyOptions, Encoding, Header};
use understudy_files::{Compression, FileFormat};
use understudy_parser::parse_name;
use understudy_values::{Result, SqlError, SqlState};

use super::reader::Reader;
use super::{Command, Name, Parsed, build};

/// The rows for a table of rejects are gathered at the gateway, so their number is bounded.
const MAX_KEPT_REJECTS: u64 = 100_000;
const DEFAULT_KEPT_REJECTS: u64 = 1000;

#[derive(Debug)]
pub struct Load {
    pub table: Name,
    pub columns: Vec<String>,
    pub path: String,
    pub format: FileFormat,
    pub rejects: Rejects,
    /// The user's word that the files are of no table in a lake.
    pub has_plain_files: bool,
}

/// What becomes of a load's bad rows.
#[derive(Debug)]
pub struct Rejects {
    /// How many may be left out. One more fails the load.
    pub limit: u64,
    pub table: Option<Name>,
}

#[derive(Debug)]
pub struct Export {
    pub source: Parsed,
    pub path: String,
    pub format: FileFormat,
    pub compression: Compression,
}

/// The options of a `COPY` from or to the client.
#[derive(Debug)]
pub struct StreamOptions {
    options: CopyOptions,
    has_encoding: bool,
}

impl StreamOptions {
    fn of(written: &[Written], is_load: bool) -> Result<StreamOptions> {
        let has_encoding = written.iter().any(|(name, _)| name == "encoding");
        Ok(StreamOptions { options: options(written, is_load)?, has_encoding })
    }

    /// The rows are in the client's encoding, unless the statement names another.
    pub fn for_client(&self, encoding: Encoding) -> Result<CopyOptions> {
        if self.options.format == CopyFormat::Binary && encoding != Encoding::Utf8 {
            return Err(SqlError::unsupported("a binary COPY with a client_encoding but UTF8"));
        }
        let encoding = if self.has_encoding { self.options.encoding } else { encoding };
        Ok(CopyOptions { encoding, ..self.options.clone() })
    }
}

/// An option's name and its arguments.
type Written = (String, Vec<String>);

impl Reader<'_> {
    pub(super) fn copy(&mut self) -> Result<Command> {
        if *self.token() == Token::LParen {
            let source = self.parenthesized(|reader| reader.parsed(Self::data_command))?;
            self.expect("TO")?;
            return self.copy_to(source);
        }
        let ((table, columns), text) =
            self.with_text(|reader| Ok((reader.name()?, reader.optional_list(Self::identifier)?)))?;
        if self.take("FROM") {
            return self.copy_from(table, columns);
        }
        self.expect("TO")?;
        let command = Command::Select {
            query: build::select_from(&table, &columns),
            lock: None,
            never_waits: false,
        };
        self.copy_to(Parsed::new(format!("COPY {text}"), command))
    }

    fn copy_from(&mut self, table: Name, columns: Vec<String>) -> Result<Command> {
        let (path, mut written) = (self.copy_path()?, self.copy_options()?);
        let Some(path) = path else {
            return Ok(Command::CopyFrom {
                table,
                columns,
                options: StreamOptions::of(&written, true)?,
            });
        };
        let plain_files = written.extract_if(.., |(name, _)| name == "plain_files").next();
        let has_plain_files = plain_files.map_or(Ok(false), |(name, it)| switch(&name, &it))?;
        let (rejects, format) = (rejects(&mut written)?, file_format(written, &path, true)?);
        Ok(Command::Load(Box::new(Load { table, columns, path, format, rejects, has_plain_files })))
    }

    fn copy_to(&mut self, source: Parsed) -> Result<Command> {
        let (path, mut written) = (self.copy_path()?, self.copy_options()?);
        let Some(path) = path else {
            return Ok(Command::CopyTo { source, options: StreamOptions::of(&written, false)? });
        };
        let named = take_option(&mut written, "compression")?;
        let format = file_format(written, &path, false)?;
        let is_parquet = matches!(format, FileFormat::Parquet);
        let compression = match named.map(|name| name.to_lowercase()).as_deref() {
            None if is_parquet => Compression::Zstd,
            None if path.ends_with(".gz") => Compression::Gzip,
            None if path.ends_with(".zst") => Compression::Zstd,
            None | Some("none") => Compression::None,
            Some("gzip") => Compression::Gzip,
            Some("zstd") => Compression::Zstd,
            Some("snappy") if is_parquet => Compression::Snappy,
            Some(other) => return Err(unrecognized("compression", other)),
        };
        Ok(Command::Export(Box::new(Export { source, path, format, compression })))
    }

    /// `None` for the client.
    fn copy_path(&mut self) -> Result<Option<String>> {
        self.refuse(&["PROGRAM"], "COPY")?;
        match self.token() {
            Token::Word(_) => {
                self.take_any(&["STDIN", "STDOUT"]).map(|_| None).ok_or_else(|| self.unexpected())
            }
            _ => self.value().map(Some),
        }
    }

    fn copy_options(&mut self) -> Result<Vec<Written>> {
        self.take("WITH");
        let mut written = self.optional_list(Self::copy_option)?;
        while !self.is_at_end() {
            self.refuse(&["WHERE"], "COPY")?;
            written.push(self.old_copy_option()?);
        }
        let repeats = |(index, (name, _)): (usize, &Written)| {
            written[..index].iter().any(|(earlier, _)| earlier == name)
        };
        match written.iter().enumerate().any(repeats) {
            true => Err(SqlError::syntax("conflicting or redundant options")),
            false => Ok(written),
        }
    }

    fn copy_option(&mut self) -> Result<Written> {
        let name = self.identifier()?;
        let arguments = match self.token() {
            Token::Comma | Token::RParen => Vec::new(),
            Token::LParen => self.columns()?,
            Token::Word(_) if name == "reject_table" => self.name()?,
            _ if name == "reject_table" => parse_name(&self.value()?)?,
            _ => vec![self.star_or(Self::value)?],
        };
        Ok((name, arguments))
    }

    fn old_copy_option(&mut self) -> Result<Written> {
        let lower = |phrase: &str| phrase.to_lowercase().replace(' ', "_");
        if let Some(format) = self.take_any(&["BINARY", "CSV"]) {
            Ok(("format".to_owned(), vec![lower(format)]))
        } else if let Some(name) = self.take_any(&["HEADER", "FREEZE"]) {
            Ok((lower(name), Vec::new()))
        } else if let Some(name) =
            self.take_any(&["DELIMITER", "NULL", "QUOTE", "ESCAPE", "ENCODING"])
        {
            self.take("AS");
            Ok((lower(name), vec![self.value()?]))
        } else if let Some(name) = self.take_any(&["FORCE QUOTE", "FORCE NOT NULL", "FORCE NULL"]) {
            Ok((lower(name), self.list(|reader| reader.star_or(Self::identifier))?))
        } else {
            Err(self.unexpected())
        }
    }

    fn star_or(&mut self, otherwise: fn(&mut Self) -> Result<String>) -> Result<String> {
        if self.take_token(Token::Mul) { Ok("*".to_owned()) } else { otherwise(self) }
    }
}

/// Removes an option that has one argument, and gives that.
fn take_option(written: &mut Vec<Written>, wanted: &str) -> Result<Option<String>> {
    let taken = written.extract_if(.., |(name, _)| name == wanted).next();
    let only = |(_, arguments): Written| match <[String; 1]>::try_from(arguments) {
        Ok([argument]) => Ok(argument),
        Err(_) => Err(SqlError::syntax(format!("{wanted} requires a parameter"))),
    };
    taken.map(only).transpose()
}

fn switch(name: &str, arguments: &[String]) -> Result<bool> {
    (arguments.first().map_or(Some(true), |value| crate::variables::boolean(value)))
        .ok_or_else(|| SqlError::unsupported(format!("COPY {name} \"{}\"", arguments[0])))
}

fn unrecognized(option: &str, value: &str) -> SqlError {
    SqlError::invalid_parameter(format!("COPY {option} \"{value}\" not recognized"))
}

/// `ON_ERROR` and `REJECT_LIMIT` are PostgreSQL 18's. Asking for a limit or a table is enough.
fn rejects(written: &mut Vec<Written>) -> Result<Rejects> {
    let table = written.extract_if(.., |(name, _)| name == "reject_table").next();
    let table = table.map(|(_, name)| name);
    let most = if table.is_some() { MAX_KEPT_REJECTS } else { u64::MAX };
    let in_range = |text: String| {
        text.parse().ok().filter(|limit| (1..=most).contains(limit)).ok_or_else(|| {
            SqlError::invalid_parameter(format!("REJECT_LIMIT must be between 1 and {most}"))
        })
    };
    let limit = take_option(written, "reject_limit")?.map(in_range).transpose()?;
    let limit = limit.or(table.as_ref().map(|_| DEFAULT_KEPT_REJECTS));
    let limit = match (take_option(written, "on_error")?.as_deref(), limit) {
        (None | Some("stop"), None) => 0,
        (Some("ignore"), None) => u64::MAX,
        (None | Some("ignore"), Some(limit)) => limit,
        (Some("stop"), Some(_)) => {
            return Err(SqlError::invalid_parameter("COPY with ON_ERROR stop rejects no rows"));
        }
        (Some(other), _) => return Err(unrecognized("ON_ERROR", other)),
    };
    match table.as_ref().is_some_and(Vec::is_empty) {
        true => Err(SqlError::syntax("reject_table requires a parameter")),
        false => Ok(Rejects { limit, table }),
    }
}

fn file_format(mut written: Vec<Written>, path: &str, inward: bool) -> Result<FileFormat> {
    let is_parquet = match written.iter().find(|(name, _)| name == "format") {
        Some((_, format)) => format.concat().eq_ignore_ascii_case("parquet"),
        None => path.to_ascii_lowercase().ends_with(".parquet"),
    };
    if !is_parquet {
        return options(&written, inward).map(FileFormat::Text);
    }
    take_option(&mut written, "format")?;
    written.first().map_or(Ok(FileFormat::Parquet), |(name, _)| {
        Err(SqlError::unsupported(format!("the COPY option \"{name}\" with Parquet")))
    })
}

fn options(written: &[Written], inward: bool) -> Result<CopyOptions> {
    let mut options = defaults(written)?;
    let mut escape = None;
    for (name, arguments) in written {
        let text = || {
            arguments
                .first()
                .ok_or_else(|| SqlError::syntax(format!("{name} requires a parameter")))
        };
        let byte = || match text()?.as_bytes() {
            &[byte] if byte != b'\n' && byte != b'\r' => Ok(byte),
            _ => Err(SqlError::unsupported(format!("a COPY {name} other than one byte"))),
        };
        let switch = || switch(name, arguments);
        let (is_text, is_csv) =
            (options.format != CopyFormat::Binary, options.format == CopyFormat::Csv);
        match name.as_str() {
            "format" => {}
            // Stored rows never need to be frozen later, which is all that this asks.
            "freeze" if inward => drop(switch()?),
            "encoding" if is_text => options.encoding = Encoding::named(text()?)?,
            "encoding" if Encoding::named(text()?)? == Encoding::Utf8 => {}
            "delimiter" if is_text => options.delimiter = byte()?,
            "null" if is_text => options.null = text()?.clone(),
            "header" if is_text && inward && arguments.concat().eq_ignore_ascii_case("match") => {
                options.header = Header::Matching
            }
            "header" if is_text => {
                options.header = if switch()? { Header::Present } else { Header::Absent }
            }
            "quote" if is_csv => options.quote = byte()?,
            "escape" if is_csv => escape = Some(byte()?),
            "force_quote" if is_csv && !inward => options.force_quote = arguments.clone(),
            "force_not_null" if is_csv && inward => options.force_not_null = arguments.clone(),
            "force_null" if is_csv && inward => options.force_null = arguments.clone(),
            "freeze" | "encoding" | "delimiter" | "null" | "header" | "quote" | "escape"
            | "force_quote" | "force_not_null" | "force_null" | "compression" | "on_error"
            | "reject_limit" | "reject_table" | "plain_files" => {
                return Err(SqlError::unsupported(format!(
                    "this use of the COPY option \"{name}\""
                )));
            }
            _ => return Err(SqlError::syntax(format!("option \"{name}\" not recognized"))),
        }
    }
    options.escape = escape.unwrap_or(options.quote);
    checked(options)
}

fn defaults(written: &[Written]) -> Result<CopyOptions> {
    let format =
        written.iter().find(|(name, _)| name == "format").map(|(_, arguments)| arguments.concat());
    Ok(CopyOptions::of(match format.as_deref() {
        None | Some("text") => CopyFormat::Text,
        Some("csv") => CopyFormat::Csv,
        Some("binary") => CopyFormat::Binary,
        Some("parquet") => return Err(SqlError::unsupported("Parquet from or to the client")),
        Some(other) => return Err(unrecognized("format", other)),
    }))
}

/// Refuses choices under which data could be read in two ways.
fn checked(options: CopyOptions) -> Result<CopyOptions> {
    let is_csv = options.format == CopyFormat::Csv;
    let in_escapes = matches!(options.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9');
    let is_special = |byte| {
        [options.delimiter, b'\n', b'\r'].contains(&byte) || (is_csv && byte == options.quote)
    };
    let complaint = if is_csv && options.delimiter == options.quote {
        "COPY delimiter and quote must be different".to_owned()
    } else if !is_csv && in_escapes {
        format!("COPY delimiter cannot be \"{}\"", options.delimiter as char)
    } else if options.null.bytes().any(is_special) {
        "COPY null representation cannot hold the delimiter, the quote or a line break".to_owned()
    } else {
        return Ok(options);
    };
    Err(SqlState::INVALID_PARAMETER_VALUE.error(complaint))
}
