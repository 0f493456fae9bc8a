//! This crate's decoders, for the fuzzer.

use understudy_host::codec::exercise;

use crate::transport::{Answer, FromGateway, Request, ToGateway};

pub fn messages(bytes: &[u8]) {
    exercise::<Request>(bytes);
    exercise::<Answer>(bytes);
    exercise::<ToGateway>(bytes);
    exercise::<FromGateway>(bytes);
}
