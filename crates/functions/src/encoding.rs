//! The encodings of text, which is UTF-8 everywhere past this module.

use std::borrow::Cow;
use std::sync::LazyLock;

use bytes::{BufMut, BytesMut};
use encoding_rs::{Decoder, DecoderResult};
use serde::{Deserialize, Serialize};
use understudy_values::primitive::utf8;
use understudy_values::{Result, SqlError, SqlState, reserve};

/// PostgreSQL's names, and the library's. The library's own `latin1` is Windows-1252.
const SINGLE_BYTE: [(&str, &str); 26] = [
    ("WIN866", "ibm866"),
    ("WIN874", "windows-874"),
    ("WIN1250", "windows-1250"),
    ("WIN1251", "windows-1251"),
    ("WIN1252", "windows-1252"),
    ("WIN1253", "windows-1253"),
    ("WIN1254", "windows-1254"),
    ("WIN1255", "windows-1255"),
    ("WIN1256", "windows-1256"),
    ("WIN1257", "windows-1257"),
    ("WIN1258", "windows-1258"),
    ("LATIN2", "iso-8859-2"),
    ("LATIN3", "iso-8859-3"),
    ("LATIN4", "iso-8859-4"),
    ("LATIN6", "iso-8859-10"),
    ("LATIN7", "iso-8859-13"),
    ("LATIN8", "iso-8859-14"),
    ("LATIN9", "iso-8859-15"),
    ("LATIN10", "iso-8859-16"),
    ("ISO_8859_5", "iso-8859-5"),
    ("ISO_8859_6", "iso-8859-6"),
    ("ISO_8859_7", "iso-8859-7"),
    ("ISO_8859_8", "iso-8859-8"),
    ("KOI8", "koi8-r"),
    ("KOI8R", "koi8-r"),
    ("KOI8U", "koi8-u"),
];

/// The encoding of a file or of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Encoding {
    Utf8,
    Latin1,
    /// A position in `SINGLE_BYTE`.
    SingleByte(usize),
}

impl Encoding {
    /// As in PostgreSQL, only the letters and digits of a name count.
    pub fn named(name: &str) -> Result<Encoding> {
        let plain =
            |name: &str| name.replace(|it: char| !it.is_ascii_alphanumeric(), "").to_lowercase();
        let wanted = plain(name);
        let has_name =
            |&(ours, theirs): &(&str, &str)| [plain(ours), plain(theirs)].contains(&wanted);
        match (&*wanted, SINGLE_BYTE.iter().position(has_name)) {
            ("utf8" | "unicode" | "sqlascii", _) => Ok(Encoding::Utf8),
            ("latin1" | "iso88591", _) => Ok(Encoding::Latin1),
            (_, Some(position)) => Ok(Encoding::SingleByte(position)),
            _ => Err(SqlError::unsupported(format!("the encoding \"{name}\"")).with_hint(
                "Use UTF8, or an encoding of single bytes such as WIN1252 or LATIN1. A server's \
                 file in UTF-16 that has a byte-order mark needs no ENCODING.",
            )),
        }
    }

    /// `None` if there is nothing to convert.
    pub fn transcoder(self) -> Option<Transcoder> {
        self.alphabet().map(Transcoder::SingleByte)
    }

    fn alphabet(self) -> Option<&'static Alphabet> {
        static LATIN1: LazyLock<Alphabet> =
            LazyLock::new(|| Alphabet::new(|byte| Some(byte.into())));
        static OTHERS: LazyLock<[Alphabet; SINGLE_BYTE.len()]> = LazyLock::new(|| {
            std::array::from_fn(|position| Alphabet::new(|byte| character_of(position, byte)))
        });
        match self {
            Encoding::Utf8 => None,
            Encoding::Latin1 => Some(&LATIN1),
            Encoding::SingleByte(position) => Some(&OTHERS[position]),
        }
    }

    /// Converts UTF-8 to this encoding.
    pub fn encode(self, text: &[u8]) -> Result<Cow<'_, [u8]>> {
        let text = std::str::from_utf8(text).map_err(SqlError::internal)?;
        self.bytes_of(text).ok_or_else(|| {
            let lacks = |it: &char| self.bytes_of(it.encode_utf8(&mut [0; 4])).is_none();
            let (character, name) = (text.chars().find(lacks).unwrap_or_default(), self.name());
            SqlState::new("22P05").error(format!(
                "character \"{character}\" has no equivalent in encoding \"{name}\""
            ))
        })
    }

    /// As [`Encoding::encode`], with a question mark for each character that it lacks.
    pub fn encode_lossily(self, text: &str) -> Vec<u8> {
        let one = |it: char| self.bytes_of(it.encode_utf8(&mut [0; 4])).map(Cow::into_owned);
        text.chars().flat_map(|it| one(it).unwrap_or(vec![b'?'])).collect()
    }

    /// Converts this encoding to UTF-8.
    pub fn decode(self, bytes: &[u8]) -> Result<Cow<'_, str>> {
        let Some(alphabet) = self.alphabet().filter(|_| !bytes.is_ascii()) else {
            return utf8(bytes).map(Cow::from);
        };
        reserve(3 * bytes.len())?;
        let characters = bytes.iter().map(|&byte| alphabet.character(byte).filter(|_| byte != 0));
        characters.collect::<Option<_>>().ok_or_else(|| self.invalid_bytes())
    }

    fn bytes_of(self, text: &str) -> Option<Cow<'_, [u8]>> {
        match self.alphabet().filter(|_| !text.is_ascii()) {
            Some(alphabet) => text.chars().map(|character| alphabet.byte(character)).collect(),
            None => Some(text.as_bytes().into()),
        }
    }

    /// The error for bytes that stand for nothing in it.
    pub fn invalid_bytes(self) -> SqlError {
        SqlState::CHARACTER_NOT_IN_REPERTOIRE
            .error(format!("invalid byte sequence for encoding \"{}\"", self.name()))
    }

    /// As PostgreSQL spells it.
    pub fn name(self) -> &'static str {
        match self {
            Encoding::Utf8 => "UTF8",
            Encoding::Latin1 => "LATIN1",
            Encoding::SingleByte(position) => SINGLE_BYTE[position].0,
        }
    }
}

fn library(position: usize) -> &'static encoding_rs::Encoding {
    encoding_rs::Encoding::for_label(SINGLE_BYTE[position].1.as_bytes())
        .expect("the library has this encoding")
}

/// The library's tables are those of web browsers, which accept more than the code pages define.
fn character_of(position: usize, byte: u8) -> Option<char> {
    let (name, bytes) = (SINGLE_BYTE[position].0, [byte]);
    let text = library(position).decode_without_bom_handling_and_without_replacement(&bytes)?;
    match (name, byte, text.chars().next()?) {
        ("KOI8U", 0xae, _) => Some('╝'),
        ("KOI8U", 0xbe, _) => Some('╬'),
        ("WIN1255", 0xca, _) => None,
        (_, _, '\u{80}'..='\u{9f}') if name.starts_with("WIN") => None,
        (_, _, character) => Some(character),
    }
}

/// The characters of an encoding of single bytes.
pub struct Alphabet {
    characters: [Option<char>; 256],
    /// In the order of the characters.
    bytes: Vec<(char, u8)>,
}

impl Alphabet {
    fn new(character: impl Fn(u8) -> Option<char>) -> Alphabet {
        let mut bytes = Vec::from_iter((0..=255).filter_map(|byte| Some((character(byte)?, byte))));
        bytes.sort_unstable();
        Alphabet { characters: std::array::from_fn(|byte| character(byte as u8)), bytes }
    }

    fn character(&self, byte: u8) -> Option<char> {
        self.characters[usize::from(byte)]
    }

    fn byte(&self, character: char) -> Option<u8> {
        if character.is_ascii() {
            return Some(character as u8);
        }
        let found = self.bytes.binary_search_by_key(&character, |pair| pair.0);
        found.ok().map(|at| self.bytes[at].1)
    }
}

/// Converts a stream, whose chunks end anywhere, to UTF-8. What cannot be converted becomes a byte
/// that UTF-8 lacks. So it is refused with its own value, and spoils no other row.
pub enum Transcoder {
    SingleByte(&'static Alphabet),
    Library(Box<Decoder>),
}

const NOT_UTF8: u8 = 0xff;

impl From<&'static encoding_rs::Encoding> for Transcoder {
    fn from(encoding: &'static encoding_rs::Encoding) -> Transcoder {
        Transcoder::Library(Box::new(encoding.new_decoder_without_bom_handling()))
    }
}

impl Transcoder {
    pub fn convert(&mut self, mut chunk: &[u8], is_last: bool, out: &mut BytesMut) {
        match self {
            Transcoder::SingleByte(alphabet) => loop {
                let (ascii, rest) = chunk.split_at(encoding_rs::Encoding::ascii_valid_up_to(chunk));
                out.put_slice(ascii);
                let [byte, rest @ ..] = rest else { return };
                match alphabet.character(*byte) {
                    Some(character) => out.put_slice(character.encode_utf8(&mut [0; 4]).as_bytes()),
                    None => out.put_u8(NOT_UTF8),
                }
                chunk = rest;
            },
            Transcoder::Library(decoder) => loop {
                let mut text = [0; 4096];
                let (outcome, read, written) =
                    decoder.decode_to_utf8_without_replacement(chunk, &mut text, is_last);
                out.put_slice(&text[..written]);
                chunk = &chunk[read..];
                match outcome {
                    DecoderResult::InputEmpty => return,
                    DecoderResult::Malformed(..) => out.put_u8(NOT_UTF8),
                    DecoderResult::OutputFull => {}
                }
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_name_gives_an_encoding_of_single_bytes() {
        for (position, (name, _)) in SINGLE_BYTE.into_iter().enumerate() {
            assert!(library(position).is_single_byte(), "{name}");
            assert_eq!(*Encoding::named(name).unwrap().encode(b"milk").unwrap(), *b"milk");
        }
        assert_eq!(Encoding::named("Windows-1252"), Encoding::named("win1252"));
    }
}
