//! Reads an "advanced regular expression", as PostgreSQL's manual defines it, into its parts.

use std::cell::OnceCell;

use regex_syntax::hir::{Class, ClassUnicode, Hir, Look};

use super::{Part, Preference, Repeated, Shape, classes, invalid, repetition, too_complex};
use crate::{Result, SqlError};

const MAX_BOUND: u32 = 255;
const MAX_NESTING: usize = 50;
/// Counts each character of the pattern, and each range of characters that its classes stand for.
const MAX_WEIGHT: usize = 200_000;

/// What a function's flags, or the letters in a leading `(?..)`, ask for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Options {
    ignores_case: bool,
    /// `.` and `[^..]` do not match a newline.
    stops_at_newline: bool,
    /// `^` and `$` also match beside a newline.
    anchors_at_newline: bool,
    ignores_space: bool,
    is_literal: bool,
}

impl Options {
    /// False if the letter is no option.
    pub fn set(&mut self, letter: char) -> Result<bool> {
        match letter {
            'i' | 'c' => self.ignores_case = letter == 'i',
            'x' | 't' => self.ignores_space = letter == 'x',
            'q' => self.is_literal = true,
            'n' | 'm' | 'p' | 'w' | 's' => {
                self.stops_at_newline = matches!(letter, 'n' | 'm' | 'p');
                self.anchors_at_newline = matches!(letter, 'n' | 'm' | 'w');
            }
            'b' | 'e' => {
                return Err(SqlError::unsupported("a basic or extended regular expression"));
            }
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// The pattern, and the number of its groups.
pub fn parse(pattern: &str, options: Options) -> Result<(Part, usize)> {
    let mut parser =
        Parser { rest: pattern, options, groups: 0, closed_groups: Vec::new(), weight: 0 };
    parser.weigh(pattern.len())?;
    parser.prefixes()?;
    if parser.options.is_literal {
        let letters = parser.rest.chars().map(|letter| parser.literal(letter));
        return Ok((plain(Hir::concat(letters.collect())), 0));
    }
    let root = parser.alternatives(0)?;
    if parser.rest.is_empty() { Ok((root, parser.groups)) } else { Err(unbalanced()) }
}

fn unbalanced() -> SqlError {
    invalid("parentheses () not balanced")
}

fn bad_escape() -> SqlError {
    invalid("invalid escape \\ sequence")
}

/// What a part passes up to the parts around it.
#[derive(Clone, Copy, Default)]
struct Traits {
    preference: Option<Preference>,
    is_mixed: bool,
    has_groups: bool,
}

impl Traits {
    fn of(part: &Part) -> Traits {
        Traits { preference: part.preference, is_mixed: part.is_mixed, has_groups: part.has_groups }
    }

    fn preferring(preference: Option<Preference>) -> Traits {
        Traits { preference, ..Traits::default() }
    }

    /// The earlier preference prevails.
    fn then(self, later: Traits) -> Traits {
        let clashes =
            self.preference.zip(later.preference).is_some_and(|(one, other)| one != other);
        Traits {
            preference: self.preference.or(later.preference),
            is_mixed: self.is_mixed || later.is_mixed || clashes,
            has_groups: self.has_groups || later.has_groups,
        }
    }

    fn part(self, shape: Shape, length: Option<usize>) -> Part {
        let Traits { preference, is_mixed, has_groups } = self;
        Part { shape, preference, is_mixed, has_groups, length, forwards: OnceCell::new() }
    }

    fn plain(self, hir: Hir) -> Part {
        let (least, most) = (hir.properties().minimum_len(), hir.properties().maximum_len());
        self.part(Shape::Plain(hir), least.filter(|_| least == most))
    }
}

fn plain(hir: Hir) -> Part {
    Traits::default().plain(hir)
}

fn into_language(part: Part) -> Hir {
    if let Shape::Plain(hir) = part.shape { hir } else { part.language() }
}

enum Escape {
    Character(char),
    Class(ClassUnicode),
    Constraint(Look),
}

struct Parser<'p> {
    rest: &'p str,
    options: Options,
    groups: usize,
    closed_groups: Vec<usize>,
    weight: usize,
}

impl Parser<'_> {
    fn take(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    fn next(&mut self) -> Option<char> {
        let first = self.rest.chars().next()?;
        self.rest = &self.rest[first.len_utf8()..];
        Some(first)
    }

    fn weigh(&mut self, weight: usize) -> Result<()> {
        crate::checkpoint()?;
        self.weight += weight;
        if self.weight <= MAX_WEIGHT { Ok(()) } else { Err(too_complex()) }
    }

    fn prefixes(&mut self) -> Result<()> {
        if self.options.is_literal || self.take("***=") {
            self.options.is_literal = true;
            return Ok(());
        }
        self.take("***:");
        if self.rest.strip_prefix("(?").is_some_and(|rest| rest.starts_with(char::is_alphabetic)) {
            self.take("(?");
            while !self.take(")") {
                if !self.next().map_or(Ok(false), |letter| self.options.set(letter))? {
                    return Err(invalid("invalid embedded option"));
                }
            }
        }
        Ok(())
    }

    /// Steps over comments, and over white space if the options allow it.
    fn skip_ignored(&mut self) {
        loop {
            if self.options.ignores_space {
                self.rest = self.rest.trim_start();
            }
            let end = match () {
                _ if self.take("(?#") => ')',
                _ if self.options.ignores_space && self.take("#") => '\n',
                _ => return,
            };
            self.rest = self.rest.split_once(end).map_or("", |(_, rest)| rest);
        }
    }

    fn alternatives(&mut self, depth: usize) -> Result<Part> {
        if depth > MAX_NESTING {
            return Err(too_complex());
        }
        let mut branches = vec![self.branch(depth)?];
        while self.take("|") {
            branches.push(self.branch(depth)?);
        }
        if branches.len() == 1 {
            return Ok(branches.remove(0));
        }
        let traits = branches
            .iter()
            .map(Traits::of)
            .fold(Traits::preferring(Some(Preference::Longest)), Traits::then);
        Ok(match traits.has_groups {
            true => traits.part(Shape::Alternatives(branches), None),
            false => {
                traits.plain(Hir::alternation(branches.into_iter().map(into_language).collect()))
            }
        })
    }

    /// Neighbouring atoms without groups, whose preferences agree, take their share as one part.
    fn branch(&mut self, depth: usize) -> Result<Part> {
        let (mut parts, mut run, mut run_traits) = (Vec::new(), Vec::new(), Traits::default());
        loop {
            self.skip_ignored();
            let is_end = self.rest.is_empty() || self.rest.starts_with(['|', ')']);
            let atom = (!is_end).then(|| self.quantified_atom(depth)).transpose()?;
            let joined = atom.as_ref().map(|atom| run_traits.then(Traits::of(atom)));
            if let Some(traits) = joined.filter(|traits| !traits.is_mixed && !traits.has_groups) {
                run.extend(atom.map(into_language));
                run_traits = traits;
                continue;
            }
            if !run.is_empty() {
                parts.push(
                    std::mem::take(&mut run_traits).plain(Hir::concat(std::mem::take(&mut run))),
                );
            }
            let Some(atom) = atom else { break };
            parts.push(atom);
        }
        // At the end of a branch, `{1,1}?` passes no preference up from an atom that has none of
        // its own.
        if let [.., Part { shape: Shape::Repeated(only), preference, .. }] = &mut parts[..]
            && (only.min, only.max, only.body.preference) == (1, Some(1), None)
        {
            *preference = None;
        }
        let traits = parts.iter().map(Traits::of).fold(Traits::default(), Traits::then);
        if !traits.has_groups {
            return Ok(traits.plain(Hir::concat(parts.into_iter().map(into_language).collect())));
        }
        let length = parts.iter().map(|part| part.length).sum();
        Ok(traits.part(
            Shape::Sequence(parts.into_iter().map(|part| (part, OnceCell::new())).collect()),
            length,
        ))
    }

    fn quantified_atom(&mut self, depth: usize) -> Result<Part> {
        if self.quantifier()?.is_some() {
            return Err(invalid("quantifier operand invalid"));
        }
        // A constraint takes no quantifier, so one that follows it is refused as the next atom.
        let constraint = |look| Ok(plain(Hir::look(look)));
        let by_line = self.options.anchors_at_newline;
        let atom = match self.next().expect("the branch has not ended") {
            '^' => return constraint(if by_line { Look::StartLF } else { Look::Start }),
            '$' => return constraint(if by_line { Look::EndLF } else { Look::End }),
            '[' if self.take("[:<:]]") => return constraint(Look::WordStartUnicode),
            '[' if self.take("[:>:]]") => return constraint(Look::WordEndUnicode),
            '[' => self.bracket().and_then(|class| self.class(class))?,
            '.' => self.class(self.all_but(ClassUnicode::empty()))?,
            '(' => self.parenthesized(depth)?,
            '\\' => match self.escape()? {
                Escape::Constraint(look) => return constraint(look),
                Escape::Class(class) => self.class(class)?,
                Escape::Character(character) => plain(self.literal(character)),
            },
            character => plain(self.literal(character)),
        };
        self.skip_ignored();
        let Some((min, max, preference)) = self.quantifier()? else { return Ok(atom) };
        let traits = Traits::preferring(preference).then(Traits::of(&atom));
        Ok(match max {
            Some(0) => plain(Hir::empty()),
            _ if !traits.has_groups => traits.plain(repetition(into_language(atom), min, max)),
            _ => {
                let (all_but_last, backwards) = Default::default();
                traits.part(
                    Shape::Repeated(Box::new(Repeated {
                        body: atom,
                        min,
                        max,
                        all_but_last,
                        backwards,
                    })),
                    None,
                )
            }
        })
    }

    fn parenthesized(&mut self, depth: usize) -> Result<Part> {
        if ["?=", "?!", "?<=", "?<!"].iter().any(|prefix| self.rest.starts_with(prefix)) {
            return Err(SqlError::unsupported("look-ahead or look-behind in a regular expression"));
        }
        let number = (!self.take("?:")).then(|| self.groups + 1);
        self.groups = number.unwrap_or(self.groups);
        let inner = self.alternatives(depth + 1)?;
        if !self.take(")") {
            return Err(unbalanced());
        }
        let Some(number) = number else { return Ok(inner) };
        self.closed_groups.push(number);
        let (traits, length) = (Traits { has_groups: true, ..Traits::of(&inner) }, inner.length);
        Ok(traits.part(Shape::Group(number, Box::new(inner)), length))
    }

    /// The least and the most rounds, and the preference. A bare `{m}` has none of its own.
    #[expect(clippy::type_complexity)]
    fn quantifier(&mut self) -> Result<Option<(u32, Option<u32>, Option<Preference>)>> {
        let before = self.rest;
        let (min, max, has_preference) = match self.next() {
            Some('*') => (0, None, true),
            Some('+') => (1, None, true),
            Some('?') => (0, Some(1), true),
            Some('{') if let Some(min) = self.bound()? => {
                let is_range = self.take(",");
                let max = if is_range { self.bound()? } else { Some(min) };
                if self.rest.is_empty() {
                    return Err(invalid("braces {} not balanced"));
                } else if !self.take("}") || max.is_some_and(|max| max < min) {
                    return Err(invalid("invalid repetition count(s)"));
                }
                (min, max, is_range)
            }
            _ => {
                self.rest = before;
                return Ok(None);
            }
        };
        let preference = if self.take("?") { Preference::Shortest } else { Preference::Longest };
        Ok(Some((min, max, has_preference.then_some(preference))))
    }

    fn bound(&mut self) -> Result<Option<u32>> {
        let skip_space =
            |rest| if self.options.ignores_space { str::trim_start(rest) } else { rest };
        let rest = skip_space(self.rest);
        let (digits, rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
        self.rest = skip_space(rest);
        let bound = || digits.parse().ok().filter(|&bound| bound <= MAX_BOUND);
        (!digits.is_empty())
            .then(|| bound().ok_or_else(|| invalid("invalid repetition count(s)")))
            .transpose()
    }

    fn literal(&self, character: char) -> Hir {
        Hir::class(Class::Unicode(self.range(character, character)))
    }

    fn range(&self, first: char, last: char) -> ClassUnicode {
        if self.options.ignores_case {
            classes::in_any_case(first, last)
        } else {
            classes::range(first, last)
        }
    }

    fn class(&mut self, class: ClassUnicode) -> Result<Part> {
        self.weigh(class.ranges().len())?;
        Ok(plain(Hir::class(Class::Unicode(class))))
    }

    fn all_but(&self, mut class: ClassUnicode) -> ClassUnicode {
        if self.options.stops_at_newline {
            class.union(&classes::range('\n', '\n'));
        }
        class.negate();
        class
    }

    /// Up to `most` digits, and at least `least`.
    fn code(&mut self, radix: u32, least: usize, most: usize) -> Result<char> {
        let count = self.rest.chars().take(most).take_while(|digit| digit.is_digit(radix)).count();
        let digits;
        (digits, self.rest) = self.rest.split_at(count);
        let code = u32::from_str_radix(digits, radix)
            .ok()
            .filter(|&code| count >= least && code < i32::MAX as u32);
        // No text holds a zero, and so it stands for the codes that are no character.
        Ok(char::from_u32(code.ok_or_else(bad_escape)?).unwrap_or('\0'))
    }

    /// What follows a backslash.
    fn escape(&mut self) -> Result<Escape> {
        if self.rest.starts_with(|first: char| first.is_ascii_digit()) {
            return self.numbered_escape().map(Escape::Character);
        }
        let letter = self.next().ok_or_else(bad_escape)?;
        Ok(Escape::Character(match letter {
            'd' | 's' | 'w' | 'D' | 'S' | 'W' => {
                let name = match letter.to_ascii_lowercase() {
                    'd' => "digit",
                    's' => "space",
                    _ => "word",
                };
                let mut class = classes::named(name).expect("it is listed");
                if letter.is_ascii_uppercase() {
                    class.negate();
                }
                return Ok(Escape::Class(class));
            }
            'A' => return Ok(Escape::Constraint(Look::Start)),
            'Z' => return Ok(Escape::Constraint(Look::End)),
            'm' => return Ok(Escape::Constraint(Look::WordStartUnicode)),
            'M' => return Ok(Escape::Constraint(Look::WordEndUnicode)),
            'y' => return Ok(Escape::Constraint(Look::WordUnicode)),
            'Y' => return Ok(Escape::Constraint(Look::WordUnicodeNegate)),
            'a' => '\x07',
            'b' => '\x08',
            'B' => '\\',
            'c' => char::from(self.next().ok_or_else(bad_escape)? as u8 & 0x1F),
            'e' => '\x1B',
            'f' => '\x0C',
            'n' => '\n',
            'r' => '\r',
            't' => '\t',
            'v' => '\x0B',
            'u' => self.code(16, 4, 4)?,
            'U' => self.code(16, 8, 8)?,
            'x' => self.code(16, 1, 255)?,
            other if other.is_ascii_alphanumeric() => return Err(bad_escape()),
            other => other,
        }))
    }

    /// One digit, or the number of a group, is a back-reference. Other digits are an octal byte.
    fn numbered_escape(&mut self) -> Result<char> {
        let digits = &self.rest[..self.rest.bytes().take_while(u8::is_ascii_digit).count()];
        let number = digits.parse().unwrap_or(usize::MAX);
        if !digits.starts_with('0') && (digits.len() == 1 || number <= self.groups) {
            return Err(match self.closed_groups.contains(&number) {
                true => SqlError::unsupported("a back-reference in a regular expression"),
                false => invalid("invalid backreference number"),
            });
        }
        self.code(8, 1, if digits.starts_with(['0', '1', '2', '3']) { 3 } else { 2 })
    }

    fn bracket(&mut self) -> Result<ClassUnicode> {
        let is_negated = self.take("^");
        let (mut class, mut is_first) = (ClassUnicode::empty(), true);
        let bad_range = || invalid("invalid character range");
        let starts_range = |rest: &str| rest.starts_with('-') && !rest.starts_with("-]");
        while is_first || !self.take("]") {
            if !std::mem::take(&mut is_first) && starts_range(self.rest) {
                return Err(bad_range());
            }
            let item = match self.bracket_item()? {
                Escape::Character(first) if starts_range(self.rest) => {
                    self.take("-");
                    let Escape::Character(last) = self.bracket_item()? else {
                        return Err(bad_range());
                    };
                    if last < first {
                        return Err(bad_range());
                    } else if self.options.ignores_case {
                        self.weigh((last as usize - first as usize) / 16)?;
                    }
                    self.range(first, last)
                }
                Escape::Character(only) => self.range(only, only),
                Escape::Class(class) => class,
                Escape::Constraint(_) => return Err(bad_escape()),
            };
            class.union(&item);
            self.weigh(class.ranges().len() / 16)?;
        }
        Ok(if is_negated { self.all_but(class) } else { class })
    }

    fn bracket_item(&mut self) -> Result<Escape> {
        let unclosed = || invalid("brackets [] not balanced");
        let Some(kind) = [":", ".", "="].into_iter().find(|kind| self.take(&format!("[{kind}")))
        else {
            return match self.next().ok_or_else(unclosed)? {
                '\\' => self.escape(),
                character => Ok(Escape::Character(character)),
            };
        };
        let name;
        (name, self.rest) = self.rest.split_once(&format!("{kind}]")).ok_or_else(unclosed)?;
        match (kind, name.parse::<char>()) {
            (":", _) => {
                let name = if self.options.ignores_case && matches!(name, "lower" | "upper") {
                    "alpha"
                } else {
                    name
                };
                classes::named(name)
                    .map(Escape::Class)
                    .ok_or_else(|| invalid("invalid character class"))
            }
            (".", Ok(character)) => Ok(Escape::Character(character)),
            (_, Ok(character)) => Ok(Escape::Class(self.range(character, character))),
            _ if name.is_empty() => Err(invalid("invalid collating element")),
            _ => Err(SqlError::unsupported("a named collating element in a regular expression")),
        }
    }
}
