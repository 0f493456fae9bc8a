//! This crate's decoders, for the fuzzer.

use understudy_dispatch::{Answer, FromGateway, Request, ToGateway};
use understudy_host::codec::exercise;

pub fn messages(bytes: &[u8]) {
    exercise::<Request>(bytes);
    exercise::<Answer>(bytes);
    exercise::<ToGateway>(bytes);
    exercise::<FromGateway>(bytes);
}
