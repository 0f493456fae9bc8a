//! One module for each command.

pub mod backup;
pub mod check;
pub mod convert;
pub mod demo;
pub mod down;
pub mod plan;
pub mod replace;
pub mod resize;
pub mod restart;
pub mod salvage;
pub mod start;
pub mod status;
pub mod stop;
pub mod up;
pub mod vouch;

use std::path::PathBuf;

use clap::Args;

use crate::error::Result;
use crate::system::System;

#[derive(Args, Default)]
pub struct Directory {
    /// The system's directory on this machine
    #[arg(long, default_value = "understudy-data")]
    pub dir: PathBuf,
}

impl Directory {
    pub fn open(&self) -> Result<System> {
        System::open(&self.dir)
    }
}
