//! This crate's decoders, for the fuzzer and for tests that pick out messages.

use understudy_host::SystemId;
use understudy_host::codec::{decode, exercise};

use super::image::{Image, Record};
use super::peers::Message;
use super::seating::Membership;
use crate::Seats;
use crate::protocol::{Question, Reply, Request};
use crate::state::State;
use crate::state::updates::Update;

/// Decodes `bytes` as each kind of message. No input may cause a panic.
pub fn messages(bytes: &[u8]) {
    exercise::<Request>(bytes);
    exercise::<Reply>(bytes);
    exercise::<Update>(bytes);
    exercise::<(Option<SystemId>, Membership, Message)>(bytes);
}

/// A member's file, and then what lies behind each of its checksums.
pub fn file(bytes: &[u8]) {
    _ = Image::parse(bytes);
    exercise::<Image>(bytes);
    exercise::<Record>(bytes);
    exercise::<State>(bytes);
    exercise::<Seats>(bytes);
}

/// Whether the message is a proposal whose answer brings no news of anything else.
pub fn is_bare_proposal(bytes: &[u8]) -> bool {
    matches!(decode(bytes), Ok(Request::Ask(Question::Propose(_), _)))
}

/// Whether the message is a leader's request that another member confirm it.
pub fn is_confirmation(bytes: &[u8]) -> bool {
    matches!(decode::<(Option<SystemId>, Membership, _)>(bytes), Ok((.., Message::Confirm(_))))
}
