//! Commands in Action Message Format 0.
//!
//! The server needs only the scalar values at the start of a command and of its command object, so
//! the parser does not recurse.

use std::io;

use byteorder::{BigEndian, ReadBytesExt};

use super::build_protocol_error;

const NUMBER: u8 = 0;
const BOOLEAN: u8 = 1;
const STRING: u8 = 2;
const OBJECT: u8 = 3;
const NULL: u8 = 5;
const UNDEFINED: u8 = 6;
const OBJECT_END: [u8; 3] = [0, 0, 9];

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Value<'a> {
    Number(f64),
    /// At most 65,535 bytes.
    String(&'a str),
    Object(&'a [(&'a str, Value<'a>)]),
    Null,
}

pub(super) fn encode_values(values: &[Value]) -> Vec<u8> {
    values.iter().flat_map(encode_value).collect()
}

fn encode_value(value: &Value) -> Vec<u8> {
    let encode_text = |text: &str| [&(text.len() as u16).to_be_bytes(), text.as_bytes()].concat();
    match value {
        Value::Number(number) => [&[NUMBER][..], &number.to_be_bytes()].concat(),
        Value::String(text) => [vec![STRING], encode_text(text)].concat(),
        Value::Object(properties) => {
            let encoded = (properties.iter())
                .flat_map(|(name, value)| [encode_text(name), encode_value(value)].concat());
            [OBJECT].into_iter().chain(encoded).chain(OBJECT_END).collect()
        }
        Value::Null => vec![NULL],
    }
}

#[derive(Debug, PartialEq)]
pub(super) struct Command<'a> {
    pub(super) name: &'a str,
    pub(super) transaction_id: f64,
    /// The string after a null command object, as the stream name of `publish`, or the object's
    /// property `app`, as in `connect`. It is empty if there is neither.
    pub(super) argument: &'a str,
}

impl<'a> Command<'a> {
    pub(super) fn parse(mut payload: &'a [u8]) -> io::Result<Self> {
        let values = [(); 2].map(|()| read_scalar(&mut payload));
        let [Some(Value::String(name)), Some(Value::Number(transaction_id))] = values else {
            return Err(build_protocol_error("a command lacks its name or transaction id"));
        };
        let argument = match payload {
            [OBJECT, properties @ ..] => find_property(properties, "app"),
            [NULL | UNDEFINED, rest @ ..] => read_scalar(&mut &*rest),
            _ => None,
        };
        let argument = if let Some(Value::String(text)) = argument { text } else { "" };
        Ok(Self { name, transaction_id, argument })
    }
}

/// Searches the properties up to the first one that is not a scalar.
fn find_property<'a>(mut input: &'a [u8], expected_name: &str) -> Option<Value<'a>> {
    loop {
        let (name, value) = (read_text(&mut input)?, read_scalar(&mut input)?);
        if name == expected_name {
            return Some(value);
        }
    }
}

fn read_scalar<'a>(input: &mut &'a [u8]) -> Option<Value<'a>> {
    match input.read_u8().ok()? {
        NUMBER => input.read_f64::<BigEndian>().ok().map(Value::Number),
        BOOLEAN => input.read_u8().ok().map(|flag| Value::Number(flag.into())),
        STRING => read_text(input).map(Value::String),
        NULL | UNDEFINED => Some(Value::Null),
        _ => None,
    }
}

fn read_text<'a>(input: &mut &'a [u8]) -> Option<&'a str> {
    let length = input.read_u16::<BigEndian>().ok()?;
    str::from_utf8(input.split_off(..usize::from(length))?).ok()
}
