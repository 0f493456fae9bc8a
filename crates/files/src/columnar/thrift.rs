//! Thrift's compact protocol, in which a Parquet file describes itself.
//!
//! The library believes the lengths that it reads, and takes a field to have the type that its
//! number calls for, whatever the field says. Checking the bytes is therefore not enough, since the
//! library could read them in another way. So the fields that are needed are read here, and the
//! library is given a new encoding of those alone.

use understudy_values::{Result, SqlError, checkpoint};

use crate::text::malformed;

const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I32: u8 = 5;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const SET: u8 = 10;
const MAP: u8 = 11;
const STRUCT: u8 = 12;
const UUID: u8 = 13;
/// In a list's header, in place of a length that follows it.
const LONG_LIST: u8 = 15;
const MAX_SKIPPED_DEPTH: usize = 32;

/// What is kept of a value.
#[derive(Clone, Copy)]
pub(super) enum Shape {
    Bool,
    Byte,
    Int,
    Long,
    Binary,
    List(&'static Shape),
    Struct(&'static [(i16, Shape)]),
    /// Keeps the variants that are not listed too, without their contents.
    Union(&'static [(i16, Shape)]),
}

pub(super) enum Value<'b> {
    /// With the protocol's code for its type, which for a Boolean is also its value.
    Number(u8, i64),
    Binary(&'b [u8]),
    List(u8, Vec<Value<'b>>),
    Struct(Vec<(i16, Value<'b>)>),
}

impl Shape {
    fn code(self) -> u8 {
        match self {
            Shape::Bool => TRUE,
            Shape::Byte => BYTE,
            Shape::Int => I32,
            Shape::Long => I64,
            Shape::Binary => BINARY,
            Shape::List(_) => LIST,
            Shape::Struct(_) | Shape::Union(_) => STRUCT,
        }
    }

    fn accepts(self, code: u8) -> bool {
        match self {
            Shape::Bool => matches!(code, TRUE | FALSE),
            Shape::Int | Shape::Long => matches!(code, I16..=I64),
            _ => code == self.code(),
        }
    }
}

/// The bytes that have yet to be read.
pub(super) struct Input<'b>(pub &'b [u8]);

impl<'b> Input<'b> {
    pub fn take(&mut self, length: u64) -> Result<&'b [u8]> {
        self.0.split_off(..length as usize).ok_or_else(cut_short)
    }

    fn byte(&mut self) -> Result<u8> {
        Ok(self.take(1)?[0])
    }

    pub fn unsigned(&mut self) -> Result<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(malformed("a number is too long"))
    }

    pub fn signed(&mut self) -> Result<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    pub fn value(&mut self, shape: Shape) -> Result<Value<'b>> {
        self.value_of_type(shape, shape.code())
    }

    fn value_of_type(&mut self, shape: Shape, code: u8) -> Result<Value<'b>> {
        checkpoint()?;
        Ok(match shape {
            Shape::Bool => Value::Number(code, 0),
            Shape::Byte => Value::Number(BYTE, self.byte()?.into()),
            Shape::Int => match i32::try_from(self.signed()?) {
                Ok(number) => Value::Number(I32, number.into()),
                Err(_) => return Err(malformed("a number is out of range")),
            },
            Shape::Long => Value::Number(I64, self.signed()?),
            Shape::Binary => Value::Binary(self.unsigned().and_then(|length| self.take(length))?),
            Shape::List(&element) => {
                let (code, length) = self.list()?;
                if length > 0 && !element.accepts(code) {
                    return Err(malformed("a list has elements of the wrong type"));
                }
                let elements = (0..length).map(|_| self.value(element));
                Value::List(element.code(), elements.collect::<Result<_>>()?)
            }
            Shape::Struct(wanted) | Shape::Union(wanted) => {
                let is_union = matches!(shape, Shape::Union(_));
                let (mut fields, mut last) = (Vec::<(i16, Value)>::new(), 0);
                while let Some((id, code)) = self.field(&mut last)? {
                    let listed = wanted.iter().find(|(it, _)| *it == id).map(|(_, shape)| *shape);
                    match listed.or(is_union.then_some(Shape::Struct(&[]))) {
                        Some(_) if fields.iter().any(|(earlier, _)| is_union || *earlier == id) => {
                            return Err(malformed("a field is repeated"));
                        }
                        Some(shape) if shape.accepts(code) => {
                            fields.push((id, self.value_of_type(shape, code)?));
                        }
                        Some(_) => return Err(malformed("a field has the wrong type")),
                        None => self.skip_field(code, 0)?,
                    }
                }
                Value::Struct(fields)
            }
        })
    }

    /// The number and the type of a struct's next field.
    fn field(&mut self, last: &mut i16) -> Result<Option<(i16, u8)>> {
        let header = self.byte()?;
        *last = match (header >> 4, header & 0xf) {
            (_, 0) => return Ok(None),
            (0, _) => self.signed()? as i16,
            (step, _) => last.wrapping_add(step.into()),
        };
        Ok(Some((*last, header & 0xf)))
    }

    /// The type and the number of a list's elements, each of which takes at least a byte.
    fn list(&mut self) -> Result<(u8, u64)> {
        let header = self.byte()?;
        let length = if header >> 4 == LONG_LIST { self.unsigned()? } else { (header >> 4).into() };
        if length > self.0.len() as u64 {
            return Err(malformed(format!("a list claims {length} elements that it lacks")));
        }
        Ok((header & 0xf, length))
    }

    fn skip_field(&mut self, code: u8, depth: usize) -> Result<()> {
        if matches!(code, TRUE | FALSE) { checkpoint() } else { self.skip(code, depth) }
    }

    fn skip(&mut self, code: u8, depth: usize) -> Result<()> {
        checkpoint()?;
        match code {
            _ if depth > MAX_SKIPPED_DEPTH => Err(malformed("its metadata is nested too deeply")),
            TRUE | FALSE | BYTE => self.take(1).map(drop),
            I16..=I64 => self.unsigned().map(drop),
            DOUBLE => self.take(8).map(drop),
            UUID => self.take(16).map(drop),
            BINARY => self.value(Shape::Binary).map(drop),
            LIST | SET => {
                let (code, length) = self.list()?;
                (0..length).try_for_each(|_| self.skip(code, depth + 1))
            }
            MAP => {
                let length = self.unsigned()?;
                let codes = if length > 0 { self.byte()? } else { 0 };
                (0..length).try_for_each(|_| {
                    self.skip(codes >> 4, depth + 1)?;
                    self.skip(codes & 0xf, depth + 1)
                })
            }
            STRUCT => {
                while let Some((_, code)) = self.field(&mut 0)? {
                    self.skip_field(code, depth + 1)?;
                }
                Ok(())
            }
            _ => Err(malformed("a field has an unknown type")),
        }
    }
}

fn cut_short() -> SqlError {
    malformed("it claims more bytes than it has")
}

impl<'b> Value<'b> {
    pub fn field(&self, id: i16) -> Option<&Value<'b>> {
        let Value::Struct(fields) = self else { return None };
        fields.iter().find(|(it, _)| *it == id).map(|(_, value)| value)
    }

    /// A field that is a count, a size or an offset. One that is absent is zero.
    pub fn count(&self, id: i16) -> Result<u64> {
        let Some(&Value::Number(_, number)) = self.field(id) else { return Ok(0) };
        u64::try_from(number).map_err(|_| malformed("a count or a size is negative"))
    }

    pub fn is_false(&self, id: i16) -> bool {
        matches!(self.field(id), Some(Value::Number(FALSE, _)))
    }

    pub fn binary(&self, id: i16) -> &'b [u8] {
        if let Some(Value::Binary(bytes)) = self.field(id) { bytes } else { &[] }
    }

    pub fn list(&self, id: i16) -> &[Value<'b>] {
        if let Some(Value::List(_, elements)) = self.field(id) { elements } else { &[] }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.write(&mut output);
        output
    }

    fn write(&self, output: &mut Vec<u8>) {
        match self {
            Value::Number(TRUE | FALSE, _) => {}
            Value::Number(BYTE, byte) => output.push(*byte as u8),
            Value::Number(_, number) => write_signed(*number, output),
            Value::Binary(bytes) => {
                write_unsigned(bytes.len() as u64, output);
                output.extend_from_slice(bytes);
            }
            Value::List(code, elements) => {
                output.push((LONG_LIST << 4) | code);
                write_unsigned(elements.len() as u64, output);
                elements.iter().for_each(|element| element.write(output));
            }
            Value::Struct(fields) => {
                for (id, value) in fields {
                    output.push(match value {
                        Value::Number(code, _) => *code,
                        Value::Binary(_) => BINARY,
                        Value::List(..) => LIST,
                        Value::Struct(_) => STRUCT,
                    });
                    write_signed((*id).into(), output);
                    value.write(output);
                }
                output.push(0);
            }
        }
    }
}

fn write_signed(number: i64, output: &mut Vec<u8>) {
    write_unsigned(((number << 1) ^ (number >> 63)) as u64, output);
}

fn write_unsigned(mut number: u64, output: &mut Vec<u8>) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}
