//! This crate's decoders, for the fuzzer.

use understudy_host::codec::exercise;

use crate::transport::{Answer, Request};

pub fn messages(bytes: &[u8]) {
    exercise::<Request>(bytes);
    exercise::<Answer>(bytes);
}
