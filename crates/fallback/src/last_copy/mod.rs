//! Last-copy recovery.

pub mod equalize;
pub mod evidence;
pub mod replay;
pub mod restart;
pub mod salvage;
pub mod takeover;
