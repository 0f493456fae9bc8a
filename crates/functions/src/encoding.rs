//! The encodings of text, which is UTF-8 everywhere past this module.

use std::borrow::Cow;

use bytes::BytesMut;
use encoding_rs::{Decoder, DecoderResult, mem};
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
        match self {
            Encoding::Utf8 => None,
            Encoding::Latin1 => Some(Transcoder::Latin1),
            Encoding::SingleByte(position) => Some(Transcoder::from(library(position))),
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
        match self {
            Encoding::Utf8 => utf8(bytes).map(Cow::from),
            _ if bytes.contains(&0) => Err(invalid_bytes(self.name())),
            Encoding::Latin1 => reserve(2 * bytes.len()).map(|()| Ok(mem::decode_latin1(bytes)))?,
            Encoding::SingleByte(position) => {
                reserve(3 * bytes.len())?;
                (library(position).decode_without_bom_handling_and_without_replacement(bytes))
                    .ok_or_else(|| invalid_bytes(self.name()))
            }
        }
    }

    fn bytes_of(self, text: &str) -> Option<Cow<'_, [u8]>> {
        match self {
            Encoding::Utf8 => Some(text.as_bytes().into()),
            Encoding::Latin1 => mem::is_str_latin1(text).then(|| mem::encode_latin1_lossy(text)),
            Encoding::SingleByte(position) => {
                let (bytes, _, is_lossy) = library(position).encode(text);
                (!is_lossy).then_some(bytes)
            }
        }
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

fn invalid_bytes(encoding: &str) -> SqlError {
    SqlState::CHARACTER_NOT_IN_REPERTOIRE
        .error(format!("invalid byte sequence for encoding \"{encoding}\""))
}

fn library(position: usize) -> &'static encoding_rs::Encoding {
    encoding_rs::Encoding::for_label(SINGLE_BYTE[position].1.as_bytes())
        .expect("the library has this encoding")
}

/// Converts a stream, whose chunks end anywhere, to UTF-8.
pub enum Transcoder {
    Latin1,
    Library(Box<Decoder>),
}

impl From<&'static encoding_rs::Encoding> for Transcoder {
    fn from(encoding: &'static encoding_rs::Encoding) -> Transcoder {
        Transcoder::Library(Box::new(encoding.new_decoder_without_bom_handling()))
    }
}

impl Transcoder {
    pub fn convert(&mut self, chunk: &[u8], is_last: bool, out: &mut BytesMut) -> Result<()> {
        let Transcoder::Library(decoder) = self else {
            out.extend_from_slice(mem::decode_latin1(chunk).as_bytes());
            return Ok(());
        };
        let room = decoder.max_utf8_buffer_length_without_replacement(chunk.len());
        let mut text = String::with_capacity(room.expect("a chunk fits in memory"));
        let (outcome, _) = decoder.decode_to_string_without_replacement(chunk, &mut text, is_last);
        if outcome != DecoderResult::InputEmpty {
            return Err(invalid_bytes(decoder.encoding().name()));
        }
        out.extend_from_slice(text.as_bytes());
        Ok(())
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
