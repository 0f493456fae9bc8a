//! The grammar of `COPY`, old and new. Its data travels only to and from the client: no statement
//! reaches the server's files.

use datafusion::sql::sqlparser::tokenizer::Token;
use understudy_dialect::{Format, Result, SqlError, SqlState};

use super::reader::Reader;
use super::{Command, Parsed, build};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
}

/// Checked, and with the format's defaults filled in.
#[derive(Clone, Debug)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub delimiter: u8,
    pub quote: u8,
    pub escape: u8,
    pub null: String,
    pub header: bool,
    /// Lists of columns, in which `*` is every column.
    pub force_quote: Vec<String>,
    pub force_not_null: Vec<String>,
    pub force_null: Vec<String>,
}

impl CopyFormat {
    pub fn of_values(self) -> Format {
        if self == CopyFormat::Binary { Format::Binary } else { Format::Text }
    }
}

/// An option's name and its arguments.
type Written = (String, Vec<String>);

impl Reader<'_> {
    pub(super) fn copy(&mut self) -> Result<Command> {
        if *self.token() == Token::LParen {
            let source = self.parenthesized(|reader| reader.parsed(Self::data_command))?;
            self.expect("TO")?;
            return Ok(Command::CopyTo { source, options: self.copy_options(false)? });
        }
        let ((table, columns), text) =
            self.with_text(|reader| Ok((reader.name()?, reader.optional_list(Self::identifier)?)))?;
        if self.take("FROM") {
            return Ok(Command::CopyFrom { table, columns, options: self.copy_options(true)? });
        }
        self.expect("TO")?;
        let command = Command::Select {
            query: build::select_from(&table, &columns),
            lock: None,
            never_waits: false,
        };
        let source = Parsed::new(format!("COPY {text}"), command);
        Ok(Command::CopyTo { source, options: self.copy_options(false)? })
    }

    fn copy_options(&mut self, inward: bool) -> Result<CopyOptions> {
        if self.take_any(&["STDIN", "STDOUT"]).is_none() {
            return Err(SqlError::unsupported("COPY with a file or a program on the server")
                .with_hint("Use STDIN or STDOUT, or psql's \\copy."));
        }
        self.take("WITH");
        let mut written = self.optional_list(Self::copy_option)?;
        while !self.is_at_end() {
            self.refuse(&["WHERE"], "COPY")?;
            written.push(self.old_copy_option()?);
        }
        CopyOptions::new(&written, inward)
    }

    fn copy_option(&mut self) -> Result<Written> {
        let name = self.identifier()?;
        let arguments = match self.token() {
            Token::Comma | Token::RParen => Vec::new(),
            Token::LParen => self.columns()?,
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

impl CopyOptions {
    fn new(written: &[Written], inward: bool) -> Result<CopyOptions> {
        let mut options = CopyOptions::defaults(written)?;
        let mut escape = None;
        for (index, (name, arguments)) in written.iter().enumerate() {
            if written[..index].iter().any(|(earlier, _)| earlier == name) {
                return Err(SqlError::syntax("conflicting or redundant options"));
            }
            let text = || {
                arguments
                    .first()
                    .ok_or_else(|| SqlError::syntax(format!("{name} requires a parameter")))
            };
            let byte = || match text()?.as_bytes() {
                &[byte] if byte != b'\n' && byte != b'\r' => Ok(byte),
                _ => Err(SqlError::unsupported(format!("a COPY {name} other than one byte"))),
            };
            let switch = || {
                (arguments.first().map_or(Some(true), |value| crate::variables::boolean(value)))
                    .ok_or_else(|| {
                        SqlError::unsupported(format!("COPY {name} \"{}\"", arguments[0]))
                    })
            };
            let (is_text, is_csv) =
                (options.format != CopyFormat::Binary, options.format == CopyFormat::Csv);
            match name.as_str() {
                "format" => {}
                // Stored rows never need to be frozen later, which is all that this asks.
                "freeze" if inward => drop(switch()?),
                "encoding" if crate::variables::is_utf8(text()?) => {}
                "delimiter" if is_text => options.delimiter = byte()?,
                "null" if is_text => options.null = text()?.clone(),
                "header" if is_text => options.header = switch()?,
                "quote" if is_csv => options.quote = byte()?,
                "escape" if is_csv => escape = Some(byte()?),
                "force_quote" if is_csv && !inward => options.force_quote = arguments.clone(),
                "force_not_null" if is_csv && inward => options.force_not_null = arguments.clone(),
                "force_null" if is_csv && inward => options.force_null = arguments.clone(),
                "freeze" | "encoding" | "delimiter" | "null" | "header" | "quote" | "escape"
                | "force_quote" | "force_not_null" | "force_null" => {
                    return Err(SqlError::unsupported(format!(
                        "this use of the COPY option \"{name}\""
                    )));
                }
                _ => return Err(SqlError::syntax(format!("option \"{name}\" not recognized"))),
            }
        }
        options.escape = escape.unwrap_or(options.quote);
        options.checked()
    }

    fn defaults(written: &[Written]) -> Result<CopyOptions> {
        let format = written
            .iter()
            .find(|(name, _)| name == "format")
            .map(|(_, arguments)| arguments.concat());
        let (format, delimiter, null) = match format.as_deref() {
            None | Some("text") => (CopyFormat::Text, b'\t', "\\N"),
            Some("csv") => (CopyFormat::Csv, b',', ""),
            Some("binary") => (CopyFormat::Binary, b'\t', ""),
            Some(other) => {
                return Err(SqlState::INVALID_PARAMETER_VALUE
                    .error(format!("COPY format \"{other}\" not recognized")));
            }
        };
        Ok(CopyOptions {
            format,
            delimiter,
            quote: b'"',
            escape: b'"',
            null: null.to_owned(),
            header: false,
            force_quote: Vec::new(),
            force_not_null: Vec::new(),
            force_null: Vec::new(),
        })
    }

    /// Refuses choices under which data could be read in two ways.
    fn checked(self) -> Result<CopyOptions> {
        let is_csv = self.format == CopyFormat::Csv;
        let in_escapes = matches!(self.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9');
        let is_special =
            |byte| [self.delimiter, b'\n', b'\r'].contains(&byte) || (is_csv && byte == self.quote);
        let complaint = if is_csv && self.delimiter == self.quote {
            "COPY delimiter and quote must be different".to_owned()
        } else if !is_csv && in_escapes {
            format!("COPY delimiter cannot be \"{}\"", self.delimiter as char)
        } else if self.null.bytes().any(is_special) {
            "COPY null representation cannot hold the delimiter, the quote or a line break"
                .to_owned()
        } else {
            return Ok(self);
        };
        Err(SqlState::INVALID_PARAMETER_VALUE.error(complaint))
    }
}
