//! This crate's decoders, for the fuzzer.

use understudy_host::codec::exercise;

use crate::Result;
use crate::protocol::{Answer, Envelope, GatewayRequest, Request};

pub fn messages(bytes: &[u8]) {
    exercise::<Envelope<Request>>(bytes);
    exercise::<Vec<Result<Answer>>>(bytes);
    exercise::<GatewayRequest>(bytes);
}
