//! The templates of numbers, with the signs and separators of the locale `C`.

use understudy_values::numeric::Rounding;
use understudy_values::{Numeric, Result, SqlError};

use super::{check_length, in_case, ordinal, refused, roman, take, take_text};

const PATTERNS: [&str; 20] = [
    ",", ".", "0", "9", "B", "C", "D", "EEEE", "FM", "G", "L", "MI", "PL", "PR", "RN", "SG", "SP",
    "S", "TH", "V",
];
const ROMAN_WIDTH: usize = 15;
const MAX_PLACES: usize = 1000;

pub enum Number {
    Exact(Numeric),
    /// With the number of digits that its type can be trusted for.
    Float(f64, u32),
}

#[derive(Clone, Copy)]
enum Piece<'t> {
    /// Its name, and how it was written.
    Pattern(&'static str, &'t str),
    Text(char),
}

#[derive(Default)]
struct Template<'t> {
    pieces: Vec<Piece<'t>>,
    /// The places before and after the point, and after a `V`.
    whole: usize,
    decimals: usize,
    shifted: usize,
    /// The place of the first `0` before the point, from which on zeros are written.
    first_zero: Option<usize>,
    /// How many places there are up to the last `0`.
    zeros_end: usize,
    /// How many whole places come before an `S`, which is all of them if it follows the point.
    anchored_sign: Option<usize>,
    seen: Vec<&'static str>,
}

impl<'t> Template<'t> {
    fn parse(mut rest: &'t str) -> Result<Template<'t>> {
        let mut template = Template::default();
        check_length(rest)?;
        while !rest.is_empty() {
            match PATTERNS.into_iter().find_map(|name| Some((name, take(&mut rest, name)?))) {
                Some((name, written)) => template.add(name, written)?,
                None => take_text(&mut rest, |character, _| {
                    template.pieces.push(Piece::Text(character))
                }),
            }
        }
        match template.whole + template.decimals + template.shifted <= MAX_PLACES {
            true => Ok(template),
            false => {
                Err(SqlError::unsupported(format!("a template of more than {MAX_PLACES} digits")))
            }
        }
    }

    fn has(&self, names: &[&str]) -> bool {
        self.seen.iter().any(|seen| names.contains(seen))
    }

    fn add(&mut self, name: &'static str, written: &'t str) -> Result<()> {
        let name = match name {
            "D" => ".",
            "G" => ",",
            other => other,
        };
        let rivals: &[&str] = match name {
            "9" | "0" => &["PR"],
            "." => &[".", "V"],
            "V" => &["."],
            "S" => &["S", "MI", "PL", "SG", "PR"],
            "PR" => &["S", "MI", "PL", "SG"],
            "MI" | "PL" | "SG" => &["S"],
            "EEEE" => &["FM", "S", "MI", "PL", "SG", "PR", "RN", "V"],
            "RN" => &["RN"],
            _ => &[],
        };
        if let Some(rival) = self.seen.iter().find(|seen| rivals.contains(seen) || **seen == "EEEE")
        {
            return Err(SqlError::syntax(format!(
                "cannot use \"{written}\" after \"{rival}\" in a template"
            )));
        }
        let follows_point = self.has(&["."]);
        match name {
            "9" if self.has(&["V"]) => self.shifted += 1,
            "9" | "0" if follows_point => self.decimals += 1,
            "9" => self.whole += 1,
            "0" => {
                self.first_zero.get_or_insert(self.whole);
                self.whole += 1;
            }
            "S" => self.anchored_sign = Some(self.whole),
            _ => {}
        }
        if name == "0" {
            self.zeros_end = self.whole + self.decimals;
        }
        if !self.has(&[name]) {
            self.seen.push(name);
        }
        self.pieces.push(Piece::Pattern(name, written));
        Ok(())
    }

    /// Whether an `S` comes before the point and after no more than `places - 1` digits.
    fn has_leading_sign(&self, places: usize) -> bool {
        let at = |wanted| self.seen.iter().position(|&seen| seen == wanted).unwrap_or(usize::MAX);
        self.anchored_sign.is_some_and(|before| before != places) && at("S") < at(".")
    }
}

fn power_of_ten(exponent: i64) -> Result<Numeric> {
    Numeric::parse(&format!("1e{exponent}"))
}

fn scientific(value: &Number, Template { whole, decimals, .. }: &Template) -> Result<String> {
    let (digits, exponent) = match value {
        Number::Float(value, _) if value.is_finite() => {
            let text = format!("{value:.decimals$e}");
            let (digits, exponent) = text.split_once('e').expect("it has an exponent");
            (digits.to_owned(), exponent.parse().expect("which is a number"))
        }
        Number::Exact(value) if value.is_finite() => {
            let text = value.clone().abs().to_string();
            let point = text.find('.').unwrap_or(text.len()) as i64;
            let first = text.find(|digit| matches!(digit, '1'..='9')).map(|at| at as i64);
            let exponent = first.map_or(0, |first| point - first - i64::from(first < point));
            let digits = value.divide_to(
                &power_of_ten(exponent)?,
                *decimals as u32,
                Rounding::HalfAwayFromZero,
            )?;
            (digits.to_string(), exponent)
        }
        _ => return Ok(format!(" {}.{}", "#".repeat(*whole), "#".repeat(decimals + 4))),
    };
    Ok(format!("{}{digits}e{exponent:+03}", if digits.starts_with('-') { "" } else { " " }))
}

/// The value's text with its sign. A float is given no more decimals than it can be trusted for.
fn positional(value: Number, template: &mut Template) -> Result<String> {
    Ok(match value {
        Number::Exact(value) => value
            .times(&power_of_ten(template.shifted as i64)?)?
            .round(template.decimals as i32)
            .to_string(),
        Number::Float(value, trusted) => {
            let factor = 10_f64.powi(template.shifted as i32);
            // A `real` is shifted in its own precision, which decides how a half is rounded.
            let value = match trusted {
                f32::DIGITS => f64::from(value as f32 * factor as f32),
                _ => value * factor,
            };
            let written = |value: f64, decimals: usize| {
                format!("{value:.decimals$}").replace("inf", "Infinity")
            };
            template.decimals = template
                .decimals
                .min((trusted as usize).saturating_sub(written(value.abs(), 0).len()));
            written(value, template.decimals)
        }
    })
}

pub fn show_number(value: Number, template: &str) -> Result<String> {
    let mut template = Template::parse(template)?;
    if template.has(&["EEEE"]) {
        return scientific(&value, &template);
    } else if template.has(&["RN"]) {
        return show_roman(value, &template);
    }
    let text = positional(value, &mut template)?;
    let (is_negative, digits) = (text.starts_with('-'), text.trim_start_matches('-'));
    let (places, length) =
        (template.whole + template.shifted, digits.find('.').unwrap_or(digits.len()));
    let overflow = format!("{}.{}", "#".repeat(places), "#".repeat(template.decimals));
    let digits = if length > places { &overflow } else { digits };
    let mut writer = Writer::new(&template, digits, places.saturating_sub(length), is_negative);
    template.pieces.iter().for_each(|&piece| writer.write(piece));
    Ok(writer.finish())
}

fn show_roman(value: Number, template: &Template) -> Result<String> {
    let whole = match value {
        Number::Exact(value) => value.round(0).to_f64(),
        Number::Float(value, _) => value.round_ties_even(),
    };
    let numeral =
        if (1.0..4000.0).contains(&whole) { roman(whole as i64) } else { "#".repeat(ROMAN_WIDTH) };
    let width = if template.has(&["FM"]) { 0 } else { ROMAN_WIDTH };
    let show = |piece: &Piece| match *piece {
        Piece::Text(character) => Ok(character.to_string()),
        Piece::Pattern("RN", written) => Ok(format!("{:>width$}", in_case(&numeral, written))),
        Piece::Pattern("FM" | "9" | "0" | "." | "TH", _) => Ok(String::new()),
        Piece::Pattern(_, written) => Err(refused(written)),
    };
    template.pieces.iter().map(show).collect()
}

/// Lays the digits of a number over the places of a template, from left to right.
struct Writer<'w> {
    template: &'w Template<'w>,
    digits: &'w str,
    /// The whole places that the number does not fill.
    blanks: usize,
    is_negative: bool,
    is_padded: bool,
    has_brackets: bool,
    owes_sign: bool,
    /// The position among `digits` after which `FM` drops trailing zeros.
    last_needed: Option<usize>,
    /// The count of places after which a closing sign is due.
    closing_place: usize,
    place: usize,
    position: usize,
    follows_digit: bool,
    text: String,
    /// A place for which the number has no digit ends the result, as it does in PostgreSQL.
    cut: Option<usize>,
}

impl<'w> Writer<'w> {
    fn new(
        template: &'w Template,
        digits: &'w str,
        blanks: usize,
        is_negative: bool,
    ) -> Writer<'w> {
        let (is_padded, has_point) = (!template.has(&["FM"]), template.has(&["."]));
        let places_sign = template.has(&["MI", "SG", "PL"]);
        let owes_sign = match places_sign {
            true => !template.has(&["MI", "SG"]),
            false => is_negative || is_padded || template.has(&["S"]),
        };
        let last_needed = digits.find('.').filter(|_| has_point && !is_padded).map(|_| {
            let last_zero = template.zeros_end.saturating_sub(blanks).min(digits.len() - 1);
            (digits.trim_end_matches('0').len() - 1).max(last_zero)
        });
        let places = template.whole + template.shifted + template.decimals + usize::from(has_point);
        Writer {
            template,
            digits,
            blanks,
            is_negative,
            is_padded,
            has_brackets: template.has(&["PR"]) && (is_negative || is_padded || places_sign),
            owes_sign,
            last_needed,
            closing_place: places.saturating_sub(usize::from(!owes_sign && blanks == 0)),
            place: 0,
            position: 0,
            follows_digit: false,
            text: String::new(),
            cut: None,
        }
    }

    fn finish(mut self) -> String {
        self.text.truncate(self.cut.unwrap_or(usize::MAX));
        self.text
    }

    fn pad(&mut self) {
        self.text.extend(self.is_padded.then_some(' '));
    }

    fn sign(&self) -> char {
        if self.is_negative { '-' } else { '+' }
    }

    fn write(&mut self, piece: Piece) {
        match piece {
            Piece::Text(character) => self.text.push(character),
            Piece::Pattern(name @ ("9" | "0" | "."), _) => self.write_place(name == "0"),
            Piece::Pattern(",", _) if self.follows_digit => self.text.push(','),
            Piece::Pattern("L", _) => self.text.push(' '),
            Piece::Pattern("SG", _) => self.text.push(self.sign()),
            Piece::Pattern(name @ ("MI" | "PL"), _) if self.is_negative == (name == "MI") => {
                self.text.push(self.sign())
            }
            Piece::Pattern("," | "MI" | "PL", _) => self.pad(),
            Piece::Pattern("TH", written) => {
                let is_counting = !self.is_negative
                    && !self.template.has(&["."])
                    && !self.digits.starts_with('#');
                self.text.extend(is_counting.then(|| ordinal(self.digits, written)));
            }
            Piece::Pattern(..) => {}
        }
    }

    fn write_place(&mut self, is_zero_pattern: bool) {
        let (template, digit) = (self.template, self.digits[self.position..].chars().next());
        let has_leading_sign = template.has_leading_sign(template.whole + template.shifted);
        let ends_at_point =
            self.last_needed.is_some_and(|last| self.digits.as_bytes()[last] == b'.');
        // The zero of `0.5` is left out unless the template asks for zeros.
        let is_bare_zero = template.first_zero.is_none()
            && self.position == 0
            && digit == Some('0')
            && template.decimals > 0;
        let is_filled = template.first_zero.is_some_and(|first| first <= self.place);
        if self.owes_sign
            && (self.place >= self.blanks || is_filled)
            && (!is_bare_zero || ends_at_point)
        {
            self.owes_sign = template.has(&["S"]) && !has_leading_sign;
            match () {
                _ if self.owes_sign => {}
                _ if self.has_brackets => self.text.push(if self.is_negative { '<' } else { ' ' }),
                _ if has_leading_sign || self.is_negative => self.text.push(self.sign()),
                _ => self.pad(),
            }
        }
        self.follows_digit = self.place < self.blanks && is_filled;
        if self.place >= self.blanks {
            match digit {
                Some('.') => self.text.push('.'),
                _ if !is_zero_pattern
                    && self.last_needed.is_some_and(|last| self.position > last) => {}
                _ if is_bare_zero && ends_at_point => self.text.push('0'),
                _ if is_bare_zero => self.pad(),
                Some(digit) => {
                    self.text.push(digit);
                    self.follows_digit = true;
                }
                None => drop(self.cut.get_or_insert(self.text.len())),
            }
            self.position += usize::from(digit.is_some());
        } else if is_filled {
            self.text.push('0');
        } else {
            self.pad();
        }
        self.place += 1;
        if self.place == self.closing_place && self.last_needed != Some(self.position) {
            if self.has_brackets && !self.owes_sign {
                self.text.push(if self.is_negative { '>' } else { ' ' });
            } else if template.has(&["S"]) && !has_leading_sign {
                self.text.push(self.sign());
            }
        }
    }
}

/// Each place of the template takes one character, whatever that is.
pub fn read_number(text: &str, template: &str) -> Result<Option<Numeric>> {
    if template.is_empty() {
        return Ok(None);
    }
    let template = Template::parse(template)?;
    if let Some(name) = ["RN", "EEEE"].into_iter().find(|name| template.has(&[name])) {
        return Err(refused(name));
    }
    let mut reader = Reader { template: &template, rest: text, sign: None, digits: String::new() };
    for &piece in &template.pieces {
        match piece {
            Piece::Text(_) => drop(reader.take(|_| true)),
            Piece::Pattern(name @ ("9" | "0" | "."), _) => reader.read_place(name != "."),
            Piece::Pattern(",", _) if !template.has(&["FM"]) => {
                _ = reader.take(|next| next == ',');
            }
            Piece::Pattern("L", _) => reader.skip_decoration(),
            Piece::Pattern("TH", _) if !template.has(&["."]) => {
                (0..2).for_each(|_| reader.skip_decoration())
            }
            Piece::Pattern(name @ ("MI" | "PL" | "SG"), _) => {
                match reader
                    .take(|next| (next == '-' && name != "PL") || (next == '+' && name != "MI"))
                {
                    Some(sign) => reader.sign = Some(sign),
                    None => reader.skip_decoration(),
                }
            }
            Piece::Pattern(..) => {}
        }
    }
    let digits = reader.digits.trim_end_matches('.');
    let value = Numeric::parse(&format!("{}{digits}", reader.sign.unwrap_or(' ')))?;
    let whole = digits.split('.').next().unwrap_or(digits).trim_start_matches('0');
    if whole.len() > template.whole + template.shifted {
        return Err(
            understudy_values::SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error("numeric field overflow")
        );
    } else if !template.has(&["V"]) {
        return Ok(Some(value));
    }
    value.times(&Numeric::from(10).power(&Numeric::from(-(template.shifted as i64)))?).map(Some)
}

struct Reader<'r> {
    template: &'r Template<'r>,
    rest: &'r str,
    sign: Option<char>,
    digits: String,
}

impl Reader<'_> {
    fn take(&mut self, wanted: impl Fn(char) -> bool) -> Option<char> {
        let next = self.rest.chars().next().filter(|&next| wanted(next))?;
        self.rest = &self.rest[next.len_utf8()..];
        Some(next)
    }

    fn skip_decoration(&mut self) {
        self.take(|next| !next.is_ascii_digit() && !".,+-".contains(next));
    }

    fn read_place(&mut self, is_for_digit: bool) {
        let (template, is_sign) = (self.template, |next| matches!(next, '+' | '-'));
        let has_digits = |digits: &str| !matches!(digits, "" | ".");
        self.take(|next| next == ' ');
        if self.sign.is_none() && is_for_digit && !has_digits(&self.digits) {
            let sign = self.take(|next| is_sign(next) || (next == '<' && template.has(&["PR"])));
            self.sign = sign.map(|sign| if sign == '+' { '+' } else { '-' });
        }
        let Some(next) = self.take(|_| true) else { return };
        let decimals = self.digits.split_once('.').map(|(_, decimals)| decimals.len());
        if next.is_ascii_digit() && decimals == Some(template.decimals) {
            return;
        }
        let is_read =
            next.is_ascii_digit() || (next == '.' && template.has(&["."]) && decimals.is_none());
        self.digits.extend(is_read.then_some(next));
        if self.sign.is_none() && has_digits(&self.digits) {
            self.sign = match is_read {
                true if template.has(&["S"]) => self.take(is_sign),
                false if template.has(&["MI", "PL", "SG"]) => {
                    Some(next).filter(|&next| is_sign(next))
                }
                _ => None,
            };
        }
    }
}
