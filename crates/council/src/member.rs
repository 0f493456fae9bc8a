//! One member of the council.
#![allow(unused_variables, clippy::todo)]

use std::sync::Arc;

use understudy_host::Host;
use understudy_placement::Layout;

#[derive(Clone, Debug)]
pub struct Config {
    /// The council is `council-0` up to, but not including, this number.
    pub members: u32,
    pub layout: Arc<Layout>,
}

/// Starts the member that `host.node` names, and returns at once. It runs until the node dies.
pub fn serve(host: &Host, config: Config) {
    todo!()
}
