//! From a parsed statement to what can be run: its names resolved, its privileges checked, and its
//! way of running chosen.
//!
//! The modules form layers, and none imports from a layer above its own.
//!
//! | layer | modules | what it does |
//! | --- | --- | --- |
//! | plan | [`plan`] | chooses a statement's path, and caches the result |
//! | paths | [`keyed`], [`bulk`], [`query`] | rows named by key, other changes, and other reads |
//! | parts | [`expression`], [`targets`], [`transition`], [`key_swaps`] | what the paths share |
//! | names | [`scope`] | resolves names and checks privileges |
//! | services | [`services`], [`monitor`] | what the gateway's sessions share |

pub mod bulk;
pub mod call;
mod directory;
pub mod expression;
pub mod key_swaps;
pub mod keyed;
pub mod monitor;
pub mod plan;
pub mod query;
pub mod scope;
pub mod services;
pub mod targets;
pub mod transition;
