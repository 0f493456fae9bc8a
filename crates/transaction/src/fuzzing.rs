//! This crate's decoders, for the fuzzer.

use understudy_host::codec::exercise;

use crate::Result;
use crate::protocol::{Answer, Envelope, GatewayRequest, Request};

/// Decodes `bytes` as each kind of message. No input may cause a panic.
pub fn messages(bytes: &[u8]) {
    exercise::<Envelope<Request>>(bytes);
    exercise::<Vec<Result<Answer>>>(bytes);
    exercise::<GatewayRequest>(bytes);
}
